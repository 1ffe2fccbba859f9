// Replaces a chunk of which the extents use little with a copy of the used ranges. No inode record
// changes, so compaction is invisible to times, leases, directory totals and path diffs.
// Call the reads through btree::run_read. See journal/space-use.md.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/command.h"

namespace quorumfs::fs {

// What to copy.
struct CompactionPlan {
  ChunkReference source;
  std::vector<ChunkInterval> intervals;  // Ascending, disjoint and at least one.
};

struct CompactionPage {
  std::vector<CompactionPlan> plans;
  bool has_candidates = false;  // Includes those that are too recent for a plan.
  // The least growth for which the volume has no room. Those chunks do not count as candidates.
  std::optional<uint64_t> refused_growth;
  std::string resume_key;  // Empty at the end.
};

// A copy raises the usage by `growth` bytes, which is zero unless a snapshot keeps its source.
bool has_room_for_copy(const Volume& volume, uint64_t growth);

// Examines `max_count` candidates from `begin_key` on, and plans the compaction of those that have
// been candidates since `max_txid` or earlier.
Result<CompactionPage> plan_compactions(btree::RecordSource& source, std::string_view begin_key,
                                        Txid max_txid, size_t max_count);

// Fails with `retry` if the source is no candidate any more, an extent uses bytes that were not
// copied, or the copy is no longer acceptable. The caller rolls back after a failure.
Status compact_chunk(Transaction& transaction, const CompactChunk& command);

}  // namespace quorumfs::fs
