#include "mount/fuse/fuse_session.h"

#include "base/log.h"
#include "mount/operations/operations.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kReceiveBufferSize = kMaxChunkSize + 4 * kKiB;  // A write and its headers.
constexpr size_t kMaxBatchMessageCount = 64;
constexpr size_t kMaxBatchSize = 2 * kMiB;
constexpr unsigned kMaxBackgroundRequestCount = 256;

// libfuse 3.14 cannot request these. FUSE_DIRECT_IO_ALLOW_MMAP is bit 36, from Linux 6.6 on.
constexpr uint32_t kExtraInitFlags = FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2;
constexpr uint32_t kAllowMmapFlag2 = 1U << (36 - 32);
constexpr unsigned kAllowMmapMinorVersion = 39;

FuseSession& get_session(fuse_req_t handle) {
  return *static_cast<FuseSession*>(fuse_req_userdata(handle));
}

// The kernel may queue the other requests, and deliver them after later ones of the same thread.
bool blocks_caller(uint32_t opcode) {
  return opcode != FUSE_READ && opcode != FUSE_WRITE && opcode != FUSE_RELEASE &&
         opcode != FUSE_RELEASEDIR;
}

// libfuse passes structures that live on its stack, so an operation gets copies of them. Strings
// point into the message, which the request owns.
template <typename T>
auto retain_argument(T argument) {
  if constexpr (std::is_class_v<std::remove_pointer_t<T>>) {
    return argument != nullptr ? *argument : std::remove_pointer_t<T>{};
  } else {
    return argument;
  }
}

}  // namespace

void FuseSession::SessionDeleter::operator()(fuse_session* session) const {
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

FuseSession::FuseSession(EventLoop& loop, MountState& state, EventLoop::Callback on_ready)
    : loop_(loop),
      state_(state),
      on_ready_(std::move(on_ready)),
      receive_buffer_(Buffer::allocate(kReceiveBufferSize)) {}

template <auto kOperation, OperationKind kKind, typename... Arguments>
void FuseSession::dispatch_request(fuse_req_t handle, fuse_ino_t node_id, Arguments... arguments) {
  FuseSession& session = get_session(handle);
  auto request = std::make_unique<Request>(session.state_, session.state_.nodes.get_node(node_id),
                                           *fuse_req_ctx(handle),
                                           std::move(session.current_message_), handle, node_id);
  session.state_.cached_directories.confirm_move(request->node, request->context.pid);
  const bool is_blocking = blocks_caller(request->get_header().opcode);
  session.state_.open_inodes.record_request(request->node, request->context.pid, is_blocking,
                                            session.loop_.get_time());
  if (is_blocking) {
    session.state_.cached_entries.confirm_reply(request->context.pid);
  }
  auto operation = kOperation(*request, retain_argument(arguments)...);
  session.runner_->start_request(std::move(request), kKind, std::move(operation));
}

fuse_lowlevel_ops FuseSession::make_operation_table() {
  using enum OperationKind;
  return {
      .init = configure_connection,
      .lookup = dispatch_request<look_up_name, query>,
      .forget =
          [](fuse_req_t handle, fuse_ino_t node_id, uint64_t reference_count) {
            MountState& state = get_session(handle).state_;
            state.assigned_entries.remove_references(state.nodes.get_node(node_id),
                                                     reference_count);
            state.nodes.release_id(node_id, reference_count);
            state.cached_directories.remove_references(InodeId{node_id}, reference_count);
            fuse_reply_none(handle);
          },
      .getattr = dispatch_request<get_attributes, query>,
      .setattr = dispatch_request<set_attributes, mutation>,
      .readlink = dispatch_request<read_symlink, query>,
      .mknod = dispatch_request<create_special_file, mutation>,
      .mkdir = dispatch_request<create_directory, mutation>,
      .unlink = dispatch_request<remove_file, mutation>,
      .rmdir = dispatch_request<remove_directory, mutation>,
      .symlink =
          [](fuse_req_t handle, const char* target, fuse_ino_t parent_id, const char* name) {
            dispatch_request<create_symlink, mutation>(handle, parent_id, name, target);
          },
      .rename = dispatch_request<rename_file, mutation>,
      .link =
          [](fuse_req_t handle, fuse_ino_t source_id, fuse_ino_t parent_id, const char* name) {
            dispatch_request<create_link, mutation>(handle, parent_id, name, source_id);
          },
      .open = dispatch_request<open_file, mutation>,
      .read = dispatch_request<read_file, query>,
      .write = dispatch_request<write_file, OperationKind::write>,
      .flush = dispatch_request<flush_file, mutation>,
      .release = dispatch_request<release_file, mutation>,
      .fsync = dispatch_request<sync_file, mutation>,
      .opendir = dispatch_request<open_directory, query>,
      .readdir = dispatch_request<read_directory, query>,
      .releasedir = dispatch_request<release_directory, query>,
      .statfs = dispatch_request<get_volume_statistics, query>,
      .setxattr = dispatch_request<set_xattr, mutation>,
      .getxattr = dispatch_request<get_xattr, query>,
      .listxattr = dispatch_request<list_xattrs, query>,
      .removexattr = dispatch_request<remove_xattr, mutation>,
      .access = dispatch_request<check_access, query>,
      .create = dispatch_request<create_file, mutation>,
      .getlk = dispatch_request<test_range_lock, query>,
      .setlk = dispatch_request<set_range_lock, mutation>,
      .flock = dispatch_request<set_file_lock, mutation>,
      .fallocate = dispatch_request<allocate_range, mutation>,
      .copy_file_range = dispatch_request<clone_range, mutation>,
      .lseek = dispatch_request<seek_extent, query>,
  };
}

Status FuseSession::mount_filesystem(const std::string& mount_point, const std::string& options) {
  fuse_args arguments{};
  for (const char* argument : {"quorumfs", "-o", options.c_str()}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  fuse_lowlevel_ops operations = make_operation_table();
  // By default a write is durable when it returns. After one ENOSYS the kernel's fsync only writes
  // back mapped pages and reports their errors.
  if (!state_.buffers_writes) operations.fsync = nullptr;
  session_.reset(fuse_session_new(&arguments, &operations, sizeof(operations), this));
  fuse_opt_free_args(&arguments);
  // libfuse writes the cause to stderr.
  if (!session_ || fuse_session_mount(session_.get(), mount_point.c_str()) != 0) {
    return make_error(ErrorCode::io_error, "cannot mount: mount_point={} options={}", mount_point,
                      options);
  }

  state_.session = session_.get();
  const int descriptor = fuse_session_fd(session_.get());
  const fuse_custom_io io{
      .writev = write_reply,
      .read = [](int input, void* data, size_t size, void*) { return read(input, data, size); }};
  QFS_ASSERT(fuse_session_custom_io(session_.get(), &io, descriptor) == 0);
  QFS_ASSERT(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0, "errno={}", errno);
  runner_.emplace(loop_, descriptor);
  watch_.emplace(loop_, descriptor, EPOLLIN, [this](uint32_t) { receive_messages(); });
  return {};
}

void FuseSession::configure_connection(void* session, fuse_conn_info* connection) {
  // sendfile and mmap use the page cache despite direct I/O. AUTO_INVAL_DATA lets stat refresh it.
  connection->want =
      connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_ATOMIC_O_TRUNC |
                             FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_CACHE_SYMLINKS |
                             FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_DONT_MASK);
  // This implies default_permissions. Without it, the kernel passes ACLs on and caches none.
  if (static_cast<FuseSession*>(session)->state_.kernel_checks_permissions) {
    connection->want |= FUSE_CAP_POSIX_ACL;
  }
  connection->max_write = kMaxChunkSize;
  connection->max_background = kMaxBackgroundRequestCount;
  if (connection->proto_minor < kAllowMmapMinorVersion) {
    QFS_LOG(warning, "mmap with MAP_SHARED will fail with ENODEV: it needs Linux 6.6 or later");
  }
  static_cast<FuseSession*>(session)->is_answering_init_ = true;
}

ssize_t FuseSession::write_reply(int descriptor, iovec* pieces, int count, void* session) {
  if (static_cast<FuseSession*>(session)->is_answering_init_ && count == 2) {
    auto& reply = *static_cast<fuse_init_out*>(pieces[1].iov_base);
    reply.flags |= kExtraInitFlags;
    reply.flags2 |= kAllowMmapFlag2;
  }
  return writev(descriptor, pieces, count);
}

void FuseSession::receive_messages() {
  size_t total_size = 0;
  for (size_t count = 0; count < kMaxBatchMessageCount && total_size < kMaxBatchSize; ++count) {
    const ssize_t size =
        read(fuse_session_fd(session_.get()), receive_buffer_.mutable_data(), kReceiveBufferSize);
    if (size >= 0) {
      total_size += size;
      process_message(size);
      continue;
    }
    if (errno == EAGAIN || errno == EINTR || errno == ENOENT) return;
    outcome_.set_value(errno == ENODEV ? Status()
                                       : make_system_error(errno, "read failed: path=/dev/fuse"));
    fuse_session_exit(session_.get());
    watch_.reset();
    return;
  }
}

void FuseSession::process_message(size_t size) {
  current_message_ = receive_buffer_.slice(0, size);
  if (size < kReceiveBufferSize / 2) {
    current_message_ = Buffer::copy_from(current_message_.view());
  } else {
    receive_buffer_ = Buffer::allocate(kReceiveBufferSize);
  }
  const fuse_buf message{.size = size, .mem = current_message_.mutable_data()};
  fuse_session_process_buf(session_.get(), &message);
  if (is_answering_init_) {
    is_answering_init_ = false;
    on_ready_();
  }
}

}  // namespace quorumfs::mount
