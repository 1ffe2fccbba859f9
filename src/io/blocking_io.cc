#include "io/blocking_io.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <climits>
#include <span>
#include <thread>

#include "base/text.h"
#include "base/units.h"

namespace quorumfs {
namespace {

// Without a free descriptor, an open waits for other files and connections to close.
constexpr Duration kDescriptorTimeout = 30s;
constexpr Duration kDescriptorRetryInterval = 20ms;

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

void remove_prefix(std::span<iovec>& pieces, size_t size) {
  while (!pieces.empty() && size >= pieces.front().iov_len) {
    size -= pieces.front().iov_len;
    pieces = pieces.subspan(1);
  }
  if (size == 0) return;
  pieces.front().iov_base = static_cast<char*>(pieces.front().iov_base) + size;
  pieces.front().iov_len -= size;
}

}  // namespace

Status check_system_call(int64_t result, std::string_view name, std::string_view path) {
  if (result >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number,
                           fmt::format("{} failed: path={}", name, escape_bytes(path)));
}

Result<FileDescriptor> open_descriptor(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(open_at(AT_FDCWD, path, flags, mode));
  QFS_TRY(check_system_call(file.get(), "open", path.native()));
  return file;
}

int open_at(int directory, const std::filesystem::path& path, int flags, mode_t mode) {
  for (Duration waited{};; waited += kDescriptorRetryInterval) {
    const int result = openat(directory, path.c_str(), flags | O_CLOEXEC, mode);
    if (result >= 0 || (errno != EMFILE && errno != ENFILE) || waited >= kDescriptorTimeout)
      return result;
    std::this_thread::sleep_for(kDescriptorRetryInterval);
  }
}

Status create_durable_directory(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return {};
  const std::filesystem::path parent = get_parent_directory(directory);
  if (parent != directory) QFS_TRY(create_durable_directory(parent));
  if (mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) {
    return check_system_call(-1, "mkdir", directory.native());
  }
  return sync_directory(parent);
}

Status sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file = QFS_TRY(open_descriptor(directory, O_RDONLY | O_DIRECTORY));
  return check_system_call(fsync(file.get()), "fsync", directory.native());
}

Status rename_durably(const std::filesystem::path& source,
                      const std::filesystem::path& destination) {
  QFS_TRY(
      check_system_call(::rename(source.c_str(), destination.c_str()), "rename", source.native()));
  QFS_TRY(sync_directory(get_parent_directory(destination)));
  if (source.parent_path() == destination.parent_path()) return {};
  return sync_directory(get_parent_directory(source));
}

Status write_fully(const FileDescriptor& file, std::string_view path, uint64_t offset,
                   const BufferChain& data, int flags) {
  absl::InlinedVector<iovec, 8> pieces;
  for (const Buffer& piece : data) {
    pieces.push_back({const_cast<char*>(piece.data()), piece.size()});
  }
  for (std::span<iovec> remaining(pieces.data(), pieces.size()); !remaining.empty();) {
    const auto count = static_cast<int>(std::min<size_t>(remaining.size(), IOV_MAX));
    const ssize_t size =
        TEMP_FAILURE_RETRY(pwritev2(file.get(), remaining.data(), count, offset, flags));
    QFS_TRY(check_system_call(size, "write", path));
    offset += size;
    remove_prefix(remaining, size);
  }
  return {};
}

Result<Buffer> read_fully(const FileDescriptor& file, std::string_view path, uint64_t offset,
                          Buffer buffer, size_t alignment) {
  size_t filled_size = 0;
  while (filled_size < buffer.size() && filled_size % alignment == 0) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(pread(file.get(), buffer.mutable_data() + filled_size,
                                 buffer.size() - filled_size, offset + filled_size));
    QFS_TRY(check_system_call(size, "read", path));
    if (size == 0) break;
    filled_size += size;
  }
  return buffer.slice(0, filled_size);
}

Result<std::string> read_small_file(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file = QFS_TRY(open_descriptor(path, O_RDONLY));
  const Buffer contents =
      QFS_TRY(read_fully(file, path.native(), 0, Buffer::allocate(max_size + 1)));
  if (contents.size() > max_size) {
    return make_error(ErrorCode::file_too_large, "the file is too large: path={} max_size={}",
                      path.native(), max_size);
  }
  return std::string(contents.view());
}

Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  unlink(temporary_path.c_str());  // An existing file would keep its mode.
  const FileDescriptor file =
      QFS_TRY(open_descriptor(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  QFS_TRY(write_fully(file, temporary_path.native(), 0, {Buffer::copy_from(contents)}, RWF_SYNC));
  return rename_durably(temporary_path, path);
}

}  // namespace quorumfs
