#include "cli/copy/local_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/limits.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "base/text.h"
#include "io/blocking_io.h"
#include "io/posix_time.h"
#include "protocol/acl.h"

namespace quorumfs::cli::local {
namespace {

// Without privileges, linkat(2) accepts a file from O_TMPFILE only by its path in here.
constexpr const char* kDescriptorDirectory = "/proc/self/fd";

constexpr size_t kPageEntryCount = 2048;

// A path that fits in PATH_MAX. It may start at `ancestor`.
struct ShortPath {
  FileDescriptor ancestor;
  std::string text;
};

Result<ShortPath> shorten_path(std::string path) {
  ShortPath result{FileDescriptor(), std::move(path)};
  while (result.text.size() >= PATH_MAX) {
    const size_t offset = result.text.rfind('/', PATH_MAX - 1);
    if (offset == std::string::npos || offset < PATH_MAX / 2) return ErrorCode::name_too_long;
    result.ancestor = QFS_TRY(open_descriptor(result.text.substr(0, offset), O_PATH | O_DIRECTORY));
    result.text.replace(0, offset,
                        fmt::format("{}/{}", kDescriptorDirectory, result.ancestor.get()));
  }
  return result;
}

TreeFile make_file(std::string path, const struct stat& status) {
  return {
      .path = std::move(path),
      .attributes = {.inode = InodeId{status.st_ino},
                     .mode = status.st_mode,
                     .link_count = static_cast<uint32_t>(status.st_nlink),
                     .uid = status.st_uid,
                     .gid = status.st_gid,
                     .size = static_cast<uint64_t>(status.st_size),
                     .allocated_size = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE,
                     .device = S_ISDIR(status.st_mode) ? 0 : status.st_rdev,
                     .access_time = to_wall_time(status.st_atim),
                     .modify_time = to_wall_time(status.st_mtim),
                     .change_time = to_wall_time(status.st_ctim)},
      .device = status.st_dev,
      .is_time_clamped = to_timespec(to_wall_time(status.st_mtim)).tv_sec != status.st_mtim.tv_sec};
}

// `name` is relative to the descriptor `directory`, and `path` names the same file.
Result<TreeFile> describe_entry(int directory, const char* name, std::string path) {
  struct stat status{};
  QFS_TRY(check_system_call(fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW), "lstat", path));
  TreeFile file = make_file(std::move(path), status);
  if (S_ISDIR(status.st_mode)) {
    struct statx details{};
    QFS_TRY(check_system_call(
        statx(directory, name, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &details), "statx",
        file.path));
    if ((details.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      // statx may have triggered an automount.
      if (fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) == 0)
        file = make_file(file.path, status);
      file.is_mount_root = true;
    }
  }
  // After a failure, read_xattrs will report the cause.
  const ssize_t list_size = llistxattr(file.path.c_str(), nullptr, 0);
  file.attributes.has_xattrs = list_size > 0 || (list_size < 0 && errno != ENOTSUP);
  return file;
}

Result<FileDescriptor> create_and_write(const FileDescriptor& parent, const std::string& name,
                                        int flags, const std::string& path, const Buffer& data) {
  FileDescriptor descriptor(open_at(parent.get(), name, flags | O_WRONLY));
  QFS_TRY(check_system_call(descriptor.get(), "open", path));
  QFS_TRY(write_fully(descriptor, path, 0, {data}, /*flags=*/0));
  return descriptor;
}

Result<FileDescriptor> open_unnamed_file(const FileDescriptor& parent, const std::string& path,
                                         const Buffer& data) {
  static const bool has_descriptor_directory = access(kDescriptorDirectory, X_OK) == 0;
  if (!has_descriptor_directory) return ErrorCode::not_supported;
  return create_and_write(parent, ".", O_TMPFILE, path, data);
}

Result<TreeFile> describe_descriptor(const FileDescriptor& descriptor, const std::string& path) {
  struct stat status{};
  QFS_TRY(check_system_call(fstat(descriptor.get(), &status), "fstat", path));
  return make_file(path, status);
}

Error make_replacement_error(const TreeFile& file) {
  return make_error(ErrorCode::stale_inode, "{} was changed or replaced during the copy",
                    escape_bytes(file.path));
}

// Fails if the path of `file` leads to another file.
Status check_identity(const TreeFile& file) {
  if (file.descriptor) return {};
  struct stat status{};
  const ShortPath short_path = QFS_TRY(shorten_path(file.path));
  QFS_TRY(check_system_call(lstat(short_path.text.c_str(), &status), "lstat", file.path));
  return has_same_inode(make_file({}, status), file) &&
                 ((status.st_mode ^ file.attributes.mode) & S_IFMT) == 0
             ? Status()
             : make_replacement_error(file);
}

bool is_same_version(const Attributes& first, const Attributes& second) {
  return first.inode == second.inode && first.size == second.size &&
         first.modify_time == second.modify_time &&
         first.get_permissions() == second.get_permissions();
}

// Without this, a file that is replaced or rewritten between two reads would be copied as a
// mixture.
Status check_unchanged(const TreeFile& file, const FileDescriptor& descriptor) {
  const Attributes current = QFS_TRY(describe_descriptor(descriptor, file.path)).attributes;
  if (is_same_version(current, file.attributes) &&
      current.change_time == file.attributes.change_time) {
    return {};
  }
  return make_error(ErrorCode::io_error, "the file changed during the copy");
}

// The file may have become a FIFO or a symbolic link since it was listed.
Result<FileDescriptor> open_source(const TreeFile& file) {
  return open_descriptor(file.path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
}

// Needs no permission to read `file`. A filesystem without blocks, such as /proc, may report a size
// of 0 for a file that has data.
bool is_known_empty(const TreeFile& file) {
  if (file.attributes.size != 0) return false;
  const auto descriptor = open_descriptor(file.path, O_PATH | O_NOFOLLOW);
  struct statvfs filesystem{};
  return descriptor && check_unchanged(file, *descriptor) &&
         fstatvfs(descriptor->get(), &filesystem) == 0 && filesystem.f_blocks > 0;
}

Result<FileDescriptor> open_same_file(const TreeFile& file, int flags) {
  const ShortPath short_path = QFS_TRY(shorten_path(file.path));
  FileDescriptor descriptor = QFS_TRY(open_descriptor(short_path.text, flags | O_NOFOLLOW));
  if (has_same_inode(QFS_TRY(describe_descriptor(descriptor, file.path)), file)) return descriptor;
  return make_replacement_error(file);
}

// NFS reports a failed write only here.
Status close_written_file(FileDescriptor descriptor, const std::string& path) {
  return check_system_call(close(descriptor.release()), "close", path);
}

Status link_at(const TreeFile& file, const FileDescriptor& parent, const std::string& name,
               const std::string& path) {
  const int flags = file.descriptor ? AT_SYMLINK_FOLLOW : 0;
  const ShortPath short_path = QFS_TRY(shorten_path(get_access_path(file)));
  return check_system_call(
      linkat(AT_FDCWD, short_path.text.c_str(), parent.get(), name.c_str(), flags), "link", path);
}

Status set_descriptor_mode_and_times(const FileDescriptor& descriptor, const std::string& path,
                                     const Attributes& model) {
  const timespec times[] = {to_timespec(model.access_time), to_timespec(model.modify_time)};
  QFS_TRY(check_system_call(fchmod(descriptor.get(), model.mode & ALLPERMS), "chmod", path));
  return check_system_call(futimens(descriptor.get(), times), "futimens", path);
}

// Fails if the filesystem has clamped the modification time of `model` to its range.
Result<uint32_t> get_verified_mode(const TreeFile& file, const Attributes& model) {
  constexpr int64_t kMaxRoundingSeconds = 2;  // Of FAT.
  const int64_t seconds = to_timespec(file.attributes.modify_time).tv_sec;
  const int64_t expected_seconds = to_timespec(model.modify_time).tv_sec;
  // A later write by another program sets both times.
  if (std::abs(seconds - expected_seconds) <= kMaxRoundingSeconds ||
      file.attributes.modify_time == file.attributes.change_time) {
    return file.attributes.mode;
  }
  return make_error(ErrorCode::out_of_range,
                    "the filesystem cannot hold the modification time: seconds={}",
                    expected_seconds);
}

}  // namespace

Result<TreeFile> find_file(const std::string& path) {
  const ShortPath short_path = QFS_TRY(shorten_path(path));
  return describe_entry(AT_FDCWD, short_path.text.c_str(), path);
}

Result<TreeFile> find_target(const std::string& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), "realpath");
  return find_file(target);
}

Result<FileDescriptor> open_directory(const TreeFile& directory, int flags) {
  auto descriptor = open_same_file(directory, flags | O_DIRECTORY);
  if (descriptor.has_error(ErrorCode::not_directory)) return make_replacement_error(directory);
  return descriptor;
}

bool is_case_insensitive(const TreeFile& directory) {
  const Result<FileDescriptor> descriptor = open_directory(directory, O_RDONLY);
  int flags = 0;
  return descriptor && ioctl(descriptor->get(), FS_IOC_GETFLAGS, &flags) == 0 &&
         (flags & FS_CASEFOLD_FL) != 0;
}

Result<TreeFile> find_child(const TreeFile& directory, const std::string& name) {
  const auto parent = open_directory(directory);
  // A directory that was moved away must not look empty.
  if (parent.has_error(ErrorCode::not_found)) return make_replacement_error(directory);
  if (!parent) return parent.error();
  return describe_entry(parent->get(), name.c_str(), join_path(directory.path, name));
}

Result<DirectoryPage> read_directory(const TreeFile& directory, std::shared_ptr<DIR> stream) {
  const std::string& path = directory.path;
  if (!stream) {
    FileDescriptor descriptor = QFS_TRY(open_directory(directory, O_RDONLY));
    DIR* opened = fdopendir(descriptor.get());
    QFS_TRY(check_system_call(opened == nullptr ? -1 : 0, "opendir", path));
    std::ignore = descriptor.release();
    stream.reset(opened, closedir);
  }
  DirectoryPage page;
  for (errno = 0; const dirent* entry = readdir(stream.get()); errno = 0) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    auto file = describe_entry(dirfd(stream.get()), entry->d_name, join_path(path, name));
    if (file.has_error(ErrorCode::not_found)) continue;  // As if the listing had begun later.
    page.files.push_back(QFS_TRY(std::move(file)));
    if (page.files.size() < kPageEntryCount) continue;
    page.stream = std::move(stream);
    return page;
  }
  QFS_TRY(check_system_call(-errno, "readdir", path));
  return page;
}

Result<std::string> read_symlink(const std::string& path) {
  std::error_code error;
  std::string target = std::filesystem::read_symlink(path, error);
  if (error) return make_system_error(error.value(), "readlink");
  return target;
}

Result<std::vector<Xattr>> read_xattrs(const std::string& path) {
  char names[XATTR_LIST_MAX];
  char value[XATTR_SIZE_MAX];
  const ShortPath short_path = QFS_TRY(shorten_path(path));
  const ssize_t list_size = llistxattr(short_path.text.c_str(), names, sizeof names);
  if (list_size < 0 && errno == ENOTSUP) return {};
  QFS_TRY(check_system_call(list_size, "llistxattr", path));
  std::vector<Xattr> xattrs;
  for (const char* name = names; name < names + list_size; name += std::strlen(name) + 1) {
    const ssize_t size = lgetxattr(short_path.text.c_str(), name, value, sizeof value);
    QFS_TRY(check_system_call(size, "lgetxattr", path));
    xattrs.push_back({name, std::string(value, size)});
  }
  return xattrs;
}

Result<Buffer> read_range(const TreeFile& file, ByteRange range) {
  auto opened = open_source(file);
  if (opened.has_error(ErrorCode::access_denied) && is_known_empty(file)) return Buffer();
  const FileDescriptor descriptor = QFS_TRY(std::move(opened));
  const uint64_t size = range.end - range.begin;
  // One more byte reveals a file that is longer than its st_size, as those of /proc are.
  const uint64_t buffer_size = range.end == file.attributes.size ? size + 1 : size;
  Buffer data =
      QFS_TRY(read_fully(descriptor, file.path, range.begin, Buffer::allocate(buffer_size)));
  QFS_TRY(check_unchanged(file, descriptor));
  if (data.size() == size) return data;
  if (data.size() > size) {
    return make_error(ErrorCode::io_error, "the file has data beyond its size: size={}", range.end);
  }
  return make_error(ErrorCode::io_error, "the file ends early: offset={}",
                    range.begin + data.size());
}

Result<ByteRange> find_data(const TreeFile& file, uint64_t offset) {
  const FileDescriptor descriptor = QFS_TRY(open_source(file));
  const off_t begin = lseek(descriptor.get(), static_cast<off_t>(offset), SEEK_DATA);
  const off_t end = begin < 0 ? begin : lseek(descriptor.get(), begin, SEEK_HOLE);
  const Status status = check_system_call(end, "lseek", file.path);
  QFS_TRY(check_unchanged(file, descriptor));
  QFS_TRY(status);
  return ByteRange{static_cast<uint64_t>(begin), static_cast<uint64_t>(end)};
}

Result<uint64_t> read_mount_identity(const std::string& path, const char* xattr_name) {
  char text[32];
  const ssize_t size = lgetxattr(path.c_str(), xattr_name, text, sizeof text);
  if (size < 0 && (errno == ENOTSUP || errno == ENODATA)) return 0;
  QFS_TRY(check_system_call(size, "lgetxattr", path));
  uint64_t cluster_id = 0;
  return absl::SimpleAtoi(absl::string_view(text, size), &cluster_id) ? cluster_id : 0;
}

std::string get_access_path(const TreeFile& file) {
  if (!file.descriptor) return file.path;
  return fmt::format("{}/{}", kDescriptorDirectory, file.descriptor->get());
}

Result<TreeFile> create_file(const TreeFile& directory, const std::string& name,
                             const Attributes& original, const Buffer& data) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const std::string path = join_path(directory.path, name);
  if (S_ISREG(original.mode)) {
    FileDescriptor descriptor =
        QFS_TRY(create_and_write(parent, name, O_CREAT | O_EXCL, path, data));
    QFS_TRY(close_written_file(std::move(descriptor), path));
  } else if (S_ISDIR(original.mode)) {
    const mode_t mode = 0700 | (original.mode & S_ISVTX);
    QFS_TRY(check_system_call(mkdirat(parent.get(), name.c_str(), mode), "mkdir", path));
  } else if (S_ISLNK(original.mode)) {
    const std::string target(data.view());
    QFS_TRY(
        check_system_call(symlinkat(target.c_str(), parent.get(), name.c_str()), "symlink", path));
  } else {
    const mode_t mode = (original.mode & S_IFMT) | 0600;
    QFS_TRY(check_system_call(mknodat(parent.get(), name.c_str(), mode, original.device), "mknod",
                              path));
  }
  return describe_entry(parent.get(), name.c_str(), path);
}

Status create_directory(const TreeFile& directory, const std::string& name) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const std::string path = join_path(directory.path, name);
  return check_system_call(mkdirat(parent.get(), name.c_str(), ACCESSPERMS), "mkdir", path);
}

Result<TreeFile> create_unnamed_file(const TreeFile& directory, const std::string& name,
                                     const Buffer& data) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const std::string path = join_path(directory.path, name);
  FileDescriptor descriptor = QFS_TRY(open_unnamed_file(parent, path, data));
  TreeFile file = QFS_TRY(describe_descriptor(descriptor, path));
  file.attributes.has_xattrs = flistxattr(descriptor.get(), nullptr, 0) > 0;
  file.descriptor = std::make_shared<FileDescriptor>(std::move(descriptor));
  return file;
}

Result<TreeFile> install_file(const TreeFile& directory, const std::string& name,
                              const Attributes& model, const Buffer& data) {
  if (directory.attributes.has_xattrs &&
      lgetxattr(directory.path.c_str(), std::string(kDefaultAclName).c_str(), nullptr, 0) > 0) {
    return ErrorCode::not_supported;
  }
  const std::string path = join_path(directory.path, name);
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const auto descriptor =
      std::make_shared<FileDescriptor>(QFS_TRY(open_unnamed_file(parent, path, data)));
  // The staged way deals with a refusal.
  if (fchown(descriptor->get(), model.uid, model.gid) != 0 ||
      !set_descriptor_mode_and_times(*descriptor, path, model)) {
    return ErrorCode::not_supported;
  }
  TreeFile file = QFS_TRY(describe_descriptor(*descriptor, path));
  QFS_TRY(link_at({.descriptor = descriptor}, parent, name, path));
  return file;
}

Status link_file(const TreeFile& file, const TreeFile& directory, const std::string& name) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  QFS_TRY(check_identity(file));
  return link_at(file, parent, name, join_path(directory.path, name));
}

Status rename_file(const TreeFile& directory, const std::string& name, const MoveTarget& target,
                   operation::RenameMode mode) {
  constexpr unsigned kFlagsByMode[] = {0, RENAME_NOREPLACE, RENAME_EXCHANGE};
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const FileDescriptor new_parent = QFS_TRY(open_directory(target.directory));
  const std::string new_path = join_path(target.directory.path, target.name);
  if (target.existing) QFS_TRY(check_identity(*target.existing));
  const int result = renameat2(parent.get(), name.c_str(), new_parent.get(), target.name.c_str(),
                               kFlagsByMode[to_underlying(mode)]);
  return check_system_call(result, "rename", new_path);
}

Status unlink_file(const TreeFile& directory, const std::string& name) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const std::string path = join_path(directory.path, name);
  return check_system_call(unlinkat(parent.get(), name.c_str(), 0), "unlink", path);
}

Status move_entry(const TreeFile& directory, const TreeFile& file, const MoveTarget& target,
                  operation::RenameMode mode) {
  QFS_TRY(check_identity(file));
  if (target.existing && mode == operation::RenameMode::replace) {
    const TreeFile current = QFS_TRY(find_child(target.directory, target.name));
    if (!is_same_version(current.attributes, target.existing->attributes))
      return make_replacement_error(current);
  }
  return rename_file(directory, std::string(file.get_name()), target, mode);
}

Status remove_entry(const TreeFile& directory, const TreeFile& file) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  const std::string name(file.get_name());
  QFS_TRY(check_identity(file));
  if (S_ISDIR(file.attributes.mode)) {
    return check_system_call(unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR), "rmdir",
                             file.path);
  }
  // Nobody opens or replaces the temporary name between the comparison and the unlink.
  const std::string temporary_name = fmt::format("{}{}-{:016x}", kRemovedNamePrefix,
                                                 file.attributes.inode, compute_checksum(name));
  QFS_TRY(
      check_system_call(renameat(parent.get(), name.c_str(), parent.get(), temporary_name.c_str()),
                        "rename", file.path));
  struct stat status{};
  const bool exists =
      fstatat(parent.get(), temporary_name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0;
  status.st_ino = to_underlying(file.attributes.inode);  // On overlayfs, a rename can change it.
  if (exists && is_same_version(make_file({}, status).attributes, file.attributes)) {
    return check_system_call(unlinkat(parent.get(), temporary_name.c_str(), 0), "unlink",
                             file.path);
  }
  QFS_TRY(
      rename_file(directory, temporary_name, {directory, name}, operation::RenameMode::no_replace));
  return make_replacement_error(file);
}

Status write_data(const TreeFile& file, uint64_t offset, const Buffer& data) {
  if (!file.descriptor) {
    FileDescriptor descriptor = QFS_TRY(open_same_file(file, O_WRONLY));
    QFS_TRY(write_fully(descriptor, file.path, offset, {data}, /*flags=*/0));
    return close_written_file(std::move(descriptor), file.path);
  }
  return write_fully(*file.descriptor, file.path, offset, {data}, /*flags=*/0);
}

Status set_size(const TreeFile& file, uint64_t size) {
  QFS_TRY(check_identity(file));
  const auto length = static_cast<off_t>(size);
  const int result = file.descriptor ? ftruncate(file.descriptor->get(), length)
                                     : truncate(file.path.c_str(), length);
  return check_system_call(result, "truncate", file.path);
}

Status set_owner(const TreeFile& file, uint32_t uid, uint32_t gid) {
  QFS_TRY(check_identity(file));
  const ShortPath short_path = QFS_TRY(shorten_path(file.path));
  const int result = file.descriptor ? fchown(file.descriptor->get(), uid, gid)
                                     : lchown(short_path.text.c_str(), uid, gid);
  return check_system_call(result, "chown", file.path);
}

Status set_xattr(const TreeFile& file, const Xattr& xattr) {
  QFS_TRY(check_identity(file));
  const auto& [name, value] = xattr;
  const ShortPath short_path = QFS_TRY(shorten_path(file.path));
  const int result =
      file.descriptor
          ? fsetxattr(file.descriptor->get(), name.c_str(), value.data(), value.size(), 0)
          : lsetxattr(short_path.text.c_str(), name.c_str(), value.data(), value.size(), 0);
  Status status = check_system_call(result, "setxattr", file.path);
  // ext4 reports a large value as ENOSPC, which must not end the whole copy.
  if (status.has_error(ErrorCode::no_space)) status.error().code = ErrorCode::value_too_large;
  return status;
}

Status remove_xattr(const TreeFile& file, const std::string& name) {
  QFS_TRY(check_identity(file));
  const ShortPath short_path = QFS_TRY(shorten_path(file.path));
  const int result = file.descriptor ? fremovexattr(file.descriptor->get(), name.c_str())
                                     : lremovexattr(short_path.text.c_str(), name.c_str());
  return check_system_call(result, "removexattr", file.path);
}

Result<uint32_t> set_mode_and_times(const TreeFile& file, const Attributes& model) {
  QFS_TRY(check_identity(file));
  const std::string& path = file.path;
  if (file.descriptor) {
    QFS_TRY(set_descriptor_mode_and_times(*file.descriptor, path, model));
    return get_verified_mode(QFS_TRY(describe_descriptor(*file.descriptor, path)), model);
  }
  const mode_t mode = model.mode & ALLPERMS;
  const timespec times[] = {to_timespec(model.access_time), to_timespec(model.modify_time)};
  const ShortPath short_path = QFS_TRY(shorten_path(path));
  if (!S_ISLNK(model.mode))
    QFS_TRY(check_system_call(chmod(short_path.text.c_str(), mode), "chmod", path));
  QFS_TRY(check_system_call(
      utimensat(AT_FDCWD, short_path.text.c_str(), times, AT_SYMLINK_NOFOLLOW), "utimensat", path));
  return get_verified_mode(QFS_TRY(find_file(path)), model);
}

Status sync_data(const TreeFile& file) {
  if (file.descriptor)
    return check_system_call(fdatasync(file.descriptor->get()), "fdatasync", file.path);
  const FileDescriptor descriptor = QFS_TRY(open_same_file(file, O_WRONLY));
  return check_system_call(fdatasync(descriptor.get()), "fdatasync", file.path);
}

}  // namespace quorumfs::cli::local
