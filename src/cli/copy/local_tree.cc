#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "cli/copy/file_tree.h"
#include "cli/posix_file.h"
#include "io/posix_time.h"

namespace quorumfs::cli {
namespace {

Result<TreeFile> stat_path(const std::string& path) {
  struct stat status{};
  QFS_TRY(check_system_call(lstat(path.c_str(), &status), "lstat", path));
  return TreeFile{path,
                  {.inode = InodeId{status.st_ino},
                   .mode = status.st_mode,
                   .link_count = static_cast<uint32_t>(status.st_nlink),
                   .uid = status.st_uid,
                   .gid = status.st_gid,
                   .size = static_cast<uint64_t>(status.st_size),
                   .allocated_size = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE,
                   .device = status.st_rdev,
                   .access_time = to_wall_time(status.st_atim),
                   .modify_time = to_wall_time(status.st_mtim)},
                  status.st_dev};
}

Result<std::vector<TreeFile>> list_path(const std::string& path) {
  std::vector<TreeFile> files;
  const std::vector<DirectoryEntry> entries = QFS_TRY(list_posix_directory(path));
  files.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) {
    files.push_back(QFS_TRY(stat_path(join_path(path, entry.name))));
  }
  return files;
}

Result<std::string> read_symlink_path(const std::string& path) {
  std::error_code error;
  std::string target = std::filesystem::read_symlink(path, error);
  if (error) return make_system_error(error.value(), "readlink");
  return target;
}

Result<Buffer> read_path(const std::string& path, ByteRange range) {
  return QFS_TRY(PosixFile::open(path, O_RDONLY | O_NOFOLLOW))
      .read_at(range.begin, range.end - range.begin);
}

Result<ByteRange> find_data_in_path(const std::string& path, uint64_t offset) {
  const PosixFile file = QFS_TRY(PosixFile::open(path, O_RDONLY | O_NOFOLLOW));
  const uint64_t begin = QFS_TRY(file.seek_from(offset, SEEK_DATA));
  return ByteRange{begin, QFS_TRY(file.seek_from(begin, SEEK_HOLE))};
}

Result<std::vector<Xattr>> read_path_xattrs(const std::string& path) {
  char names[XATTR_LIST_MAX];
  char value[XATTR_SIZE_MAX];
  const ssize_t list_size = llistxattr(path.c_str(), names, sizeof names);
  if (list_size < 0 && errno == ENOTSUP) return {};
  QFS_TRY(check_system_call(list_size, "llistxattr", path));
  std::vector<Xattr> xattrs;
  for (const char* name = names; name < names + list_size; name += std::strlen(name) + 1) {
    const ssize_t size = lgetxattr(path.c_str(), name, value, sizeof value);
    QFS_TRY(check_system_call(size, "lgetxattr", path));
    xattrs.push_back({name, std::string(value, size)});
  }
  return xattrs;
}

Status write_path(const std::string& path, int flags, uint64_t offset, const Buffer& data) {
  PosixFile file = QFS_TRY(PosixFile::open(path, O_WRONLY | O_NOFOLLOW | flags, 0600));
  QFS_TRY(file.write_at(offset, data));
  return file.close();
}

Result<TreeFile> create_path(const std::string& path, const Attributes& original,
                             const Buffer& data) {
  if (S_ISREG(original.mode)) {
    QFS_TRY(write_path(path, O_CREAT | O_EXCL, 0, data));
  } else if (S_ISDIR(original.mode)) {
    QFS_TRY(check_system_call(mkdir(path.c_str(), 0700), "mkdir", path));
  } else if (S_ISLNK(original.mode)) {
    const std::string target(data.view());
    QFS_TRY(check_system_call(symlink(target.c_str(), path.c_str()), "symlink", path));
  } else {
    const mode_t mode = (original.mode & S_IFMT) | 0600;
    QFS_TRY(check_system_call(mknod(path.c_str(), mode, original.device), "mknod", path));
  }
  return stat_path(path);
}

Result<TreeFile> link_path(const std::string& path, const std::string& target) {
  QFS_TRY(check_system_call(link(target.c_str(), path.c_str()), "link", path));
  return stat_path(path);
}

Status unlink_path(const std::string& path) {
  return check_system_call(unlink(path.c_str()), "unlink", path);
}

Status truncate_path(const std::string& path, uint64_t size) {
  return check_system_call(truncate(path.c_str(), static_cast<off_t>(size)), "truncate", path);
}

Status apply_attributes(const std::string& path, const Attributes& original,
                        const std::vector<Xattr>& xattrs) {
  mode_t mode = original.mode & ALLPERMS;
  if (lchown(path.c_str(), original.uid, original.gid) != 0) {
    if (errno != EPERM && errno != EINVAL) return check_system_call(-1, "lchown", path);
    mode &= ~(S_ISUID | S_ISGID);
  }
  for (const auto& [name, value] : xattrs) {
    const Status status = check_system_call(
        lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0), "lsetxattr", path);
    // ext4 reports a large value as ENOSPC, which must not end the whole copy.
    if (!status && !is_xattr_refused(status)) {
      return Error{ErrorCode::io_error, status.error().message};
    }
  }
  if (!S_ISLNK(original.mode)) QFS_TRY(check_system_call(chmod(path.c_str(), mode), "chmod", path));
  const timespec times[] = {to_timespec(original.access_time), to_timespec(original.modify_time)};
  return check_system_call(utimensat(AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW),
                           "utimensat", path);
}

class LocalTree final : public FileTree {
 public:
  explicit LocalTree(Runtime& runtime) : runtime_(runtime) {}

  Task<Result<TreeFile>> find_file(std::string path) override {
    return run_blocking(stat_path, std::move(path));
  }
  Task<Result<std::vector<TreeFile>>> list_directory(const TreeFile& directory) override {
    return run_blocking(list_path, directory.path);
  }
  Task<Result<std::string>> read_symlink(const TreeFile& file) override {
    return run_blocking(read_symlink_path, file.path);
  }
  Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) override {
    return run_blocking(read_path, file.path, range);
  }
  Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) override {
    return run_blocking(read_path_xattrs, file.path);
  }
  Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) override {
    return run_blocking(find_data_in_path, file.path, offset);
  }
  Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                     const Attributes& original, Buffer data) override {
    return run_blocking(create_path, join_path(directory.path, name), original, std::move(data));
  }
  Task<Result<TreeFile>> create_link(const TreeFile& directory, const std::string& name,
                                     const TreeFile& target) override {
    return run_blocking(link_path, join_path(directory.path, name), target.path);
  }
  Task<Status> unlink_file(const TreeFile& directory, const std::string& name) override {
    return run_blocking(unlink_path, join_path(directory.path, name));
  }
  Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) override {
    return run_blocking(write_path, file.path, 0, offset, std::move(data));
  }
  Task<Status> set_size(const TreeFile& file, uint64_t size) override {
    return run_blocking(truncate_path, file.path, size);
  }
  Task<Status> copy_attributes(const TreeFile& file, const Attributes& original,
                               const std::vector<Xattr>& xattrs) override {
    return run_blocking(apply_attributes, file.path, original, xattrs);
  }

 private:
  template <typename Function, typename... Arguments>
  Task<std::invoke_result_t<Function, Arguments...>> run_blocking(Function function,
                                                                  Arguments... arguments) {
    co_return co_await runtime_.offload(std::bind_front(function, std::move(arguments)...));
  }

  Runtime& runtime_;
};

}  // namespace

std::unique_ptr<FileTree> make_local_tree(Runtime& runtime) {
  return std::make_unique<LocalTree>(runtime);
}

}  // namespace quorumfs::cli
