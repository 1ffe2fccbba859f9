#include "mount/fuse/fuse_session.h"

#include <linux/fs.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/log.h"
#include "mount/kernel/kernel_version.h"
#include "mount/operations/create_operation.h"
#include "mount/operations/grant_operations.h"
#include "mount/operations/operations.h"
#include "mount/operations/own_thread_operations.h"
#include "mount/operations/staging_operations.h"
#include "mount/operations/walk_operations.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxBatchMessageCount = 64;
constexpr size_t kMaxBatchSize = 2 * kMiB;

// libfuse 3.14 cannot request these. FUSE_DIRECT_IO_ALLOW_MMAP is bit 36, from Linux 6.6 on.
constexpr uint32_t kExtraInitFlags = FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2;
constexpr uint32_t kAllowMmapFlag2 = 1U << (36 - 32);
constexpr unsigned kAllowMmapMinorVersion = 39;

// Reading a fence event opens its file, and so does Kernel::start_seek. Those opens must not wait,
// and must not drop any page.
constexpr fuse_open_out kFenceOpenReply{
    .fh = kFenceHandle, .open_flags = FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};

FuseSession& get_session(fuse_req_t handle) {
  return *static_cast<FuseSession*>(fuse_req_userdata(handle));
}

// The operations of the other requests that hold the lock report it themselves.
bool holds_inode_lock(const Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  return request.is_seeking_end() || opcode == FUSE_FSYNC || opcode == FUSE_FALLOCATE ||
         opcode == FUSE_LSEEK || opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR;
}

// The kernel's own requests, such as a write-back or a release, name no thread either. The last two
// would make umount(8) wait for a quorum.
bool is_refused_if_anonymous(const fuse_in_header& header) {
  const uint32_t opcode = header.opcode;
  return opcode == FUSE_LOOKUP || opcode == FUSE_OPEN || opcode == FUSE_OPENDIR ||
         opcode == FUSE_CREATE || opcode == FUSE_STATFS ||
         (opcode == FUSE_GETATTR && header.nodeid == FUSE_ROOT_ID);
}

template <typename T>
T read_arguments(const Buffer& message) {
  T arguments{};
  std::memcpy(&arguments, message.data() + sizeof(fuse_in_header), sizeof(arguments));
  return arguments;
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

// Returns zero if `argument` names no file handle.
template <typename T>
uint64_t get_file_handle(T argument) {
  if constexpr (std::is_same_v<T, fuse_file_info*>) {
    if (argument != nullptr) return argument->fh;
  }
  return 0;
}

}  // namespace

FuseSession::FuseSession(EventLoop& loop, MountState& state, const MountResources& resources,
                         FanotifyFence& fence)
    : loop_(loop),
      state_(state),
      fence_(fence),
      device_(resources.get_device()),
      init_request_(resources.state->init_request),
      refuses_anonymous_callers_(resources.state->refuses_anonymous_callers),
      runner_(loop, device_) {}

template <auto kOperation, OperationKind kKind, typename... Arguments>
void FuseSession::dispatch_request(fuse_req_t handle, fuse_ino_t node_id, Arguments... arguments) {
  FuseSession& session = get_session(handle);
  const uint64_t file_handles[] = {0, get_file_handle(arguments)...};
  auto link = session.state_.barrier_chains.take_link(fuse_req_ctx(handle)->pid);
  if (session.intercept_request(handle, file_handles)) return;
  auto request = std::make_unique<Request>(
      session.state_, session.state_.nodes.get_node(node_id), *fuse_req_ctx(handle),
      std::move(session.current_message_), handle, Upcall{node_id, fuse_req_ctx(handle)->pid});
  if (request->node.is_live()) request->previous_link = std::move(link);
  record_request(*request);
  request->is_interrupted = session.is_replaying_queries_;  // The kernel reports that only once.
  session.state_.cached_directories.confirm_move(request->node, request->context.pid);
  if (session.state_.walker.is_walking_thread(request->context.pid)) {
    auto answer = answer_walk_request(*request);
    return session.runner_.start_request(std::move(request), kKind, std::move(answer));
  }
  CacheOwner& cache = session.state_.cache;
  // A write-back can name the thread that has caused it.
  if (cache.get_thread_role(request->context.pid) != ThreadRole::caller &&
      request->get_header().opcode != FUSE_WRITE) {
    auto answer = answer_own_request(*request);
    return session.runner_.start_request(std::move(request), OperationKind::own_thread,
                                         std::move(answer));
  }
  if (holds_inode_lock(*request)) cache.record_lock_holder(node_id);
  if (const uint32_t opcode = request->get_header().opcode;
      opcode == FUSE_SETLK || opcode == FUSE_SETLKW) {
    cache.record_lock_request(node_id);
  }
  // After EINTR, a program would repeat the open and find its own file.
  request->checks_created_file = follows_create(*request);
  const OperationKind kind = request->checks_created_file ? OperationKind::handle_update : kKind;
  auto operation = kOperation(*request, retain_argument(arguments)...);
  session.runner_.start_request(std::move(request), kind, std::move(operation));
}

bool FuseSession::intercept_request(fuse_req_t handle, std::span<const uint64_t> file_handles) {
  fuse_in_header header{};
  std::memcpy(&header, current_message_.data(), sizeof(header));
  const pid_t thread_id = fuse_req_ctx(handle)->pid;
  if (header.opcode == FUSE_OPEN &&
      (fence_.claim_open(thread_id, header.nodeid) ||
       state_.cache.get_thread_role(thread_id) != ThreadRole::caller)) {
    fuse_reply_buf(handle, reinterpret_cast<const char*>(&kFenceOpenReply),
                   sizeof(kFenceOpenReply));
    return true;
  }
  if (thread_id == kAnonymousThreadId && refuses_anonymous_callers_ &&
      is_refused_if_anonymous(header)) {
    if (!std::exchange(has_refused_caller_, true)) {
      QFS_LOG(error,
              "callers outside the daemon's PID namespace are refused, because they could get old "
              "data: run it in the host's PID namespace, or accept that with --weak-coherence");
    }
    // Any other error would make an older kernel detach the mounts below the name.
    const bool may_drop_entry = header.opcode == FUSE_LOOKUP && !keeps_entry_after_error();
    fuse_reply_err(handle, may_drop_entry ? ENOMEM : EACCES);
    return true;
  }
  const uint64_t handle_base = get_handle_base(state_.restart_state.get_generation());
  const bool has_old_handle = std::ranges::any_of(file_handles, [&](uint64_t file_handle) {
    if (file_handle == kFenceHandle) return header.opcode != FUSE_GETATTR;
    return file_handle != 0 && file_handle - handle_base >= get_handle_base(1);
  });
  if (header.opcode == FUSE_WRITE && (has_old_handle || state_.cache.has_old_lock(header.nodeid))) {
    const auto input = read_arguments<fuse_write_in>(current_message_);
    if ((input.write_flags & FUSE_WRITE_CACHE) != 0) {
      state_.cache.fail_write_back(header.nodeid, state_.nodes.get_node(header.nodeid).inode,
                                   {input.offset, input.offset + input.size});
      fuse_reply_err(handle, EIO);
      return true;
    }
  }
  if (!has_old_handle) return false;
  if (header.opcode == FUSE_FSYNCDIR) return false;  // It uses no handle.
  if (header.opcode == FUSE_READDIR || header.opcode == FUSE_READDIRPLUS ||
      header.opcode == FUSE_RELEASEDIR) {
    restore_directory(state_, state_.nodes.get_node(header.nodeid), file_handles.back());
    return false;
  }
  if (header.opcode == FUSE_RELEASE) {
    const auto input = read_arguments<fuse_release_in>(current_message_);
    if (input.fh != kFenceHandle && (to_access_mask(static_cast<int>(input.flags)) & R_OK) != 0) {
      state_.cache.remove_old_handle(header.nodeid);
    }
    if (input.fh == kFenceHandle && (input.flags & kWriteBackFlags) == kWriteBackFlags) {
      state_.cache.record_write_back_release();
    }
  }
  // The kernel ignores the result of a release, and the fence that of its close.
  fuse_reply_err(handle, EIO);
  return true;
}

fuse_lowlevel_ops FuseSession::make_operation_table() {
  using enum OperationKind;
  return {
      .init = configure_connection,
      .lookup = dispatch_request<look_up_name, query>,
      .forget =
          [](fuse_req_t handle, fuse_ino_t node_id, uint64_t reference_count) {
            forget_node(get_session(handle).state_, node_id, reference_count);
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
      .write = dispatch_request<write_file, handle_update>,
      .flush = dispatch_request<flush_file, handle_update>,
      .release = dispatch_request<release_file, handle_update>,
      .fsync = dispatch_request<sync_file, mutation>,
      .opendir = dispatch_request<open_directory, query>,
      .readdir = dispatch_request<read_directory, query>,
      .releasedir = dispatch_request<release_directory, query>,
      .statfs = dispatch_request<get_volume_statistics, query>,
      .setxattr = dispatch_request<set_xattr, mutation>,
      .getxattr = dispatch_request<get_xattr, query>,
      .listxattr = dispatch_request<list_xattrs, query>,
      .removexattr = dispatch_request<remove_xattr, mutation>,
      .create = dispatch_request<create_file, mutation>,
      .getlk = dispatch_request<test_range_lock, query>,
      .setlk = dispatch_request<set_range_lock, mutation>,
      .ioctl =
          [](fuse_req_t handle, fuse_ino_t node_id, unsigned command, void*, fuse_file_info*,
             unsigned flags, const void* input, size_t input_size, size_t output_size) {
            const bool is_directory = (flags & FUSE_IOCTL_DIR) != 0;
            uint32_t inode_flags = 0;
            if (is_directory && (command == FS_IOC_GETFLAGS || command == FS_IOC_FSGETXATTR)) {
              dispatch_request<get_inode_flags, query>(handle, node_id, command, output_size);
            } else if (is_directory && command == FS_IOC_SETFLAGS &&
                       input_size >= sizeof(inode_flags)) {
              std::memcpy(&inode_flags, input, sizeof(inode_flags));
              dispatch_request<set_inode_flags, mutation>(handle, node_id, inode_flags);
            } else {
              fuse_reply_err(handle, ENOTTY);
            }
          },
      .flock = dispatch_request<set_file_lock, mutation>,
      .fallocate = dispatch_request<allocate_range, mutation>,
      .readdirplus = dispatch_request<read_directory, query>,
      .copy_file_range = dispatch_request<clone_range, mutation>,
      .lseek = dispatch_request<seek_extent, query>,
  };
}

Status FuseSession::start_serving() {
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "quorumfs");
  fuse_lowlevel_ops operations = make_operation_table();
  // Without it, the kernel reports success by itself.
  if (state_.staging != nullptr)
    operations.fsyncdir = dispatch_request<sync_directory, OperationKind::mutation>;
  session_.reset(fuse_session_new(&arguments, &operations, sizeof(operations), this));
  fuse_opt_free_args(&arguments);
  const fuse_custom_io io{
      .writev = write_reply,
      .read = [](int input, void* data, size_t size, void*) { return read(input, data, size); }};
  // libfuse closes its descriptor, and writes the cause of a failure to stderr.
  if (!session_ ||
      fuse_session_custom_io(session_.get(), &io,
                             fcntl(device_.get_descriptor(), F_DUPFD_CLOEXEC, 0)) != 0) {
    return make_error(ErrorCode::io_error, "cannot create a libfuse session");
  }
  if (init_request_.size > 0) {
    is_replaying_init_ = true;
    process_message(Buffer::copy_from({init_request_.bytes.data(), init_request_.size}));
    is_replaying_init_ = false;
  }
  is_replaying_queries_ = true;
  for (Buffer& message : device_.list_saved_queries()) process_message(std::move(message));
  is_replaying_queries_ = false;
  watch_.emplace(loop_, device_.get_descriptor(), EPOLLIN,
                 [this](uint32_t) { receive_messages(); });
  return {};
}

void FuseSession::configure_connection(void* session, fuse_conn_info* connection) {
  // Without FUSE_CAP_ATOMIC_O_TRUNC, a truncating open sends a SETATTR, whose caller holds the
  // inode's lock and takes the size from the reply.
  connection->want = connection->capable &
                     (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_EXPLICIT_INVAL_DATA |
                      FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_CACHE_SYMLINKS |
                      FUSE_CAP_IOCTL_DIR | FUSE_CAP_DONT_MASK);
  // This implies default_permissions. Without that, nobody would check the calls that send no
  // request, such as the open of a device or inotify_add_watch.
  connection->want |= FUSE_CAP_POSIX_ACL;
  if (static_cast<FuseSession*>(session)->state_.grants != nullptr) {
    connection->want |= connection->capable & FUSE_CAP_READDIRPLUS;
  }
  connection->max_write = kMaxChunkSize;
  connection->max_background = kMaxBackgroundRequestCount;
  if (connection->proto_minor < kAllowMmapMinorVersion) {
    QFS_LOG(warning, "mmap with MAP_SHARED will fail with ENODEV: it needs Linux 6.6 or later");
  }
  static_cast<FuseSession*>(session)->is_answering_init_ = true;
}

ssize_t FuseSession::write_reply(int /*descriptor*/, iovec* pieces, int count, void* session) {
  FuseSession& self = *static_cast<FuseSession*>(session);
  const fuse_out_header& header = *static_cast<fuse_out_header*>(pieces[0].iov_base);
  if (header.unique != 0 && self.is_replaying_init_) return header.len;
  if (header.unique != 0 && self.is_answering_init_ && count == 2) {
    auto& reply = *static_cast<fuse_init_out*>(pieces[1].iov_base);
    reply.flags |= kExtraInitFlags;
    reply.flags2 |= kAllowMmapFlag2;
  }
  return self.device_.write_message({pieces, static_cast<size_t>(count)});
}

void FuseSession::receive_messages() {
  // A lone caller has one request at a time, and would wait for the read that finds no other.
  const size_t max_count = runner_.has_dominant_caller() ? 1 : kMaxBatchMessageCount;
  size_t total_size = 0;
  for (size_t count = 0; count < max_count && total_size < kMaxBatchSize; ++count) {
    const ssize_t size = device_.read_request({receive_buffer_.mutable_data(), kMaxRequestSize});
    if (size < 0) {
      if (errno == EAGAIN || errno == EINTR || errno == ENOENT) return;
      outcome_.set_value(errno == ENODEV ? Status()
                                         : make_system_error(errno, "read failed: path=/dev/fuse"));
      watch_.reset();
      return;
    }
    total_size += size;
    Buffer message = receive_buffer_.slice(0, size);
    if (message.size() < kMaxRequestSize / 2) {
      message = Buffer::copy_from(message.view());
    } else {
      receive_buffer_ = Buffer::allocate(kMaxRequestSize);
    }
    if (init_request_.size == 0) {  // The first request is FUSE_INIT.
      init_request_.size =
          message.view().copy(init_request_.bytes.data(), init_request_.bytes.size());
    }
    process_message(std::move(message));
  }
}

void FuseSession::process_message(Buffer message) {
  current_message_ = std::move(message);
  const fuse_buf buffer{.size = current_message_.size(), .mem = current_message_.mutable_data()};
  fuse_session_process_buf(session_.get(), &buffer);
  is_answering_init_ = false;
}

}  // namespace quorumfs::mount
