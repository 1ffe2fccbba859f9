#include "mount/supervisor/fanotify_fence.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include "base/log.h"
#include "io/posix_time.h"
#include "mount/kernel/calling_thread.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/supervisor/descriptor_events.h"
#include "protocol/window_messages.h"

namespace quorumfs::mount {
namespace {

// Raising the fence removes them, and must be quick.
constexpr size_t kMaxInodeMarkCount = 4096;
constexpr Duration kSignalCheckInterval = 100ms;
constexpr Duration kSignalCheckTimePerCall = 200us;  // Limits the share of the loop's time.

// A call's timeout starts only when its event is read, which takes a descriptor.
size_t get_max_call_count() { return std::clamp(sysconf(_SC_OPEN_MAX) / 2, 256L, 32768L); }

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
        slot_(std::move(slot)) {
    fence_.waiting_calls_.insert(this);
  }

  ~Call() override { answer_event(/*is_allowed=*/false); }

  uint64_t get_node_id() const override { return node_id_; }
  pid_t get_thread_id() const override { return thread_id_; }

  void allow_call() override { answer_event(/*is_allowed=*/true); }

  const std::shared_ptr<FileDescriptor>& get_file() const { return file_; }
  MonotonicTime get_start_time() const { return start_time_; }

  // Only the first answer counts.
  void answer_event(bool is_allowed) {
    if (fence_.waiting_calls_.erase(this) == 0) return;
    send_verdict(group_, file_->get(), is_allowed);
    fence_.event_thread_.submit_job([file = std::move(file_)] {});  // Closes it.
    slot_.reset();
  }

 private:
  FanotifyFence& fence_;
  const int group_;
  std::shared_ptr<FileDescriptor> file_;  // Its number identifies the event.
  const uint64_t node_id_;
  const pid_t thread_id_;
  std::optional<Semaphore::Permit> slot_;
  const MonotonicTime start_time_ = fence_.loop_.get_time();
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
      is_raised_(groups_.is_open() && resources.state->generation > 0),
      descriptor_slots_(get_max_call_count()) {
  if (!groups_.is_open()) return;
  set_timer(supervisor_timer_, raise_time_);  // A dead daemon may have set it.
  tasks_.spawn(receive_events());
  if (has_own_proc_filesystem()) tasks_.spawn(deny_interrupted_calls());
}

void FanotifyFence::set_deadline(MonotonicTime deadline) {
  const MonotonicTime raise_time = deadline == MonotonicTime::max()
                                       ? deadline
                                       : std::max(deadline, MonotonicTime()) - kWindowAllowance;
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
  request_lowering();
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
  request_lowering();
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

void FanotifyFence::start_lowering(std::string mount_point, dev_t device_number,
                                   bool has_old_readers) {
  if (!groups_.is_open()) return;
  needs_lowering_ |= has_old_readers;
  tasks_.spawn(lower_for_mount_point(std::move(mount_point), device_number, has_old_readers));
}

void FanotifyFence::request_lowering() {
  needs_lowering_ = true;
  state_changed_.notify_all();
}

Task<> FanotifyFence::lower_for_mount_point(std::string mount_point, dev_t device_number,
                                            bool has_old_readers) {
  while (true) {
    while (!needs_lowering_ || is_raised() || !held_node_ids_.empty()) {
      co_await state_changed_.wait();
    }
    needs_lowering_ = false;
    // Lowering makes the mount busy and may need a quorum. A deadline shows that readers have both.
    if (!std::exchange(has_old_readers, false) && raise_time_.load() == MonotonicTime::max())
      continue;
    event_thread_.submit_job([this, mount_point, device_number, may_lower = make_lowering_check()] {
      const FileDescriptor root = open_mount_root(mount_point, device_number);
      if (root.is_open()) groups_.lower_fence(FenceGroups::Scope::mount, root, ".", may_lower);
    });
  }
}

// Only a fatal signal ends the wait for a verdict, and the kernel reports no other.
Task<> FanotifyFence::deny_interrupted_calls() {
  while (true) {
    while (waiting_calls_.empty()) co_await state_changed_.wait();
    co_await loop_.sleep_for(kSignalCheckInterval +
                             kSignalCheckTimePerCall * static_cast<int64_t>(waiting_calls_.size()));
    for (Call* call : std::vector(waiting_calls_.begin(), waiting_calls_.end())) {
      if (loop_.get_time() - call->get_start_time() >= kMinInterruptibleAge &&
          call->get_thread_id() != kAnonymousThreadId &&
          has_interrupting_signal(call->get_thread_id())) {
        call->answer_event(/*is_allowed=*/false);
      }
    }
  }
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
  if (!file.is_open()) {
    // The caller may hold a lease, so that each of its events fails.
    co_return request_lowering();
  }
  auto call = std::make_unique<Call>(*this, group, std::move(file), opened_node_id_.value_or(0),
                                     pending_events_.last_event.pid, std::move(slot));
  state_changed_.notify_all();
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
    // EAGAIN means that the caller was killed or holds a lease, and ENOTCONN that the connection
    // was aborted.
    if (size < 0 && errno != EAGAIN && errno != ENOTCONN) {
      QFS_LOG(warning, "{}", make_system_error(errno, "the kernel denied a read at the fence"));
    }
    return FileDescriptor();
  }
  pending_events_.max_descriptor = std::max(pending_events_.max_descriptor.load(), event.fd);
  return FileDescriptor(event.fd);
}

}  // namespace quorumfs::mount
