#include "mount/kernel/fuse_metadata_kernel.h"

#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>
#include <future>

#include "mount/kernel/busy_threads.h"
#include "mount/kernel/libfuse.h"
#include "mount/kernel/own_filesystem.h"

namespace quorumfs::mount {
namespace {

// Each locked directory can block a thread.
constexpr size_t kMaxThreadCount = 256;
constexpr Duration kMaxStartTime = 1s;

// Returns false if the kernel lacks the inode or the entry. `name` includes its final NUL.
template <typename Body>
bool write_notification(int device, fuse_notify_code code, Body body, std::span<char> name = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + name.size()),
                         .error = code};
  const iovec pieces[] = {
      {&header, sizeof(header)}, {&body, sizeof(body)}, {name.data(), name.size()}};
  return writev(device, pieces, std::size(pieces)) >= 0;
}

void expire_entries(int device, uint64_t node_id, std::span<std::string> names) {
  for (std::string& name : names) {
    const fuse_notify_inval_entry_out body{node_id, static_cast<uint32_t>(name.size()),
                                           FUSE_EXPIRE_ONLY};
    write_notification(device, FUSE_NOTIFY_INVAL_ENTRY, body, {name.data(), name.size() + 1});
  }
}

}  // namespace

bool invalidate_node(int device, uint64_t node_id) {
  return write_notification(device, FUSE_NOTIFY_INVAL_INODE,
                            fuse_notify_inval_inode_out{node_id, -1, 0});
}

FuseMetadataKernel::FuseMetadataKernel(EventLoop& loop, int device,
                                       std::span<const char> init_request, InodeId root)
    : loop_(loop),
      device_(device),
      init_request_(init_request),
      root_(root),
      can_observe_callers_(has_own_proc_filesystem()),
      threads_("fuse-expire", kMaxThreadCount) {
  QFS_ASSERT(init_request.size() >= sizeof(fuse_in_header) + sizeof(fuse_init_in));
}

uint64_t FuseMetadataKernel::get_node_id(InodeId inode) const {
  return inode == root_ ? FUSE_ROOT_ID : to_underlying(inode);
}

bool FuseMetadataKernel::invalidate_attributes(InodeId inode) {
  return invalidate_node(device_, get_node_id(inode));
}

bool FuseMetadataKernel::can_expire_entries() const {
  fuse_init_in init{};
  std::memcpy(&init, init_request_.data() + sizeof(fuse_in_header), sizeof(init));
  return (init.flags & FUSE_INIT_EXT) != 0 && (init.flags2 & FUSE_HAS_EXPIRE_ONLY >> 32) != 0;
}

// The pool's threads need the descriptors of the event loop, so each passes its jobs to an
// isolated thread of its own.
MetadataKernel::LockProbe FuseMetadataKernel::start_entry_expiry(InodeId directory,
                                                                 std::vector<std::string> names,
                                                                 Callback on_finished) {
  const auto thread_id = std::make_shared<std::atomic<pid_t>>();
  threads_.submit_job([this, directory, thread_id, names = std::move(names),
                       on_finished = std::move(on_finished)]() mutable {
    thread_local WorkerPool isolated_thread("fuse-expire", 1);
    std::packaged_task<void()> expiry([&] {
      thread_local const int device = isolate_descriptors(device_);
      *thread_id = gettid();
      expire_entries(device, get_node_id(directory), names);
    });
    const std::future<void> completion = expiry.get_future();
    isolated_thread.submit_job(std::move(expiry));
    completion.wait();
    loop_.post(std::move(on_finished));
  });
  // A job that has not started may be waiting for a thread whose directory is locked.
  return [this, thread_id, start_time = loop_.get_time()] {
    if (*thread_id == 0) return loop_.get_time() > start_time + kMaxStartTime;
    const std::optional<ThreadState> state = read_caller_state(*thread_id);
    return !state || state->activity == ThreadActivity::blocked;
  };
}

bool FuseMetadataKernel::has_queued_requests() const {
  pollfd event{.fd = device_, .events = POLLIN};
  return poll(&event, 1, 0) != 0;
}

Task<std::vector<pid_t>> FuseMetadataKernel::list_busy_threads() {
  co_return co_await loop_.offload_to(threads_, read_busy_threads);
}

Task<std::vector<pid_t>> FuseMetadataKernel::list_path_walkers(std::vector<pid_t> thread_ids) {
  co_return co_await loop_.offload_to(threads_,
                                      [thread_ids] { return select_path_walkers(thread_ids); });
}

std::optional<ThreadState> FuseMetadataKernel::read_caller_state(pid_t thread_id) {
  if (!can_observe_callers_ || thread_id == kAnonymousThreadId) return std::nullopt;
  std::optional<ThreadState> state = read_thread_state(thread_id);
  // Like an idle thread, it has applied all its replies. With a low priority, it would need seconds
  // to prove that by its CPU time.
  if (state && state->activity == ThreadActivity::runnable &&
      is_preempted_in_user_mode(thread_id)) {
    state->activity = ThreadActivity::idle;
  }
  return state;
}

Task<DirectoryCall> FuseMetadataKernel::classify_directory_call(pid_t thread_id) {
  if (!can_observe_callers_) co_return DirectoryCall::unknown;
  co_return co_await find_directory_call(loop_, thread_id);
}

}  // namespace quorumfs::mount
