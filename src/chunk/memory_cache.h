#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>

#include "chunk/segment.h"

namespace quorumfs::chunk {

// The most recently used chunks. Chunks are immutable, so entries are never invalidated.
class MemoryCache {
 public:
  explicit MemoryCache(uint64_t capacity) : capacity_(capacity) {}

  // `encoded` has been verified against `chunk`.
  void insert_chunk(const ChunkReference& chunk, const Buffer& encoded);
  std::optional<Buffer> find_chunk(const ChunkReference& chunk);

  uint64_t get_size() const { return size_; }

 private:
  const uint64_t capacity_;
  uint64_t size_ = 0;
  std::list<EncodedChunk> entries_;  // The least recently used is first.
  // Not a hash table, whose growth would pause the event loop.
  absl::btree_map<ChunkId, std::list<EncodedChunk>::iterator> index_;
};

}  // namespace quorumfs::chunk
