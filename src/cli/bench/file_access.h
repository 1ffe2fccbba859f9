#pragma once

#include "base/task.h"
#include "cli/bench/file_content.h"
#include "protocol/queries.h"

namespace quorumfs::cli::bench {

constexpr uint32_t kFilePermissions = 0644;
constexpr uint32_t kDirectoryPermissions = 0755;

// No mode truncates, so writing the same contents again never disturbs a reader.
enum class OpenMode : uint8_t { read, write, create, create_or_write };

class OpenFile {
 public:
  virtual ~OpenFile() = default;
  virtual Task<Result<BufferChain>> read_at(uint64_t offset, uint64_t size) = 0;
  virtual Task<Status> write_at(uint64_t offset, Buffer data) = 0;
  // A write of the client library is durable when it returns.
  virtual Task<Status> sync_data() { co_return {}; }

  Task<Status> write_content(FileContent content);
};

// One client of the filesystem: a session of the client library, or a mount point. Workloads use
// only this interface, so they are the same for both.
class FileAccess {
 public:
  virtual ~FileAccess() = default;

  // Waits in the way that suits the thread on which this client's tasks run.
  virtual Task<> sleep_for(Duration duration) = 0;

  // Sets at least the mode and the size.
  virtual Task<Result<Attributes>> get_attributes(const Location& file) = 0;
  virtual Task<Result<std::vector<DirectoryEntry>>> list_directory(const Location& directory) = 0;

  // Returns an equivalent location that is as cheap to resolve as possible.
  virtual Task<Result<Location>> create_directory(const Location& directory) = 0;
  virtual Task<Status> remove_directory(const Location& directory) = 0;
  virtual Task<Status> unlink_file(const Location& file) = 0;
  virtual Task<Status> rename_file(const Location& source, const Location& destination) = 0;
  virtual Task<Status> set_permissions(const Location& file, uint32_t permissions) = 0;
  virtual Task<Result<std::unique_ptr<OpenFile>>> open_file(const Location& file,
                                                            OpenMode mode) = 0;

  // Both transfer a whole file. By default they open it.
  virtual Task<Status> write_file(const Location& file, OpenMode mode, FileContent content);
  virtual Task<Status> verify_file(const Location& file, FileContent content);
};

}  // namespace quorumfs::cli::bench
