#include "mount/supervisor/fanotify_fence.h"

#include <sys/timerfd.h>

#include "base/log.h"
#include "io/posix_time.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/supervisor/descriptor_events.h"

namespace quorumfs::mount {
namespace {

// How long before the deadline the timers expire. A process has this long to be scheduled.
constexpr Duration kRaiseMargin = 150ms;
// Raising the fence removes them, and must be quick.
constexpr size_t kMaxInodeMarkCount = 4096;

}  // namespace

class FanotifyFence::Call final : public BlockedCall {
 public:
  Call(FanotifyFence& fence, int group, FileDescriptor file, uint64_t node_id, pid_t thread_id,
       Semaphore::Permit slot)
      : fence_(fence),
        group_(group),
        file_(std::make_shared<FileDescriptor>(std::move(file))),
        node_id_(node_id),
        thread_id_(thread_id),
        slot_(std::move(slot)) {}

  ~Call() override {
    answer_event(/*is_allowed=*/false);
    fence_.event_thread_.submit_job([file = std::move(file_)] {});  // Closes it.
  }

  uint64_t get_node_id() const override { return node_id_; }
  pid_t get_thread_id() const override { return thread_id_; }

  void allow_call() override { answer_event(/*is_allowed=*/true); }

  const std::shared_ptr<FileDescriptor>& get_file() const { return file_; }

 private:
  void answer_event(bool is_allowed) {
    if (!std::exchange(is_answered_, true)) send_verdict(group_, file_->get(), is_allowed);
  }

  FanotifyFence& fence_;
  const int group_;
  std::shared_ptr<FileDescriptor> file_;  // Its number identifies the event.
  const uint64_t node_id_;
  const pid_t thread_id_;
  Semaphore::Permit slot_;
  bool is_answered_ = false;
};

FanotifyFence::FanotifyFence(EventLoop& loop, const MountResources& resources)
    : loop_(loop),
      groups_(resources.fence),
      pending_events_(resources.state->pending_events),
      supervisor_timer_(resources.fence_timer.get()),
      own_timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)),
      own_timer_watch_(loop, own_timer_.get(), EPOLLIN,
                       [this](uint32_t) {
                         consume_event(own_timer_.get());
                         raise_if_expired();
                       }),
      is_raised_(groups_.is_open() && resources.state->generation > 0) {
  if (!groups_.is_open()) return;
  set_timer(supervisor_timer_, raise_time_);  // A dead daemon may have set it.
  tasks_.spawn(receive_events());
}

void FanotifyFence::set_deadline(MonotonicTime deadline) {
  const MonotonicTime raise_time = deadline == MonotonicTime::max()
                                       ? deadline
                                       : std::max(deadline, MonotonicTime()) - kRaiseMargin;
  if (!groups_.is_open() || raise_time == raise_time_.load()) return;
  // Until both timers are set, the earlier time counts. Setting one discards its unread expiry.
  raise_time_ = std::min(raise_time, raise_time_.load());
  raise_if_expired();
  set_timer(supervisor_timer_, raise_time);
  set_timer(own_timer_.get(), raise_time);
  raise_if_expired();
  raise_time_ = raise_time;
}

void FanotifyFence::raise_fence() {
  if (groups_.is_open() && !is_raised_.exchange(true)) groups_.raise_fence();
}

void FanotifyFence::lower_fence() {
  if (!is_raised_ || has_expired()) return;
  is_raised_ = false;
  state_changed_.notify_all();
}

// The event thread calls it too.
bool FanotifyFence::is_raised() const { return has_expired() || is_raised_; }

void FanotifyFence::hold_node(uint64_t node_id) {
  held_node_ids_.insert(node_id);
  ++hold_count_;
  if (!is_raised_) groups_.raise_fence();
}

void FanotifyFence::release_node(uint64_t node_id) {
  held_node_ids_.erase(node_id);
  state_changed_.notify_all();
}

void FanotifyFence::set_call_handler(CallHandler handler) {
  handler_ = std::move(handler);
  state_changed_.notify_all();
}

bool FanotifyFence::claim_open(pid_t thread_id, uint64_t node_id) {
  if (thread_id == 0 || thread_id != event_thread_id_) return false;
  opened_node_id_ = node_id;
  return true;
}

Task<> FanotifyFence::lower_for_mount_point(std::string mount_point, dev_t device_number) {
  while (is_raised() || !held_node_ids_.empty()) co_await state_changed_.wait();
  event_thread_.submit_job([this, mount_point = std::move(mount_point), device_number,
                            may_lower = make_lowering_check()] {
    const FileDescriptor root = open_mount_root(mount_point, device_number);
    if (root.is_open()) groups_.lower_fence(FenceGroups::Scope::mount, root, ".", may_lower);
  });
}

bool FanotifyFence::needs_handler() const {
  return is_raised() || (opened_node_id_ && held_node_ids_.contains(*opened_node_id_));
}

// Later reads of `file` cause no event, and unless a file is held, neither do others of its mount.
Future<bool> FanotifyFence::lower_for_file(std::shared_ptr<FileDescriptor> file) {
  using Scope = FenceGroups::Scope;
  const Scope scope = held_node_ids_.empty() ? Scope::mount : Scope::inode;
  const bool removes_marks = scope == Scope::inode && ++inode_mark_count_ % kMaxInodeMarkCount == 0;
  return loop_.offload_to(event_thread_, [=, this, file = std::move(file),
                                          may_lower = make_lowering_check()]() mutable {
    if (removes_marks) groups_.raise_fence();
    groups_.lower_fence(scope, *std::exchange(file, {}), nullptr, may_lower);
    return true;
  });
}

// The result runs on the event thread.
absl::AnyInvocable<bool() const> FanotifyFence::make_lowering_check() const {
  return
      [this, hold_count = hold_count_.load()] { return !is_raised() && hold_count_ == hold_count; };
}

bool FanotifyFence::has_expired() const {
  return MonotonicTime(read_clock(CLOCK_BOOTTIME)) >= raise_time_.load();
}

void FanotifyFence::raise_if_expired() {
  if (has_expired()) raise_fence();
}

Task<> FanotifyFence::receive_events() {
  while (true) {
    co_await wait_for_input(loop_, {groups_.groups[0].get(), groups_.groups[1].get()});
    for (const FileDescriptor& group : groups_.groups) {
      if (has_input(group.get())) co_await receive_event(group.get());
    }
  }
}

Task<> FanotifyFence::receive_event(int group) {
  while (is_raised() && !handler_) co_await state_changed_.wait();
  Semaphore::Permit slot = co_await descriptor_slots_.acquire();
  opened_node_id_.reset();
  FileDescriptor file =
      co_await loop_.offload_to(event_thread_, [this, group] { return read_event(group); });
  if (!file.is_open()) co_return;
  auto call = std::make_unique<Call>(*this, group, std::move(file), opened_node_id_.value_or(0),
                                     pending_events_.last_event.pid, std::move(slot));
  if (!needs_handler()) co_await lower_for_file(call->get_file());
  // FIFOs and devices are opened without a request, and have no cached contents.
  while (opened_node_id_ && needs_handler()) {
    if (handler_) co_return handler_(std::move(call));
    co_await state_changed_.wait();
  }
  call->allow_call();
}

FileDescriptor FanotifyFence::read_event(int group) {
  event_thread_id_ = gettid();
  fanotify_event_metadata& event = pending_events_.last_event;
  const ssize_t size = read(group, &event, sizeof(event));
  if (size <= 0) {
    // EAGAIN means that the caller was killed, and ENOTCONN that the connection was aborted.
    if (size < 0 && errno != EAGAIN && errno != ENOTCONN) {
      QFS_LOG(warning, "{}", make_system_error(errno, "the kernel denied a read at the fence"));
    }
    return FileDescriptor();
  }
  pending_events_.max_descriptor = std::max(pending_events_.max_descriptor.load(), event.fd);
  return FileDescriptor(event.fd);
}

}  // namespace quorumfs::mount
