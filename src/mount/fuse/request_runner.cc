#include "mount/fuse/request_runner.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "mount/kernel/calling_process.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kSignalCheckInterval = 100ms;

void record_interrupt(fuse_req_t /*handle*/, void* data) {
  Request& request = *static_cast<Request*>(data);
  request.is_interrupted = true;
  request.state_changed.notify_all();
}

// Without a quorum, these could keep a killed process from exiting or umount(8) from starting.
bool can_block_cleanup(const Request& request) {
  const fuse_in_header header = request.get_header();
  return header.opcode == FUSE_FLUSH || header.opcode == FUSE_STATFS ||
         (header.opcode == FUSE_GETATTR && header.nodeid == FUSE_ROOT_ID);
}

// The kernel ends an asynchronous READ inside the write of its reply, and locks each page of the
// caller's buffer there. Nothing shows whether a READ into a buffer is asynchronous.
bool may_lock_mapped_pages(const Request& request) {
  if (request.get_header().opcode != FUSE_READ || !request.mount.cache.has_mappable_pages()) {
    return false;
  }
  fuse_read_in input{};
  std::memcpy(&input, request.message.data() + sizeof(fuse_in_header), sizeof(input));
  return (input.read_flags & FUSE_READ_LOCKOWNER) != 0;
}

bool must_abandon_request(const Request& request) {
  const pid_t thread_id = request.context.pid;
  if (request.is_interrupted && has_interrupting_signal(thread_id)) return true;
  return can_block_cleanup(request) &&
         (is_being_killed(thread_id) || is_unmount_program(thread_id));
}

// Returns when the request has been answered or must be abandoned.
Task<> wait_for_outcome(Request& request) {
  Runtime& runtime = request.mount.runtime;
  MonotonicTime check_time = runtime.get_time() + kMinInterruptibleAge;
  while (request.handle != nullptr && !request.is_interrupted && !can_block_cleanup(request)) {
    co_await request.state_changed.wait();
  }
  // The kernel reports only the first signal, so later ones have to be polled.
  while (request.handle != nullptr && !request.waits_for_lock) {
    if (co_await runtime.wait_until(request.state_changed, check_time)) continue;
    if (must_abandon_request(request)) break;
    check_time = runtime.get_time() + kSignalCheckInterval;
  }
}

}  // namespace

RequestRunner::RequestRunner(EventLoop& loop, FuseDevice& device)
    : loop_(loop), replies_(loop, device) {
  loop.set_caller_check([this] { return waiting_count_ > 0; });
}

bool RequestRunner::must_flush_writes(const Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  return opcode != FUSE_READ && opcode != FUSE_WRITE && opcode != FUSE_SETATTR &&
         opcode != FUSE_GETLK && request.mount.cache.has_early_writes(request.node.inode);
}

bool RequestRunner::is_cluster_failure(const Error& error) {
  return to_errno(error.code) == EIO || error.code == ErrorCode::no_quorum;
}

Task<> RequestRunner::supervise_request(std::unique_ptr<Request> request, OperationKind kind,
                                        Task<> task) {
  const absl::Cleanup answer_if_abandoned = [&] {
    if (request->handle == nullptr) return;
    // EINTR would invite a retry, which could apply the mutation twice.
    const bool may_take_effect = kind != OperationKind::query && !request->waits_for_lock;
    send_reply(*request, may_take_effect ? EIO : EINTR);
  };
  fuse_req_interrupt_func(request->handle, record_interrupt, request.get());
  TaskScope scope;
  scope.spawn(std::move(task));
  co_await wait_for_outcome(*request);
}

void RequestRunner::send_error(Request& request, Error error) {
  // After ESTALE, the kernel would repeat the open, and create the file again.
  if (error.code == ErrorCode::stale_inode && request.checks_created_file &&
      request.mount.cache.is_open_since_create(request.upcall.node_id)) {
    error = make_error(ErrorCode::session_expired,
                       "the create ran, but the file was removed and its session has expired");
  }
  // The errno alone does not tell the user what happened.
  if (is_cluster_failure(error)) {
    QFS_LOG(warning, "request failed: inode={} pid={}: {}", request.node.inode, request.context.pid,
            error);
  }
  const uint32_t opcode = request.get_header().opcode;
  const bool is_text_busy =
      error.code == ErrorCode::busy && (opcode == FUSE_OPEN || opcode == FUSE_SETATTR);
  send_reply(request, is_text_busy ? ETXTBSY : to_errno(error.code));
}

void RequestRunner::send_reply(Request& request, int error_number, BufferChain body) {
  --waiting_count_;
  fuse_req_interrupt_func(request.handle, nullptr, nullptr);
  fuse_reply_none(std::exchange(request.handle, nullptr));  // Only frees libfuse's state.
  request.state_changed.notify_all();
  Reply reply{request.get_header().unique,
              request.context.pid,
              error_number,
              std::move(body),
              std::move(request.upcall.is_reply_written),
              request.attribute_timeout};
  if (may_lock_mapped_pages(request)) return replies_.send_blocking_reply(std::move(reply));
  replies_.send_reply(std::move(reply));
}

}  // namespace quorumfs::mount
