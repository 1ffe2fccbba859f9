// Compares two files of one cluster without reading their data. Chunks are immutable, so equal
// references mean equal bytes.
#pragma once

#include <deque>
#include <map>

#include "base/task_scope.h"
#include "cli/copy/file_tree.h"
#include "client/client.h"

namespace quorumfs::cli {

struct StoredFile {
  InodeId inode{};
  Txid view_txid = 0;
};

// What turns a range of a base into that of a target.
struct ExtentDifference {
  std::vector<FileExtent> extents;  // The parts of the target's that the base lacks at that offset.
  std::vector<ByteRange> holes;     // The target has none of the base's data here.
  uint64_t end_offset = 0;          // The comparison continues here.
};

// Compares a prefix of `range`, which is empty only past the end of `target`. A `base` with the
// inode zero has no data.
Task<Result<ExtentDifference>> compare_extents(client::Client& client, const Caller& caller,
                                               StoredFile target, StoredFile base, ByteRange range);

// Compares whole files. Concurrent comparisons share their queries.
class ExtentComparer {
 public:
  ExtentComparer(client::Client& client, Caller caller)
      : client_(client), caller_(std::move(caller)) {}

  // For two files of `size` bytes. Files with equal bytes in different chunks count as different.
  Task<Result<bool>> have_equal_extents(StoredFile first, StoredFile second, uint64_t size);

 private:
  struct DigestRequest {
    StoredFile file;
    Future<std::optional<Digest>> digest;
  };

  Future<std::optional<Digest>> request_digest(StoredFile file);
  Task<> send_requests(Txid view_txid);

  client::Client& client_;
  const Caller caller_;
  std::map<Txid, std::deque<DigestRequest>> requests_;  // By view, until they are answered.
  TaskScope tasks_;
};

}  // namespace quorumfs::cli
