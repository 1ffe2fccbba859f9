#pragma once

#include <memory>

#include "protocol/queries.h"

namespace quorumfs::client {

class Session;
struct FileLease;

// The recent reads of one descriptor, from which read-ahead is sized.
struct ReadPattern {
  uint64_t next_offset = 0;
  uint64_t sequential_size = 0;  // Bytes requested since the last seek.
  uint64_t prefetch_end = 0;     // Read-ahead has been started up to this offset.
  uint64_t file_size = 0;        // In the last answer.

  // The answer to a lagging client's last read-ahead query, which began at `offset`.
  struct Extents {
    FileContents contents;
    uint64_t offset = 0;
    Txid txid = 0;
    MonotonicTime expiry_time;
  };
  std::unique_ptr<Extents> extents;
};

// An open file. It stays usable after its last name is removed, and fails with session_expired once
// the client was fenced. Destroying it closes it, with no request. It must outlive the calls that
// use it.
class FileHandle {
 public:
  FileHandle(const FileHandle&) = delete;
  FileHandle& operator=(const FileHandle&) = delete;
  ~FileHandle();

  InodeId get_inode() const { return attributes_.inode; }
  Location get_location() const { return {.base = attributes_.inode}; }
  const Attributes& get_attributes_at_open() const { return attributes_; }
  uint64_t get_size_at_last_read() const { return read_pattern_.file_size; }
  bool was_created() const { return create_txid_ != 0; }
  Txid get_create_txid() const { return create_txid_; }

 private:
  friend class Client;

  FileHandle(std::shared_ptr<Session> session, Caller caller, const Attributes& attributes);

  const std::shared_ptr<Session> session_;  // Null in a snapshot.
  const Caller caller_;
  Attributes attributes_;
  std::shared_ptr<FileLease> lease_;
  Txid view_txid_ = 0;
  Txid create_txid_ = 0;  // Zero unless this open created the file.
  // False in a snapshot, and for a lagging reader without locks, which must work without a quorum.
  bool requires_session_ = true;
  ReadPattern read_pattern_;
};

}  // namespace quorumfs::client
