// Keeps enough of a full copy's disk free that deleting always frees space.
//
// Space returns only after a checkpoint, and a checkpoint needs space for the pages that changed.
// Under a snapshot every changed page is a copy, so deleting everything can double the live tree.
// The reserve covers that, and this class bounds what one checkpoint has to write. See
// journal/disk-reserve.md.
#pragma once

#include "node/checkpointer.h"

namespace quorumfs::node {

// Each is a number of available bytes, with the levels from the highest to the lowest.
struct ReserveLevels {
  uint64_t write_level = 0;     // Below it the volume is full.
  uint64_t snapshot_level = 0;  // Below it the tree may neither grow nor get another snapshot.
  uint64_t tree_level = 0;      // What is below it belongs to the tree's pages alone.
  uint64_t margin = 0;          // The distance between two levels.
};

// `tree_bytes` includes the pages of the snapshots, and `live_bytes` does not.
ReserveLevels compute_reserve_levels(uint64_t disk_bytes, uint64_t tree_bytes, uint64_t live_bytes);

class DiskReserve {
 public:
  DiskReserve(Runtime& runtime, Disk& disk, btree::Tree& tree,
              const replication::ChunkReplica& chunks, Checkpointer& checkpointer,
              std::function<void()> on_measurement);

  // These are measured every second, and sooner if the tree grows by a part of the space that is
  // left. The available bytes exclude the pages and chunks that are still to be written.
  const std::optional<DiskSpace>& get_space() const { return space_; }
  const ReserveLevels& get_levels() const { return levels_; }
  // What chunks must leave free. Once the volume uses its reserve, a node that lacks some may
  // fill its disk as far as its peers have.
  chunk::ReservedSizes get_chunk_levels() const;
  auto wait_for_measurement() { return space_measured_.wait(); }

  // Call it before each transaction. If it returns false, await wait_for_checkpoint_start first.
  bool admit_transaction();
  Task<> wait_for_checkpoint_start();

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  bool has_excess_pages() const { return tree_.get_new_page_bytes() >= new_page_limit_; }
  uint64_t get_embedded_level() const;
  Task<Status> measure_space();
  Task<> measure_periodically();
  Task<> count_live_pages();

  Runtime& runtime_;
  Disk& disk_;
  btree::Tree& tree_;
  const replication::ChunkReplica& chunks_;
  Checkpointer& checkpointer_;
  const std::function<void()> on_measurement_;
  std::optional<DiskSpace> space_;
  ReserveLevels levels_;
  std::optional<uint64_t> live_tree_bytes_;  // The last that the tree has known.
  bool is_full_ = false;    // Something else than embedded chunks has filled the disk.
  bool is_in_use_ = false;  // As the volume states it.
  uint64_t new_page_limit_ = UINT64_MAX;
  uint64_t tree_size_limit_ = UINT64_MAX;  // Reaching it starts the next measurement.
  Notifier tree_grew_;
  Notifier space_measured_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
