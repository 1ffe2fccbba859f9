#include "cli/posix_file.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/text.h"

namespace quorumfs::cli {

Status check_system_call(int64_t return_value, std::string_view call_name, std::string_view path) {
  if (return_value >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", call_name, escape_bytes(path)));
}

Result<std::vector<DirectoryEntry>> list_posix_directory(const std::string& path) {
  DIR* directory = opendir(path.c_str());
  QFS_TRY(check_system_call(directory == nullptr ? -1 : 0, "opendir", path));
  const absl::Cleanup close_directory = [&] { closedir(directory); };
  std::vector<DirectoryEntry> entries;
  for (errno = 0; const dirent* entry = readdir(directory); errno = 0) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    entries.push_back(
        {.name = std::string(name), .file_type = static_cast<uint32_t>(DTTOIF(entry->d_type))});
  }
  QFS_TRY(check_system_call(-errno, "readdir", path));
  return entries;
}

Result<PosixFile> PosixFile::open(std::string path, int flags, mode_t mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  QFS_TRY(check_system_call(descriptor, "open", path));
  return PosixFile(std::move(path), descriptor);
}

PosixFile::~PosixFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<Buffer> PosixFile::read_at(uint64_t offset, size_t size) const {
  Buffer buffer = Buffer::allocate(size);
  size_t filled_size = 0;
  while (filled_size < size) {
    const ssize_t read_size = pread(descriptor_, buffer.mutable_data() + filled_size,
                                    size - filled_size, static_cast<off_t>(offset + filled_size));
    QFS_TRY(check_system_call(read_size, "read", path_));
    if (read_size == 0) break;
    filled_size += read_size;
  }
  return buffer.slice(0, filled_size);
}

Status PosixFile::write_at(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t written_size =
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    QFS_TRY(check_system_call(written_size, "write", path_));
    bytes.remove_prefix(written_size);
    offset += written_size;
  }
  return {};
}

Result<uint64_t> PosixFile::seek_from(uint64_t offset, int whence) const {
  const off_t position = lseek(descriptor_, static_cast<off_t>(offset), whence);
  QFS_TRY(check_system_call(position, "lseek", path_));
  return position;
}

Status PosixFile::sync() const { return check_system_call(fsync(descriptor_), "fsync", path_); }

Status PosixFile::close() {
  return check_system_call(::close(std::exchange(descriptor_, -1)), "close", path_);
}

}  // namespace quorumfs::cli
