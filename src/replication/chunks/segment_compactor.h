#pragma once

#include "base/task_scope.h"
#include "chunk/segment_files.h"
#include "replication/chunks/chunk_table_reader.h"

namespace quorumfs::replication {

// Releases the disk blocks that the freed chunks of a packed segment share with live ones, which
// no hole can. It rewrites only the local file, so the chunks keep their IDs, and snapshots and
// caches are not affected. See journal/space-use.md.
class SegmentCompactor {
 public:
  // Returns once nothing needs the chunks that the table has stopped listing before the call.
  using WaitUntilReleasable = std::function<Task<>()>;

  SegmentCompactor(Runtime& runtime, ChunkTableReader& table, chunk::SegmentFiles& files,
                   WaitUntilReleasable wait_until_releasable)
      : runtime_(runtime),
        table_(table),
        files_(files),
        wait_until_releasable_(std::move(wait_until_releasable)) {}

  // Call it after the holes of a sealed, packed segment were punched.
  void add_candidate(SegmentId id);

  // Never returns.
  Task<> run_rounds();

 private:
  Task<> run_round(absl::btree_set<SegmentId> ids);
  Task<Result<std::optional<chunk::SegmentMap>>> plan_compaction(SegmentId id);
  void record_failure(SegmentId id, const Error& error);

  Runtime& runtime_;
  ChunkTableReader& table_;
  chunk::SegmentFiles& files_;
  const WaitUntilReleasable wait_until_releasable_;
  absl::btree_set<SegmentId> candidates_;
  Notifier candidate_added_;
};

}  // namespace quorumfs::replication
