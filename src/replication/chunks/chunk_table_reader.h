#pragma once

#include <span>

#include "fs/schema/chunk_table.h"
#include "io/runtime.h"

namespace quorumfs::btree {
class Tree;
}

namespace quorumfs::replication {

// Reads the chunk table for background tasks. Each call yields to the event loop, and then reads
// the newest root.
class ChunkTableReader {
 public:
  using SegmentState = fs::SegmentState;

  struct ChangedSegments {
    std::vector<SegmentState> segments;
    std::optional<std::string> resume_key;  // nullopt at the end of the table.
  };

  ChunkTableReader(Runtime& runtime, btree::Tree& tree) : runtime_(runtime), tree_(tree) {}

  // Returns the txid of the tree, which never falls.
  Txid observe_txid();

  Task<Result<SegmentState>> find_segment(SegmentId id);

  // Returns the records of those of `ids` that the table lists.
  Task<Result<std::vector<fs::ChunkRecord>>> find_chunks(std::span<const ChunkId> ids);

  Task<Result<std::vector<fs::ChunkRecord>>> list_chunks(ChunkId first, size_t max_count);

  // Returns the chunks of a segment that were born after `base_txid` and up to `last_txid`.
  Task<Result<std::vector<fs::ChunkRecord>>> list_segment_chunks(SegmentId id, Txid base_txid,
                                                                 Txid last_txid);

  // Returns a bounded number of the segments from `begin_key` on that changed after `base_txid`.
  Task<Result<ChangedSegments>> diff_segments(Txid base_txid, std::string begin_key);

 private:
  template <typename Function>
  Task<std::invoke_result_t<Function&, btree::RecordSource&>> read_tree(Function function);

  Runtime& runtime_;
  btree::Tree& tree_;
};

}  // namespace quorumfs::replication
