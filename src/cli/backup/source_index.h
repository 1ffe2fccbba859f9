#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "cli/backup/backup_stream.h"

namespace quorumfs::cli {

// Maps ranges of the sender's chunks to files in which the receiver has those bytes.
class SourceIndex {
 public:
  using SourcePointer = std::shared_ptr<const backup::CloneSource>;

  struct Match {
    uint32_t size = 0;
    const backup::CloneSource* source = nullptr;  // Null if the receiver lacks the bytes.
    uint64_t source_offset = 0;
  };

  // Describes the longest prefix of `range` that has one source, or none.
  Match find_prefix(const ChunkRange& range) const;

  bool contains_range(ChunkRange range) const;

  // Records that `source` has `extent`. Returns false if all its bytes already have a source.
  bool add_extent(ChunkExtent extent, const SourcePointer& source);

 private:
  struct Entry {
    uint32_t begin = 0;  // In the chunk.
    uint64_t source_offset = 0;
    SourcePointer source;
  };

  absl::btree_map<std::pair<ChunkId, uint32_t>, Entry> entries_;  // Disjoint, and keyed by the end.
};

inline void remove_prefix(ChunkRange& range, uint32_t size) {
  range.offset += size;
  range.size -= size;
}

}  // namespace quorumfs::cli
