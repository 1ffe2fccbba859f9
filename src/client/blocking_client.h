// The client library for ordinary programs.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorumfs::client {

struct FileStatus {
  uint64_t inode = 0;
  uint32_t mode = 0;  // File type and permission bits, as in st_mode.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  std::chrono::sys_time<std::chrono::nanoseconds> modify_time;
};

// One session with a cluster, under the user and groups of the process. Every call blocks, and any
// number of threads may call at once. Paths start at the root of the volume, as do the absolute
// targets of symbolic links, and may pass through .snapshots/NAME. Links are followed as in the
// system calls: the last component only for reading, listing and writing, or by get_status before
// a trailing slash. A change is durable when its call returns. A change that fails with
// ErrorCode::timeout or session_expired may or may not have happened.
class BlockingClient {
 public:
  // `config_path` names a client.toml.
  static Result<std::unique_ptr<BlockingClient>> connect(const std::string& config_path);

  ~BlockingClient();

  Result<FileStatus> get_status(std::string_view path);

  // Returns the sorted names, without "." and "..".
  Result<std::vector<std::string>> list_directory(std::string_view path);

  Result<std::string> read_file(std::string_view path);

  // Creates the file or replaces its contents, atomically for up to 1 MiB.
  Status write_file(std::string_view path, std::string_view contents, uint32_t mode = 0644);

  Status create_directory(std::string_view path, uint32_t mode = 0755);

  // Atomically replaces `destination` if it exists.
  Status rename_path(std::string_view source, std::string_view destination);

  // Removes a file or an empty directory.
  Status remove_path(std::string_view path);

 private:
  struct State;

  BlockingClient();

  std::unique_ptr<State> state_;
};

}  // namespace quorumfs::client
