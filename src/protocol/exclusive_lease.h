// An exclusive lease on a directory lets its holder predict the result of each change at or below
// it. Only an operation::Batch of that session may make one. Any other mutation, of any session,
// recalls the lease first. See journal/writeback-metadata.md.
//
// A session may also hold another lease on the directory. So every record, recall and release names
// this one by an exclusive ID, which no inode has.
#pragma once

#include "protocol/file_types.h"

namespace quorumfs {

constexpr uint32_t kExclusiveLeaseWireVersion = 4;
constexpr uint32_t kExclusiveLeaseSemanticsVersion = 4;

constexpr uint64_t kExclusiveIdBit = uint64_t{1} << 62;

constexpr bool is_exclusive_id(InodeId id) { return to_underlying(id) / kExclusiveIdBit == 1; }

constexpr InodeId to_exclusive_id(InodeId directory) {
  return InodeId{to_underlying(directory) | kExclusiveIdBit};
}

constexpr InodeId to_subtree_root(InodeId exclusive_id) {
  return InodeId{to_underlying(exclusive_id) & ~kExclusiveIdBit};
}

// The inode numbers from `begin` up to `end`.
struct InodeRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// What the holder of exclusive leases needs to predict its next changes.
struct SubtreeState {
  WallTime time;  // Of the cluster.
  // What the volume and each quota of the subtrees can still take.
  uint64_t available_bytes = 0;
  uint64_t available_file_count = 0;
  InodeRange reserved_inodes;  // For BatchStep::new_inode, if the operation has reserved any.
};

// A record of docs/formats/records.md.
struct RawRecord {
  std::string key;
  std::string value;
};

// The entries of `directory` whose name hashes lie in [begin_hash, end_hash).
struct HashRange {
  InodeId directory{};
  uint64_t begin_hash = 0;
  uint64_t end_hash = 0;
};

struct SubtreeRecords {
  InodeId root{};
  std::vector<HashRange> ranges;
  // The entries in `ranges`, and the attributes and ACLs of those directories and of the inodes
  // that the entries name. It omits a file with several links, and a subdirectory that has a quota
  // or an exclusive lease.
  std::vector<RawRecord> records;
};

namespace query {

// Returns the entries of `directory` from `begin_hash` on, and then those of its subdirectories,
// up to a limit. Fails with not_found unless the session of QueryRequest::claim holds the nearest
// exclusive lease at or above `directory`, with no quota in between.
struct ReadSubtree {
  static constexpr uint32_t kMinWireVersion = kExclusiveLeaseWireVersion;
  using Answer = SubtreeRecords;
  InodeId directory{};
  uint64_t begin_hash = 0;
};

}  // namespace query
}  // namespace quorumfs
