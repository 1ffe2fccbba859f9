#pragma once

#include <memory>

#include "consensus/log_entry.h"
#include "fs/operations/applied_entry.h"
#include "fs/schema/command.h"
#include "fs/schema/path_cache.h"
#include "fs/schema/source_opener.h"
#include "io/runtime.h"

namespace quorumfs::fs {

// Computes the effect of log entries. The outcome depends only on the entry and on the records of
// the tree, so it is equal on every master. At most one call may run at a time, and the records
// must not change meanwhile. On a master, "the tree" includes the ExecutionQueue.
class Applier {
 public:
  // Awaited between the slices of a long entry.
  using Yield = std::function<Task<>()>;

  Applier(Yield yield, SourceOpener open_source);
  Applier(Runtime& runtime, SourceOpener open_source);
  Applier(Runtime& runtime, btree::Tree& tree) : Applier(runtime, make_source_opener(tree)) {}
  ~Applier();

  // Returns the state that the last applied entry stored; all zero in an empty tree. Call it again
  // after a resync, because it also drops the decoded records that this object caches.
  Task<Result<consensus::AppliedState>> load_applied_state();

  // Call it if the tree will not take the changes that apply_entry has returned.
  void discard_caches();

  // Follows load_applied_state and apply_entry.
  const Volume& get_volume() const { return volume_; }

  // Runs `entry`, whose txid follows the tree's, without changing the tree: the caller then applies
  // the returned changes to it. An error means that the tree cannot be read, or `version_mismatch`
  // that the volume or the entry needs a newer build.
  Task<Result<AppliedEntry>> apply_entry(const consensus::LogEntry& entry);

  // For queries of the same tree.
  PathCache& get_path_cache() { return path_cache_; }

 private:
  struct Caches;

  Yield yield_;
  SourceOpener open_source_;
  std::unique_ptr<Caches> caches_;
  PathCache path_cache_;
  Volume volume_;
};

}  // namespace quorumfs::fs
