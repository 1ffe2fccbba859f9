#pragma once

#include "chunk/chunk_store.h"
#include "replication/chunks/chunk_service.h"
#include "replication/chunks/chunk_table_reader.h"
#include "replication/chunks/segment_compactor.h"

namespace quorumfs::replication {

// Releases the disk space that the chunk table does not list: freed chunks, and chunks that were
// stored but never referenced.
//
// Events only say where to look. A range is garbage if the table has no chunk there and none can be
// born there: its segment is sealed, or it lies below the end of an embedded segment. It is
// released once a checkpoint covers the tree that showed this. A persistent watermark holds a txid
// up to which all changes of the table have been dealt with.
class ChunkReclaimer {
 public:
  using ProposeSeal = std::function<void(SegmentId)>;

  struct ByteRange {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  struct Garbage {
    SegmentId segment{};
    bool is_whole_segment = false;
    bool may_compact = false;
    std::vector<ByteRange> ranges;
  };

  ChunkReclaimer(ChunkEnvironment environment, ChunkTableReader& table, chunk::ChunkStore& store,
                 ProposeSeal propose_seal);

  // Loads the watermark. Call it first, while the tree is at its checkpoint.
  Task<> start_reclaiming();

  // Like those of ChunkStore, for chunks that may be garbage by the time they are written.
  // Their segments are examined again, even after a crash.
  Task<Status> write_chunks(std::vector<chunk::EncodedChunk> chunks);
  Task<Status> write_new_chunk(const ChunkReference& chunk, chunk::ArrivingChunk& data);

  void record_write(SegmentId id);
  void record_free(ChunkId id);
  void record_sealed_segment(SegmentId id);
  void report_checkpoint(Txid txid);
  void retain_chunks(Txid txid);

  // Examines the local segments that changed after the watermark.
  void request_scan();
  // Examines all local segments, and delays no other release.
  void request_full_scan();

  Task<Result<Garbage>> find_all_garbage(SegmentId id) { co_return co_await find_garbage(id, {}); }

  // Waits for no checkpoint.
  Task<Status> release_segment_garbage(const Garbage& garbage);

  // Returns the number of freed chunks whose space may not be released yet.
  size_t get_backlog_count() const { return dirty_offset_count_ + round_offset_count_; }

 private:
  // The offsets of freed chunks. If it is empty, garbage may be anywhere in the segment.
  using DirtyOffsets = absl::btree_set<uint64_t>;
  using DirtySegments = absl::btree_map<SegmentId, DirtyOffsets>;
  using SegmentIds = absl::InlinedVector<SegmentId, 1>;

  struct SavedState {
    Txid watermark_txid = 0;
    std::vector<SegmentId> unswept_segments;
  };

  struct UnsweptSegment {
    size_t active_write_count = 0;
    bool is_saved = false;
    bool is_scheduled = false;  // It was marked dirty after its last write.
  };

  Task<Status> track_write(SegmentIds ids, Task<Status> write);
  Task<> save_state();
  void schedule_sweep(SegmentId id);
  void mark_segment_dirty(SegmentId id);
  Task<> watch_written_segments();
  Task<> check_written_segment(SegmentId id, Duration idle_duration);
  Task<> run_rounds();
  Task<> run_full_scans();
  Task<> retry_round(DirtySegments dirty_segments, std::optional<Txid> scan_base_txid);
  Task<Status> run_round(DirtySegments& dirty_segments, std::optional<Txid> scan_base_txid);
  Task<Status> scan_segments(Txid base_txid, DirtySegments& dirty_segments);
  Task<Result<Garbage>> find_garbage(SegmentId id, const DirtyOffsets& offsets);
  Task<> wait_until_releasable();
  Task<Status> release_garbage(std::vector<Garbage> garbage);

  Runtime& runtime_;
  Disk& disk_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  const ProposeSeal propose_seal_;
  SegmentCompactor compactor_;

  // The segments that were not seen sealed after their last local write, with the time of that
  // write.
  absl::btree_map<SegmentId, MonotonicTime> written_segments_;
  Notifier segment_written_;

  DirtySegments dirty_segments_;
  size_t dirty_offset_count_ = 0;
  size_t round_offset_count_ = 0;
  std::optional<Txid> scan_base_txid_;
  bool needs_full_scan_ = false;
  Notifier work_added_;

  // The segments that write_chunks changed and that no round has swept since.
  absl::btree_map<SegmentId, UnsweptSegment> unswept_segments_;
  Txid watermark_txid_ = 0;
  Semaphore save_mutex_{1};

  Txid checkpoint_txid_ = 0;
  Txid retained_txid_ = UINT64_MAX;
  Notifier release_allowed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
