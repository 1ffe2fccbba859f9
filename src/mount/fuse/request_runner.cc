#include "mount/fuse/request_runner.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <csignal>

#include "base/log.h"

namespace quorumfs::mount {
namespace {

// Programs do not expect a signal to fail a file operation, so it does only if the call has been
// blocked for longer than a takeover or a lease recall takes.
constexpr Duration kMinInterruptibleAge = 2s;
constexpr Duration kSignalCheckInterval = 100ms;

void record_interrupt(fuse_req_t /*handle*/, void* data) {
  Request& request = *static_cast<Request*>(data);
  request.is_interrupted = true;
  request.state_changed.notify_all();
}

// Returns when the request has been answered or must be abandoned.
Task<> wait_for_outcome(Request& request) {
  Runtime& runtime = request.mount.runtime;
  MonotonicTime check_time = runtime.get_time() + kMinInterruptibleAge;
  while (request.handle != nullptr && !request.is_interrupted) {
    co_await request.state_changed.wait();
  }
  // The kernel reports only the first signal, so later ones have to be polled.
  while (request.handle != nullptr && !request.waits_for_lock) {
    if (co_await runtime.wait_until(request.state_changed, check_time)) continue;
    if (has_interrupting_signal(request.context.pid)) break;
    check_time = runtime.get_time() + kSignalCheckInterval;
  }
}

// Unlike InodeRefresher::is_probe_thread, it also knows a probe before its last lookup.
bool is_daemon_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

}  // namespace

// A close shows no transaction, and an update waits for the daemon's probes.
bool RequestRunner::must_update_open_files(const Request& request) {
  if (!request.waits_for_open_files || request.resize || request.mount.client.is_view_current())
    return false;
  const uint32_t opcode = request.get_header().opcode;
  return opcode != FUSE_FLUSH && opcode != FUSE_RELEASE && opcode != FUSE_RELEASEDIR &&
         !is_daemon_thread(request.context.pid);
}

Task<Status> RequestRunner::update_open_files(Request& request) {
  const Status status = co_await request.mount.client.wait_for_view();
  if (!status && request.undo_open) request.undo_open();
  co_return status;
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

void RequestRunner::send_error(Request& request, const Error& error) {
  // The errno alone does not tell the user what happened.
  if (is_cluster_failure(error)) {
    QFS_LOG(warning, "request failed: inode={} pid={}: {}", request.node.inode, request.context.pid,
            error);
  }
  if (to_errno(error.code) == ESTALE) {
    request.mount.lookups.get_lookups(request.context.pid).may_be_restarted = true;
  }
  send_reply(request, to_errno(error.code));
}

void RequestRunner::send_reply(Request& request, int error_number, BufferChain body) {
  fuse_req_interrupt_func(request.handle, nullptr, nullptr);
  fuse_reply_none(std::exchange(request.handle, nullptr));  // Only frees libfuse's state.
  request.state_changed.notify_all();
  replies_.record_caller(request.context.pid);
  replies_.send_reply(request.get_header().unique, error_number, std::move(body),
                      std::move(request.is_reply_written));
}

}  // namespace quorumfs::mount
