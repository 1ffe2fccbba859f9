#include "cli/posix_file.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

namespace quorumfs::cli {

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
  return PosixFile(std::move(path), FileDescriptor(descriptor));
}

Result<Buffer> PosixFile::read_at(uint64_t offset, size_t size) const {
  return read_fully(descriptor_, path_, offset, Buffer::allocate(size));
}

Status PosixFile::write_at(uint64_t offset, Buffer data) const {
  return write_fully(descriptor_, path_, offset, {std::move(data)}, /*flags=*/0);
}

Status PosixFile::sync() const {
  return check_system_call(fsync(descriptor_.get()), "fsync", path_);
}

Status PosixFile::close() {
  return check_system_call(::close(descriptor_.release()), "close", path_);
}

}  // namespace quorumfs::cli
