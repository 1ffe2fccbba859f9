#pragma once

#include "replication/chunks/chunk_restorer.h"

namespace quorumfs::replication {

// Looks again at chunks that backfill has already examined: those whose read failed, those that no
// source had, the unproven ones of an earlier release, and in a scrub all of them.
class ChunkRepairer {
 public:
  ChunkRepairer(Runtime& runtime, ChunkTableReader& table, ChunkInventory& inventory,
                ChunkRestorer& restorer)
      : runtime_(runtime), table_(table), inventory_(inventory), restorer_(restorer) {}

  // Call it once the inventory is open.
  void start_repairs();

  // Verifies the chunk soon if the table lists it, and restores it if necessary.
  void request_repair(ChunkId id);

  // See ChunkReplica.
  Task<> scrub_chunks(ScrubProgress& progress);

 private:
  using Records = std::vector<fs::ChunkRecord>;

  Task<> run_repairs();
  Task<> retry_unavailable_chunks(bool includes_lost);
  Task<> repair_chunks(std::vector<ChunkId> ids);
  Task<> prove_legacy_segments();
  Task<> wait_until_examined(Txid txid);
  Task<Status> scrub_table(ScrubProgress& progress);
  Task<ChunkRestorer::Outcome> restore_with_retries(const Records& records);

  Runtime& runtime_;
  ChunkTableReader& table_;
  ChunkInventory& inventory_;
  ChunkRestorer& restorer_;
  absl::btree_set<ChunkId> suspect_ids_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
