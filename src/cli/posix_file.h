// Blocking access to local or mounted files, for `cp` and `bench`.
#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "io/blocking_io.h"
#include "protocol/queries.h"

namespace quorumfs::cli {

// Returns the name and type of each entry, without "." and "..".
Result<std::vector<DirectoryEntry>> list_posix_directory(const std::string& path);

class PosixFile {
 public:
  static Result<PosixFile> open(std::string path, int flags, mode_t mode = 0);

  // Returns fewer than `size` bytes only at the end of the file.
  Result<Buffer> read_at(uint64_t offset, size_t size) const;
  Status write_at(uint64_t offset, Buffer data) const;
  Status sync() const;

  // Reports the write errors that some filesystems defer until here.
  Status close();

 private:
  PosixFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  std::string path_;
  FileDescriptor descriptor_;
};

}  // namespace quorumfs::cli
