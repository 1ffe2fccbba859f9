#include "mount/kernel/fuse_kernel.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/task_scope.h"
#include "mount/kernel/busy_threads.h"
#include "mount/kernel/calling_thread.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/kernel/libfuse.h"
#include "mount/kernel/own_filesystem.h"
#include "mount/kernel/proc_files.h"
#include "mount/kernel/thread_probe.h"

namespace quorumfs::mount {
namespace {

// Each unanswered READ can block a thread, and its answer may depend on the job of another.
constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kBatchThreadCount = 4;
constexpr size_t kMaxMapThreadCount = 64;
constexpr Duration kCheckInterval = 1ms;
// A thread also sleeps uninterruptibly for short locks, so one observation does not suffice.
constexpr size_t kMinBlockedCheckCount = 3;
constexpr int kFuseHandleType = 0x81;  // The kernel's FILEID_INO64_GEN.

// The notification is followed by `missing_size` bytes that cannot be read. Errors are expected.
template <typename Body>
bool write_notification(int device, fuse_notify_code code, Body body, size_t missing_size = 0) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + missing_size),
                         .error = code};
  const iovec pieces[] = {
      {&header, sizeof(header)}, {&body, sizeof(body)}, {nullptr, missing_size}};
  return writev(device, pieces, std::size(pieces)) >= 0;
}

bool invalidate_attributes(int device, uint64_t node_id) {
  return write_notification(device, FUSE_NOTIFY_INVAL_INODE,
                            fuse_notify_inval_inode_out{node_id, -1, 0});
}

// A length of zero extends to the last page.
uint64_t get_kernel_length(ByteRange range) {
  return range.end > INT64_MAX ? 0 : range.end - range.begin;
}

void invalidate_pages(int device, uint64_t node_id, ByteRange range) {
  const uint64_t length = get_kernel_length(range);
  write_notification(device, FUSE_NOTIFY_INVAL_INODE,
                     fuse_notify_inval_inode_out{node_id, static_cast<int64_t>(range.begin),
                                                 static_cast<int64_t>(length)});
}

// fuse_notify_store raises the size, then locks the page, and only then copies the data. So a store
// whose one byte cannot be read changes nothing but the size.
void store_missing_byte(int device, uint64_t node_id, uint64_t offset) {
  write_notification(device, FUSE_NOTIFY_STORE,
                     fuse_notify_store_out{.nodeid = node_id, .offset = offset, .size = 1}, 1);
}

// The store leaves an empty page, which readahead would skip.
void raise_kernel_size(int device, uint64_t node_id, uint64_t size) {
  store_missing_byte(device, node_id, size - 1);
  invalidate_pages(device, node_id, {size - 1, size});
}

// Opens the kernel's inode through a detached mount of the connection's superblock.
// The mount ends with the descriptor and the calling thread, whose working directory it becomes.
Result<std::vector<FileDescriptor>> open_inode(int device, uint64_t node_id, int flags) {
  const FileDescriptor root = QFS_TRY(open_detached_root(device));
  if (unshare(CLONE_FS) != 0 || fchdir(root.get()) != 0) {
    return make_system_error(errno, "cannot enter a detached mount");
  }
  const uint32_t words[] = {static_cast<uint32_t>(node_id >> 32), static_cast<uint32_t>(node_id),
                            /*generation=*/0};
  alignas(file_handle) char storage[sizeof(file_handle) + sizeof(words)];
  auto* handle = new (storage) file_handle{sizeof(words), kFuseHandleType};
  std::memcpy(handle->f_handle, words, sizeof(words));
  std::vector<FileDescriptor> files;
  if (!files.emplace_back(open_by_handle_at(AT_FDCWD, handle, flags | O_CLOEXEC)).is_open()) {
    return make_system_error(errno, "open_by_handle_at failed");
  }
  return files;
}

// Opens each descriptor that `user` has of its file. They may be of several aliases.
Result<std::vector<FileDescriptor>> borrow_descriptors(FileUser user, dev_t device_number,
                                                       int flags) {
  std::vector<FileDescriptor> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(make_proc_path(user.thread_id, "fd"), error), end;
       !error && entry != end; entry.increment(error)) {
    FileDescriptor file(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    struct statx attributes{};
    if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &attributes) == 0 &&
        makedev(attributes.stx_dev_major, attributes.stx_dev_minor) == device_number &&
        attributes.stx_ino == user.inode_number) {
      const std::string path = fmt::format("/proc/thread-self/fd/{}", file.get());
      files.emplace_back(open(path.c_str(), flags | O_CLOEXEC));
    }
  }
  if (files.empty()) return ErrorCode::not_found;
  return files;
}

// Returns zero until the kernel has applied a reply to the inode, which it creates before that.
uint64_t read_inode_number(const FileDescriptor& file) {
  struct statx attributes{};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &attributes);
  return attributes.stx_ino;
}

// Looks up the node ID in a directory whose name is too long for any file. A lookup in the root
// needs the root's lock unless its entry is cached, and the holder may be waiting for this one.
Result<std::vector<FileDescriptor>> open_by_name(const FileDescriptor& root, InodeId root_inode,
                                                 uint64_t node_id, int flags) {
  const std::string name = fmt::format("{:0{}}/{}", 0, NAME_MAX + 1, node_id);
  std::vector<FileDescriptor> files;
  if (read_inode_number(root) != to_underlying(root_inode) ||
      !files.emplace_back(openat(root.get(), name.c_str(), flags | O_CLOEXEC)).is_open()) {
    return make_error(ErrorCode::io_error,
                      "cannot update the kernel's file size without CAP_SYS_ADMIN, the caller's "
                      "descriptor in /proc or the mount point: node_id={}",
                      node_id);
  }
  return files;
}

Result<uint64_t> stat_size(const FileDescriptor& file, int flags) {
  struct statx attributes{};
  if (statx(file.get(), "", AT_EMPTY_PATH | flags, STATX_SIZE, &attributes) != 0) {
    return make_system_error(errno, "statx failed");
  }
  return attributes.stx_size;
}

}  // namespace

class FuseKernel::RoleScope {
 public:
  RoleScope(FuseKernel& kernel, ThreadRole role) : kernel_(kernel) {
    const std::scoped_lock lock(kernel_.roles_mutex_);
    kernel_.roles_[gettid()] = role;
    ++kernel_.role_count_;
  }
  RoleScope(RoleScope&&) = delete;

  ~RoleScope() {
    const std::scoped_lock lock(kernel_.roles_mutex_);
    kernel_.roles_.erase(gettid());
    --kernel_.role_count_;
  }

 private:
  FuseKernel& kernel_;
};

FuseKernel::FuseKernel(EventLoop& loop, int device, dev_t device_number, std::string mount_point,
                       InodeId root)
    : loop_(loop),
      device_(device),
      device_number_(device_number),
      mount_point_(std::move(mount_point)),
      root_(root),
      can_observe_callers_(has_own_proc_filesystem()),
      has_hidden_threads_(!read_thread_state(/*thread_id=*/1)),
      threads_("fuse-notify", kMaxThreadCount),
      map_threads_("proc-maps", kMaxMapThreadCount) {}

uint64_t FuseKernel::get_page_size() const { return getpagesize(); }

bool FuseKernel::discard_replies(uint64_t node_id) {
  return invalidate_attributes(device_, node_id);
}

void FuseKernel::start_page_drop(uint64_t node_id, ByteRange range, Callback on_finished) {
  start_job([node_id, range](int device) { invalidate_pages(device, node_id, range); },
            std::move(on_finished));
}

// Before Linux 6.16, sync_file_range waits only until the pages are copied, and fsync would take
// the inode's lock. But the RELEASE passes through the same queue as the WRITEs.
Task<bool> FuseKernel::write_back_pages(uint64_t node_id, ByteRange range) {
  const auto has_opened = std::make_shared<bool>(false);
  const auto sync_range = [=, this](int device) {
    const RoleScope role(*this, ThreadRole::refresher);
    const auto files = open_files(device, node_id, {}, kWriteBackFlags);
    if (!files) return;
    sync_file_range(
        files->front().get(), static_cast<off_t>(range.begin),
        static_cast<off_t>(get_kernel_length(range)),
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    *has_opened = true;
    ++close_count_;
  };
  const Future<bool> outcome;
  start_job(sync_range, [outcome, has_opened] { outcome.set_value(*has_opened); });
  if (!co_await outcome) co_return false;
  for (const uint64_t count = close_count_; release_count_ < count;)
    co_await release_arrived_.wait();
  co_return true;
}

// The descriptor may have been a dead daemon's.
void FuseKernel::record_write_back_release() {
  release_count_ = std::min<uint64_t>(release_count_ + 1, close_count_);
  release_arrived_.notify_all();
}

Task<> FuseKernel::raise_size(uint64_t node_id, uint64_t size) {
  std::ignore = co_await run_until_blocked(
      [node_id, size](int device, auto start_watching) {
        start_watching();
        raise_kernel_size(device, node_id, size);
        return size;
      },
      SYS_writev);
}

// The open that follows drops the empty page.
void FuseKernel::raise_size_without_readers(uint64_t node_id, uint64_t size) {
  if (size > 0) store_missing_byte(device_, node_id, size - 1);
}

Task<> FuseKernel::drop_all_pages(std::vector<uint64_t> node_ids) {
  return visit_nodes(std::move(node_ids), [](int device, uint64_t node_id) {
    invalidate_pages(device, node_id, kWholeFile);
  });
}

Task<> FuseKernel::raise_all_sizes(std::vector<uint64_t> node_ids, uint64_t size) {
  return visit_nodes(std::move(node_ids), [size](int device, uint64_t node_id) {
    raise_kernel_size(device, node_id, size);
  });
}

// A job that waits for a page takes no further node, and another replaces it.
Task<> FuseKernel::visit_nodes(std::vector<uint64_t> node_ids,
                               std::function<void(int device, uint64_t node_id)> action) {
  const auto ids = std::make_shared<const std::vector<uint64_t>>(std::move(node_ids));
  const auto next_index = std::make_shared<std::atomic<size_t>>(0);
  const auto run_jobs = [&]() -> Task<Status> {
    while (*next_index < ids->size()) {
      const auto is_replaced = std::make_shared<std::atomic<bool>>(false);
      std::ignore = co_await run_until_blocked(
          [=](int device, auto start_watching) {
            start_watching();
            for (size_t index = 0; !*is_replaced && (index = (*next_index)++) < ids->size();) {
              action(device, (*ids)[index]);
            }
            return uint64_t{0};
          },
          SYS_writev);
      *is_replaced = true;
    }
    co_return {};
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(ids->size(), kBatchThreadCount)) workers.push_back(run_jobs());
  std::ignore = co_await run_concurrently(std::move(workers));
}

Result<std::vector<FileDescriptor>> FuseKernel::open_files(int device, uint64_t node_id,
                                                           FileUser user, int flags) {
  if (is_privileged_) {
    auto files = open_inode(device, node_id, flags);
    if (files) return files;
    if (files.has_error(ErrorCode::not_permitted)) is_privileged_ = false;
  }
  if (can_observe_callers_ && user.thread_id != kAnonymousThreadId) {
    auto files = borrow_descriptors(user, device_number_, flags);
    if (files) return files;
  }
  Result<FileDescriptor> root = open_detached_root(device);
  if (!root) root = open_mount_root(mount_point_, device_number_);
  return open_by_name(*root, root_, node_id, flags);
}

Task<> FuseKernel::cache_node_directory() { std::ignore = co_await read_size(/*node_id=*/0, {}); }

FuseKernel::Job FuseKernel::make_size_job(uint64_t node_id, FileUser user,
                                          bool requests_attributes) {
  return [=, this](int device, absl::FunctionRef<void()> start_watching) -> Result<uint64_t> {
    const RoleScope role(*this, ThreadRole::refresher);
    uint64_t size = 0;
    const std::vector<FileDescriptor> files = QFS_TRY(open_files(device, node_id, user, O_PATH));
    start_watching();
    for (const FileDescriptor& file : files) {
      if (requests_attributes) QFS_TRY(stat_size(file, AT_STATX_FORCE_SYNC));
      invalidate_attributes(device, node_id);
      size = std::max(size, QFS_TRY(stat_size(file, AT_STATX_DONT_SYNC)));
    }
    return size;
  };
}

Task<Result<uint64_t>> FuseKernel::refresh_size(uint64_t node_id, FileUser user) {
  const Result<uint64_t> size = co_await run_until_blocked(make_size_job(node_id, user, true));
  // After it has changed the size, the kernel waits for the file's locked pages.
  if (size.has_error(ErrorCode::would_block)) co_return co_await read_size(node_id, user);
  co_return size;
}

Task<Result<uint64_t>> FuseKernel::read_size(uint64_t node_id, FileUser user) {
  while (true) {
    Result<uint64_t> size = co_await run_until_blocked(make_size_job(node_id, user, false));
    if (!size.has_error(ErrorCode::would_block)) co_return size;
  }
}

Task<Result<KernelPermissions>> FuseKernel::read_permissions(uint64_t node_id) {
  const auto attributes = std::make_shared<struct statx>();
  const auto read_attributes = [=, this](int device, auto start_watching) -> Result<uint64_t> {
    const RoleScope role(*this, ThreadRole::refresher);
    const std::vector<FileDescriptor> files = QFS_TRY(open_files(device, node_id, {}, O_PATH));
    start_watching();
    invalidate_attributes(device, node_id);
    if (statx(files.front().get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS,
              attributes.get()) != 0) {
      return make_system_error(errno, "statx failed");
    }
    return uint64_t{0};
  };
  QFS_CO_TRY(co_await run_until_blocked(read_attributes));
  co_return KernelPermissions{attributes->stx_mode, attributes->stx_uid, attributes->stx_gid};
}

// FuseSession answers the open at once, and keeps the pages.
void FuseKernel::start_seek(uint64_t node_id, FileUser user, Callback on_finished) {
  const auto seek_end = [this, node_id, user](int device) {
    const RoleScope role(*this, ThreadRole::seeker);
    const auto files = open_files(device, node_id, user, O_RDONLY);
    if (!files) return;
    invalidate_attributes(device, node_id);
    for (const FileDescriptor& file : *files) {
      if (read_inode_number(file) != 0) lseek(file.get(), 0, SEEK_END);
    }
  };
  start_job(seek_end, std::move(on_finished));
}

ThreadRole FuseKernel::get_thread_role(pid_t thread_id) const {
  if (role_count_ == 0) return ThreadRole::caller;
  const std::scoped_lock lock(roles_mutex_);
  const auto entry = roles_.find(thread_id);
  return entry == roles_.end() ? ThreadRole::caller : entry->second;
}

bool FuseKernel::can_observe_thread(pid_t thread_id) {
  return can_observe_callers_ && thread_id != kAnonymousThreadId &&
         (!has_hidden_threads_ || read_thread_state(thread_id));
}

Task<bool> FuseKernel::is_in_dynamic_linker(pid_t thread_id) {
  if (!can_observe_callers_) co_return false;
  co_return co_await mount::is_in_dynamic_linker(loop_, map_threads_, thread_id);
}

// Writing a reply makes its caller runnable. Until it has applied the reply, it neither sleeps
// interruptibly nor runs in user mode.
ReplyState FuseKernel::check_reply(SentReply& reply) {
  if (!can_observe_callers_ || reply.thread_id == kAnonymousThreadId) {
    return ReplyState::unobservable;
  }
  if (!*reply.is_written) return ReplyState::pending;
  const std::optional<ThreadState> thread = read_thread_state(reply.thread_id);
  return thread ? reply.record_thread_state(*thread) : ReplyState::unobservable;
}

Task<std::vector<pid_t>> FuseKernel::list_busy_threads() {
  co_return co_await loop_.offload_to(threads_, read_busy_threads);
}

// A loaded machine has hundreds, each of which costs a read of /proc.
Task<std::vector<SentReply>> FuseKernel::filter_busy_threads(std::vector<SentReply> threads) {
  co_return co_await loop_.offload_to(threads_, [this, threads = std::move(threads)]() mutable {
    return select_busy_threads(std::move(threads));
  });
}

Task<ReadCall> FuseKernel::classify_call(pid_t thread_id) {
  if (!can_observe_callers_) co_return ReadCall::unknown;
  co_return co_await find_read_call(loop_, thread_id);
}

// The pool's threads need the descriptors of the event loop, so each job gets a new thread.
void FuseKernel::start_job(absl::AnyInvocable<void(int device)> job, Callback on_finished) {
  threads_.submit_job([this, job = std::move(job), on_finished = std::move(on_finished)]() mutable {
    std::thread([&] { job(isolate_descriptors(device_)); }).join();
    loop_.post(std::move(on_finished));
  });
}

Task<Result<uint64_t>> FuseKernel::run_until_blocked(Job job, std::optional<uint64_t> call_number) {
  struct Progress {
    std::optional<ThreadProbe> probe;
    std::atomic<bool> has_started = false;
  };
  const auto progress = std::make_shared<Progress>();
  const auto outcome =
      loop_.offload_to(threads_, [device = device_, progress, job = std::move(job)]() mutable {
        Result<uint64_t> result = ErrorCode::io_error;
        std::thread([&] {
          progress->probe.emplace();
          result = job(isolate_descriptors(device), [&] { progress->has_started = true; });
        }).join();
        return result;
      });
  for (size_t blocked_count = 0; !outcome.is_ready();) {
    const bool is_blocked = progress->has_started && progress->probe->is_blocked(call_number);
    blocked_count = is_blocked ? blocked_count + 1 : 0;
    if (blocked_count == kMinBlockedCheckCount) co_return ErrorCode::would_block;
    co_await loop_.wait_for(outcome.get_notifier(), kCheckInterval);
  }
  co_return co_await outcome;
}

}  // namespace quorumfs::mount
