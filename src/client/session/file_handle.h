#pragma once

#include <memory>

#include "client/session/open_set.h"
#include "client/session/read_pattern.h"
#include "client/view/external_cache.h"
#include "protocol/queries.h"

namespace quorumfs::client {

// Bytes of a file, and the version that they belong to.
struct FileData {
  BufferChain bytes;
  FileVersion version;
};

// An open file. It stays usable after its last name is removed, and after the session has expired,
// unless it relied on a lock: then it fails with session_expired. Destroying it closes it, with no
// request. It must outlive the calls that use it, and may outlive its client.
class FileHandle {
 public:
  FileHandle(const FileHandle&) = delete;
  FileHandle& operator=(const FileHandle&) = delete;

  InodeId get_inode() const { return version_.attributes.inode; }
  Location get_location() const { return {.base = get_inode()}; }
  const Caller& get_caller() const { return caller_; }

  // The version when the open returned. The ExternalCache learns of each later one.
  const FileVersion& get_version() const { return version_; }
  const Attributes& get_attributes_at_open() const { return version_.attributes; }
  bool was_created() const { return was_created_; }

 private:
  friend class Client;
  friend class StagingClient;

  // `open_set` is null in a snapshot, and for an offline client.
  FileHandle(std::shared_ptr<OpenSet> open_set, Caller caller, const FileVersion& version)
      : caller_(std::move(caller)), version_(version) {
    if (open_set) reference_.emplace(std::move(open_set), get_inode());
  }

  const Caller caller_;
  FileVersion version_;
  std::optional<OpenSet::Reference> reference_;
  std::shared_ptr<void> reader_;  // Keeps the file in the ReaderTable.
  Txid view_txid_ = 0;
  uint32_t access_mask_ = 0;
  bool was_created_ = false;
  ReadPattern read_pattern_;
};

}  // namespace quorumfs::client
