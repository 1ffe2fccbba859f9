#pragma once

#include "io/event_loop.h"
#include "mount/fuse/request_runner.h"
#include "mount/supervisor/fanotify_fence.h"

namespace quorumfs::mount {

// The connection to the kernel. It reads /dev/fuse on the event loop, and libfuse decodes each
// message into a call of an operation.
class FuseSession {
 public:
  FuseSession(EventLoop& loop, MountState& state, const MountResources& resources,
              FanotifyFence& fence);
  FuseSession(FuseSession&&) = delete;

  // Starts to answer requests, those that a dead daemon has left in the kernel's queue included.
  Status start_serving();

  // Receives a value when the filesystem has been unmounted, or after a failure.
  const Future<Status>& get_outcome() const { return outcome_; }

 private:
  struct SessionDeleter {
    void operator()(fuse_session* session) const { fuse_session_destroy(session); }
  };

  static fuse_lowlevel_ops make_operation_table();

  template <auto kOperation, OperationKind kKind, typename... Arguments>
  static void dispatch_request(fuse_req_t handle, fuse_ino_t node_id, Arguments... arguments);

  // Returns true if it has answered a request that is for the fence or about a dead daemon's
  // handle, or whose caller is refused.
  bool intercept_request(fuse_req_t handle, std::span<const uint64_t> file_handles);

  static void configure_connection(void* session, fuse_conn_info* connection);
  static ssize_t write_reply(int descriptor, iovec* pieces, int count, void* session);

  void receive_messages();
  void process_message(Buffer message);

  EventLoop& loop_;
  MountState& state_;
  FanotifyFence& fence_;
  FuseDevice device_;
  InitRequest& init_request_;
  const bool refuses_anonymous_callers_;
  bool has_refused_caller_ = false;
  Future<Status> outcome_;
  bool is_answering_init_ = false;
  bool is_replaying_init_ = false;
  bool is_replaying_queries_ = false;
  Buffer receive_buffer_ = Buffer::allocate(kMaxRequestSize);
  Buffer current_message_;
  std::unique_ptr<fuse_session, SessionDeleter> session_;
  std::optional<DescriptorWatch> watch_;
  RequestRunner runner_;
};

}  // namespace quorumfs::mount
