#pragma once

#include "replication/chunks/chunk_restorer.h"

namespace quorumfs::replication {

// Looks again at chunks that backfill has already examined: those whose read failed, those that no
// source had, the unproven ones of an earlier release, and in a scrub all of them.
class ChunkRepairer {
 public:
  // Returns whether the disk lacks the space for the chunks that are waiting to be written.
  using IsDiskFull = std::function<Task<bool>()>;

  ChunkRepairer(Runtime& runtime, ChunkTableReader& table, ChunkInventory& inventory,
                ChunkRestorer& restorer, IsDiskFull is_disk_full)
      : runtime_(runtime),
        table_(table),
        inventory_(inventory),
        restorer_(restorer),
        is_disk_full_(std::move(is_disk_full)) {}

  // Call it once the inventory is open.
  void start_repairs();

  // Verifies the chunk soon if the table lists it, and restores it if necessary.
  void request_repair(ChunkId id);

  // See ChunkReplica.
  Task<> scrub_chunks(ScrubProgress& progress);

 private:
  using Records = std::vector<fs::ChunkRecord>;

  struct PageRepair {
    ChunkId first;
    Records records;
    std::optional<ChunkRestorer::Outcome> outcome;
    Notifier finished;
  };

  Task<> run_repairs();
  Task<> retry_unavailable_chunks(bool includes_lost);
  Task<> repair_chunks(std::vector<ChunkId> ids);
  Task<> prove_legacy_segments();
  Task<> wait_until_examined(Txid txid);
  Task<> wait_until_disk_full();
  Task<bool> wait_unless_disk_full(Task<> wait);
  Task<Status> scrub_table(ScrubProgress& progress);
  Task<Status> verify_table(ChunkId first, Txid txid, ScrubProgress& progress);
  Task<> repair_page(std::shared_ptr<PageRepair> page);
  Task<ChunkRestorer::Outcome> restore_with_retries(const Records& records);

  Runtime& runtime_;
  ChunkTableReader& table_;
  ChunkInventory& inventory_;
  ChunkRestorer& restorer_;
  const IsDiskFull is_disk_full_;
  absl::btree_set<ChunkId> suspect_ids_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
