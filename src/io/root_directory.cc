#include "io/root_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>

#include "base/log.h"
#include "io/blocking_io.h"

namespace quorumfs {
namespace {

using Path = RootDirectory::Path;

Result<FileIdentity> get_identity(const FileDescriptor& file, const Path& path) {
  struct stat status{};
  QFS_TRY(check_system_call(fstat(file.get(), &status), "fstat", path.native()));
  return FileIdentity{status.st_dev, status.st_ino};
}

bool has_other_identity(int directory, const Path& path, FileIdentity expected) {
  struct stat status{};
  if (fstatat(directory, path.c_str(), &status, 0) != 0) return errno == ENOENT || errno == ENOTDIR;
  return FileIdentity{status.st_dev, status.st_ino} != expected;
}

// An io_uring write can outlive its process, and with it the lock on the directory. But it holds a
// reference to its open file, and a lock on that file lasts as long as the last reference.
Status wait_for_exclusive_lock(const FileDescriptor& file, const Path& path) {
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno == EWOULDBLOCK) {
    QFS_LOG(info, "waiting for the writes of an earlier process: path={}", path.native());
  }
  return check_system_call(TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)), "flock", path.native());
}

}  // namespace

Result<RootDirectory> RootDirectory::open_and_lock(const Path& path) {
  QFS_TRY(create_durable_directory(path));
  FileDescriptor descriptor = QFS_TRY(open_descriptor(path, O_RDONLY | O_DIRECTORY));
  const Status status =
      check_system_call(flock(descriptor.get(), LOCK_EX | LOCK_NB), "flock", path.native());
  if (status.has_error(ErrorCode::would_block)) {
    return make_error(ErrorCode::busy, "another process is using the data directory: path={}",
                      path.native());
  }
  QFS_TRY(status);
  const FileIdentity identity = QFS_TRY(get_identity(descriptor, path));
  return RootDirectory(std::filesystem::absolute(path), std::move(descriptor), identity);
}

Result<OpenedFile> RootDirectory::open_file(const Path& path, OpenOptions options) const {
  if (options.create) QFS_TRY(create_parents(path));
  const int flags = O_RDWR | (options.create ? O_CREAT : 0) | (options.direct ? O_DIRECT : 0);
  OpenedFile file{QFS_TRY(open_below(path, flags)), {}, path_ / path, options.direct};
  if (options.is_exclusive) QFS_TRY(wait_for_exclusive_lock(file.descriptor, file.path));
  // Names that exist may have been created by a process that crashed before it synced them.
  if (options.create) QFS_TRY(sync_parents(path));
  file.identity = QFS_TRY(get_identity(file.descriptor, file.path));
  return file;
}

Status RootDirectory::remove_file(const Path& path) const {
  return check_call(unlinkat(descriptor_.get(), path.c_str(), 0), "unlink", path);
}

Status RootDirectory::rename_file(const Path& source, const Path& destination) const {
  const int root = descriptor_.get();
  QFS_TRY(check_call(renameat(root, source.c_str(), root, destination.c_str()), "rename", source));
  QFS_TRY(sync_parents(destination));
  return source.parent_path() == destination.parent_path() ? Status() : sync_parents(source);
}

Result<std::vector<std::string>> RootDirectory::list_directory(const Path& path) const {
  std::vector<std::string> names;
  Result<FileDescriptor> file = open_below("." / path, O_RDONLY | O_DIRECTORY);
  if (file.has_error(ErrorCode::not_found)) return names;
  if (!file) return file.error();
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(file->get()), closedir);
  if (stream == nullptr) return check_call(-1, "opendir", path).error();
  file->release();
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) return check_call(-1, "readdir", path).error();
  std::ranges::sort(names);
  return names;
}

Result<DiskSpace> RootDirectory::get_space() const {
  struct statvfs status{};
  QFS_TRY(check_system_call(fstatvfs(descriptor_.get(), &status), "statvfs", path_.native()));
  // Like the percentage of df, the total excludes the free blocks that are reserved for root.
  const uint64_t block_count = status.f_blocks - status.f_bfree + status.f_bavail;
  DiskSpace space{block_count * status.f_frsize, status.f_bavail * status.f_frsize};
  if (status.f_files > 0) space.available_inode_count = status.f_favail;
  return space;
}

Status RootDirectory::check_own_name() const {
  if (!has_other_identity(AT_FDCWD, path_, identity_)) return {};
  return make_error(ErrorCode::io_error,
                    "the directory was covered by a mount, unmounted, moved or removed while in "
                    "use: path={}",
                    path_.native());
}

Status RootDirectory::check_name(const Path& path, FileIdentity expected) const {
  if (!has_other_identity(descriptor_.get(), path, expected)) return {};
  return make_error(ErrorCode::io_error, "the file was removed or replaced while in use: path={}",
                    (path_ / path).native());
}

Result<FileDescriptor> RootDirectory::open_below(const Path& path, int flags) const {
  FileDescriptor file(open_at(descriptor_.get(), path, flags));
  QFS_TRY(check_call(file.get(), "open", path));
  return file;
}

Status RootDirectory::create_parents(const Path& path) const {
  Path directory;
  for (const Path& component : path.parent_path()) {
    directory /= component;
    if (faccessat(descriptor_.get(), directory.c_str(), F_OK, 0) == 0) continue;
    if (mkdirat(descriptor_.get(), directory.c_str(), 0755) != 0 && errno != EEXIST) {
      return check_call(-1, "mkdir", directory);
    }
  }
  return {};
}

Status RootDirectory::sync_parents(const Path& path) const {
  Path directory = ".";
  for (const Path& component : path) {
    const FileDescriptor file = QFS_TRY(open_below(directory, O_RDONLY | O_DIRECTORY));
    QFS_TRY(check_call(fsync(file.get()), "fsync", directory));
    directory /= component;
  }
  return {};
}

Status RootDirectory::check_call(int64_t result, std::string_view name, const Path& path) const {
  if (result >= 0) return {};
  const int error_number = errno;
  const Path full_path = (path_ / path).lexically_normal();
  errno = error_number;
  return check_system_call(result, name, full_path.native());
}

}  // namespace quorumfs
