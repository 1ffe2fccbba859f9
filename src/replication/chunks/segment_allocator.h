#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "base/task_scope.h"
#include "fs/schema/chunk_table.h"
#include "fs/schema/command.h"
#include "io/runtime.h"

namespace quorumfs::replication {

// Names the chunks that one master takes from clients, and seals their segments.
//
// A few surviving chunks keep a segment's file. So once many segments are mostly freed, it reopens
// those instead of beginning new ones. It does that one segment ahead, and no write waits for it.
// See journal/segment-reuse.md.
class SegmentAllocator {
 public:
  using ProposeCommand = std::function<void(fs::CommandBody)>;

  // It is sealed once it is closed or idle, and has no store in progress.
  struct Segment {
    SegmentId id{};
    uint64_t generation = 0;
    uint64_t end_offset = 0;
    size_t active_store_count = 0;
    MonotonicTime last_use_time;
  };

  SegmentAllocator(Runtime& runtime, ProposeCommand propose_command);

  std::shared_ptr<Segment> assign_id(ChunkReference& chunk);

  // Call it for each change of a segment, in the order of the transactions.
  void record_segment_change(const fs::SegmentRecord& segment);

  // Considers the segment for reuse. The record may be outdated.
  void update_candidate(const fs::SegmentRecord& segment);

  // Call it after changes of segments were skipped.
  void close_segments();

 private:
  void open_segment();
  void request_spare_segment();
  Task<> seal_segments();

  Runtime& runtime_;
  const ProposeCommand propose_command_;
  std::shared_ptr<Segment> open_segment_;
  std::shared_ptr<Segment> spare_segment_;  // Reopened, and without a new chunk so far.
  std::optional<fs::ReopenSegment> request_;
  MonotonicTime request_time_;
  absl::btree_map<SegmentId, uint64_t> candidates_;          // With their sealed generations.
  std::vector<std::shared_ptr<Segment>> unsealed_segments_;  // Other than the spare one.
  Notifier segment_opened_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
