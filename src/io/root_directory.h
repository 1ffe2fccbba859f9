#pragma once

#include <sys/types.h>

#include <filesystem>

#include "io/disk.h"
#include "io/file_descriptor.h"

namespace quorumfs {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

struct OpenedFile {
  FileDescriptor descriptor;
  FileIdentity identity;
  std::filesystem::path path;  // For messages.
  bool is_direct = false;
};

// A locked directory, below which every name is resolved from one descriptor. A process therefore
// never mixes the files of two directories, whatever is mounted or renamed meanwhile. All calls
// block and are thread-safe, and those that Disk has too follow its contract.
class RootDirectory {
 public:
  using Path = std::filesystem::path;

  // Creates `path` if it is missing. Fails with `busy` if it is already locked.
  static Result<RootDirectory> open_and_lock(const Path& path);

  Result<OpenedFile> open_file(const Path& path, OpenOptions options) const;
  Status remove_file(const Path& path) const;
  Status rename_file(const Path& source, const Path& destination) const;
  Result<std::vector<std::string>> list_directory(const Path& path) const;
  Result<DiskSpace> get_space() const;

  // Both fail only if the name now refers to another file or to none.
  Status check_own_name() const;
  Status check_name(const Path& path, FileIdentity expected) const;

 private:
  RootDirectory(Path path, FileDescriptor descriptor, FileIdentity identity)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), identity_(identity) {}

  Result<FileDescriptor> open_below(const Path& path, int flags) const;
  Status create_parents(const Path& path) const;
  Status sync_parents(const Path& path) const;
  Status check_call(int64_t result, std::string_view name, const Path& path) const;

  Path path_;
  FileDescriptor descriptor_;
  FileIdentity identity_;
};

}  // namespace quorumfs
