#include "chunk/memory_cache.h"

namespace quorumfs::chunk {
namespace {

constexpr uint64_t kEntryOverhead = 160;

// A smaller chunk is copied, because it may be a slice that keeps a large receive buffer alive.
constexpr size_t kMinSharedSize = 128 * kKiB;

}  // namespace

void MemoryCache::insert_chunk(const ChunkReference& chunk, const Buffer& encoded) {
  const auto [position, is_new] = index_.try_emplace(chunk.id);
  if (!is_new) return;
  position->second = entries_.insert(
      entries_.end(),
      {chunk, encoded.size() < kMinSharedSize ? Buffer::copy_from(encoded.view()) : encoded});
  size_ += encoded.size() + kEntryOverhead;
  while (size_ > capacity_) {
    size_ -= entries_.front().encoded.size() + kEntryOverhead;
    index_.erase(entries_.front().chunk.id);
    entries_.pop_front();
  }
}

std::optional<Buffer> MemoryCache::find_chunk(const ChunkReference& chunk) {
  const auto position = index_.find(chunk.id);
  if (position == index_.end() || position->second->chunk != chunk) return std::nullopt;
  entries_.splice(entries_.end(), entries_, position->second);
  return position->second->encoded;
}

}  // namespace quorumfs::chunk
