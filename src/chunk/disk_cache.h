#pragma once

#include "base/semaphore.h"
#include "chunk/chunk_store.h"

namespace quorumfs::chunk {

// The chunks of a cache node, or the entries of a SliceCache. They are appended to local segments,
// each with an index file, and the oldest segment is evicted whole. A chunk that is read shortly
// before its eviction is appended again. It shrinks if its disk fills first. A crash loses about
// the last second of insertions.
//
// A segment is protected if at least half of it was read more than once. Eviction passes over such
// segments while they fill at most half of the cache, so that one scan does not empty it.
class DiskCache : public ChunkSource {
 public:
  DiskCache(Runtime& runtime, Disk& disk, uint64_t capacity);

  // Call it first.
  Task<Status> open_cache();

  // `encoded` has been verified against `chunk`. Does nothing if the disk is not keeping up.
  void insert_chunk(const ChunkReference& chunk, const Buffer& encoded) {
    insert_bytes(chunk.id, encoded.view());
  }

  // For entries other than whole chunks, whose reader must verify them.
  void insert_bytes(ChunkId id, std::string_view bytes);
  Task<Result<Buffer>> read_bytes(ChunkId id, uint32_t offset, uint32_t size);
  std::vector<ChunkId> list_ids(ChunkId begin, ChunkId end) const;
  void forget_chunk(ChunkId id) { locations_.erase(id); }

  // Makes the insertions so far durable. It also runs by itself.
  Task<> save_indexes();

  // Counts a read toward the protection of the chunk's segment, also one that memory has answered.
  void record_read(const ChunkRange& range);

  // For the next seconds, evicts strictly in order, so that new chunks can use the whole capacity.
  void suspend_protection();

  // Returns once insert_chunk will accept a chunk and no eviction is due, or fails with `timeout`.
  Task<Status> wait_for_space(Duration timeout);

  // Returns once `chunk` is no longer only buffered, or fails with `timeout`.
  Task<Status> wait_until_written(ChunkReference chunk, Duration timeout);

  std::optional<SegmentId> find_segment(ChunkId id) const;
  // No segment with this ID or a higher one has been evicted.
  SegmentId get_first_retained_segment() const;
  bool is_near_eviction(SegmentId id) const;

  Task<Result<Buffer>> read_chunk(ChunkReference chunk) override;
  Task<Result<ChunkSlice>> read_slice(ChunkRange range) override;

  struct ScrubTotals {
    uint64_t chunk_count = 0;
    uint64_t size = 0;
    uint64_t damaged_count = 0;
  };

  // Reads every chunk from the disk, and drops the damaged ones.
  Task<ScrubTotals> scrub_chunks();

  uint64_t get_size() const { return size_; }

  // By how much the capacity exceeds the space on the disk, or zero until the cache has filled
  // that.
  uint64_t get_missing_space() const;

 private:
  struct IndexEntry {
    ChunkId id;
    uint32_t stored_size = 0;
  };

  struct Segment {
    std::vector<IndexEntry> entries;  // In the order of the file.
    size_t saved_entry_count = 0;
    uint64_t file_size = 0;
    uint64_t charged_size = 0;
    uint64_t reused_size = 0;  // The charged size of its current copies of reused chunks.

    bool is_protected() const { return reused_size * 2 >= charged_size; }
  };

  struct Location {
    ChunkId local_id;
    uint32_t read_size = 0;  // The logical bytes that were read, until `is_reused` is set.
    bool is_reused = false;
  };

  Task<Status> wait_while(std::function<bool()> is_pending, Duration timeout);
  Task<> scrub_run(ChunkId local_id, std::span<const IndexEntry> entries, ScrubTotals& totals);
  Task<Status> load_segment(SegmentId id);
  ChunkId add_entry(SegmentId id, IndexEntry entry);
  Result<ChunkReference> locate_chunk(ChunkReference chunk) const;
  bool needs_eviction() const;
  uint64_t get_segment_size() const;
  Task<> measure_space();
  Task<> evict_segments();
  Task<> save_indexes_periodically();
  SegmentId select_victim() const;
  Task<> evict_segment();
  Task<> remove_files(SegmentId id);

  Runtime& runtime_;
  Disk& disk_;
  const uint64_t capacity_;
  uint64_t limit_;  // The capacity, or less if the disk has no space for it.
  ChunkStore store_;
  absl::btree_map<SegmentId, Segment> segments_;
  absl::btree_map<ChunkId, Location> locations_;
  SegmentId current_segment_{1};
  SegmentId last_evicted_segment_{};  // The highest.
  MonotonicTime protection_start_time_;
  uint64_t size_ = 0;
  std::optional<MonotonicTime> save_time_;  // Set while there are unsaved entries.
  Semaphore save_mutex_{1};
  Notifier chunk_inserted_;
  TaskScope tasks_;
};

}  // namespace quorumfs::chunk
