#pragma once

#include <absl/container/btree_map.h>

#include "base/semaphore.h"
#include "client/routing/router.h"
#include "protocol/file_types.h"

namespace quorumfs::client {

// Fetches, verifies and caches ranges of chunks, and evicts the least recently used. Chunks are
// immutable, so nothing is ever invalidated. Concurrent reads of one range share a fetch.
class ChunkCache {
 public:
  struct Entry : AutoUnlinkHook {
    ChunkRange range;
    std::optional<Result<Buffer>> bytes;  // Unset until the fetch has finished.
    Notifier fetch_finished;
    uint64_t consumed_size = 0;
  };

  // `capacity` covers the fetches in flight too.
  ChunkCache(Router& router, uint64_t capacity);

  // Returns an entry that covers the valid `range`, and starts to fetch it if there is none. If
  // `reads_to_end`, such a fetch extends to the end of the chunk.
  std::shared_ptr<Entry> request_range(const ChunkRange& range, bool reads_to_end);

  // True if the valid `range` is cached or being fetched. It does not count as a use.
  bool has_range(const ChunkRange& range) const { return find_entry(range) != nullptr; }

  // Verifies and keeps the blocks of `slice`, which came with a query. Ignores a damaged one.
  void add_slice(const ChunkRange& range, const ChunkSlice& slice);

  // Waits for `entry` and returns the bytes of `range`.
  static Task<Result<Buffer>> read_range(Entry& entry, const ChunkRange& range);

  // Records that `size` bytes of `entry` will not be read again, and drops it after the last one.
  void consume_bytes(Entry& entry, uint64_t size);

  uint64_t get_capacity() const { return capacity_; }

  // Returns false if so much is in flight that read-ahead would delay the reads being waited for.
  bool may_prefetch() const { return pending_size_ < capacity_ / 3; }

  // Returns how many bytes a stream should request in advance. It shrinks when the source is slow,
  // so that the queue of a saturated node stays short.
  uint64_t get_read_ahead_limit() const { return read_ahead_limit_; }

 private:
  using Key = std::pair<ChunkId, uint32_t>;  // The second part is the range's offset.

  std::shared_ptr<Entry> find_entry(const ChunkRange& range) const;
  std::shared_ptr<Entry> add_entry(const ChunkRange& range);
  Task<> fill_entry(std::shared_ptr<Entry> entry);
  Task<Result<Buffer>> fetch_range(ChunkRange range);
  void update_read_ahead_limit(uint64_t queued_size, Duration latency);
  void remove_entry(Entry& entry);

  Router& router_;
  const uint64_t capacity_;
  uint64_t size_ = 0;
  uint64_t pending_size_ = 0;
  uint64_t read_ahead_limit_ = 0;
  absl::btree_map<Key, std::shared_ptr<Entry>> entries_;
  AutoUnlinkList<Entry> eviction_order_;
  Semaphore fetch_memory_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
