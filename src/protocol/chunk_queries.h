// The queries that show how files share chunks.
#pragma once

#include <optional>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs {

constexpr uint32_t kChunkQueryWireVersion = 4;

constexpr size_t kMaxCountedChunkCount = 1024;
constexpr size_t kMaxDigestedFileCount = 256;
constexpr size_t kMaxSelectedSegmentCount = 16'384;

// Bytes of a file that are stored in a chunk.
struct ChunkExtent {
  uint64_t file_offset = 0;
  ChunkRange range;
};

struct SegmentUser {
  InodeId inode{};
  Location link;  // The parent and name of one of its links.
  std::vector<ChunkExtent> extents;
};

struct SegmentUserPage {
  std::vector<SegmentUser> files;  // In the order of their inodes.
  std::string next_cursor;         // Empty at the end.
};

namespace query {

// Returns a digest of the size and the extents of each of `files`. Equal digests imply equal bytes.
// A file has none if it may not be read, or has many extents.
struct DigestExtents {
  static constexpr uint32_t kMinWireVersion = kChunkQueryWireVersion;
  using Answer = std::vector<std::optional<Digest>>;
  std::vector<InodeId> files;  // At most kMaxDigestedFileCount.
};

// This query and the next need uid 0 and an admin credential, and must select the newest tree, a
// snapshot or a pin.
//
// Returns the number of extents that refer to each of `chunks`, those of deleted files included.
struct CountChunkReferences {
  static constexpr uint32_t kMinWireVersion = kChunkQueryWireVersion;
  using Answer = std::vector<uint64_t>;
  std::vector<ChunkId> chunks;  // At most kMaxCountedChunkCount.
};

// Returns one page of the extents in `segments`, of the files in [begin_inode, end_inode) that have
// a link. It scans all records of those inodes, so a page may be empty.
struct ListSegmentUsers {
  static constexpr uint32_t kMinWireVersion = kChunkQueryWireVersion;
  using Answer = SegmentUserPage;
  std::vector<SegmentId> segments;  // Sorted, and at most kMaxSelectedSegmentCount. Empty for all.
  InodeId begin_inode{};
  InodeId end_inode{};
  std::string cursor;
};

}  // namespace query
}  // namespace quorumfs
