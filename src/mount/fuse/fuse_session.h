#pragma once

#include "io/event_loop.h"
#include "mount/fuse/request_runner.h"

namespace quorumfs::mount {

// The connection to the kernel. It reads /dev/fuse on the event loop, and libfuse decodes each
// message into a call of an operation. Destroying the session unmounts the filesystem.
class FuseSession {
 public:
  // `on_ready` is called when the kernel has opened the session.
  FuseSession(EventLoop& loop, MountState& state, EventLoop::Callback on_ready);
  FuseSession(FuseSession&&) = delete;

  // `options` is a comma-separated list for libfuse.
  Status mount_filesystem(const std::string& mount_point, const std::string& options);

  // Receives a value when the filesystem has been unmounted, or after a failure.
  const Future<Status>& get_outcome() const { return outcome_; }

 private:
  struct SessionDeleter {
    void operator()(fuse_session* session) const;
  };

  static fuse_lowlevel_ops make_operation_table();

  template <auto kOperation, OperationKind kKind, typename... Arguments>
  static void dispatch_request(fuse_req_t handle, fuse_ino_t node_id, Arguments... arguments);

  static void configure_connection(void* session, fuse_conn_info* connection);
  static ssize_t write_reply(int descriptor, iovec* pieces, int count, void* session);

  void receive_messages();
  void process_message(size_t size);

  EventLoop& loop_;
  MountState& state_;
  EventLoop::Callback on_ready_;
  Future<Status> outcome_;
  bool is_answering_init_ = false;
  Buffer receive_buffer_;
  Buffer current_message_;
  std::unique_ptr<fuse_session, SessionDeleter> session_;
  std::optional<DescriptorWatch> watch_;
  std::optional<RequestRunner> runner_;
};

}  // namespace quorumfs::mount
