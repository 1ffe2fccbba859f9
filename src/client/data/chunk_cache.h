#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <tuple>

#include "base/semaphore.h"
#include "client/data/small_chunk_batcher.h"
#include "client/routing/routed_call.h"
#include "protocol/file_types.h"

namespace quorumfs::client {

// Fetches, verifies and caches ranges of chunks, and evicts the least recently used. Chunks are
// immutable, so nothing is ever invalidated. The entries of a chunk are disjoint, so concurrent and
// overlapping reads fetch each block once. See journal/host-data-cache.md.
class ChunkCache {
 public:
  struct Entry : AutoUnlinkHook {
    uint32_t get_end() const { return range.offset + range.size; }

    ChunkRange range;
    std::optional<Result<Buffer>> bytes;  // Unset until the fetch has finished.
    Notifier state_changed;               // It was fetched, consumed or removed.
    uint64_t consumed_size = 0;
  };
  using Entries = absl::InlinedVector<std::shared_ptr<Entry>, 2>;

  // The cache may always use `reserved_capacity`, which covers the fetches in flight too. It also
  // borrows the bytes that `get_spare_size` reports as unused by the rest of the client.
  ChunkCache(Router& router, chunk::SliceCache* disk_cache, uint64_t reserved_capacity,
             std::function<uint64_t()> get_spare_size);

  // Returns the consecutive entries that cover the valid `range`, and starts to fetch the missing
  // ones. Such a fetch extends toward the offset `fetch_end` of the chunk, if that is further.
  Entries request_range(const ChunkRange& range, uint32_t fetch_end = 0);

  // True if the valid `range` is cached or being fetched. It does not count as a use.
  bool has_range(const ChunkRange& range) const;

  // Verifies and keeps the blocks of `slice`, which came with a query. Ignores a damaged one.
  void add_slice(const ChunkRange& range, const ChunkSlice& slice);

  // Waits for `entry` and returns its part of `range`.
  static Task<Result<Buffer>> read_range(Entry& entry, const ChunkRange& range);

  // Records a read of `size` bytes of `entry`. Returns true once the reads add up to its size.
  static bool consume_bytes(Entry& entry, uint64_t size);

  // Does nothing if `entry` was already removed.
  void remove_entry(Entry& entry);

  // Evicts what exceeds the capacity. Call it when the spare size has fallen suddenly.
  void evict_entries();

  uint64_t get_reserved_capacity() const { return reserved_capacity_; }
  uint64_t get_capacity() const { return reserved_capacity_ + get_spare_size_(); }

  // Returns false if so much is in flight that read-ahead would delay the reads being waited for.
  bool may_prefetch() const { return pending_size_ < reserved_capacity_ / 3; }

  // Returns how many bytes a stream should request in advance. It shrinks when the source is slow,
  // so that the queue of a saturated node stays short.
  uint64_t get_read_ahead_limit() const { return read_ahead_limit_; }

 private:
  using Key = std::tuple<ChunkId, Checksum, uint32_t>;  // The last part is the range's end.

  // A part of a range that is within one entry, or between two. Then `entry` is null.
  struct Part {
    ChunkRange range;
    std::shared_ptr<Entry> entry;
  };

  // Returns the first part of the bytes of the chunk of `range` in [offset, end).
  Part find_part(const ChunkRange& range, uint32_t offset, uint32_t end) const;
  // Returns `range` without its seal if an entry has the checksum of its chunk.
  ChunkRange try_unseal_range(const ChunkRange& range) const;
  std::shared_ptr<Entry> add_entry(const ChunkRange& range);
  Task<> fill_entry(std::shared_ptr<Entry> entry);
  Task<Result<Buffer>> fetch_range(ChunkRange range);
  Task<Result<Buffer>> fetch_sealed_range(ChunkRange range, Route route);
  Task<> wait_until_movable(std::shared_ptr<Entry> entry);
  void free_pool_slots();
  Task<> move_out_of_pool(std::shared_ptr<Entry> entry);
  Task<> return_borrowed_memory();
  void update_read_ahead_limit(uint64_t queued_size, Duration latency);

  Router& router_;
  chunk::SliceCache* const disk_cache_;  // Null if there is none.
  const uint64_t reserved_capacity_;
  const std::function<uint64_t()> get_spare_size_;
  uint64_t size_ = 0;
  uint64_t pending_size_ = 0;
  uint64_t read_ahead_limit_ = 0;
  bool is_borrowing_ = false;
  absl::btree_map<Key, std::shared_ptr<Entry>> entries_;
  AutoUnlinkList<Entry> eviction_order_;
  std::vector<std::weak_ptr<Entry>> movable_entries_;  // In the HugePagePool. The oldest is first.
  size_t moving_count_ = 0;
  Semaphore fetch_memory_;
  SmallChunkBatcher small_chunks_{router_, disk_cache_};
  TaskScope tasks_;
};

}  // namespace quorumfs::client
