#pragma once

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "consensus/log_entry.h"

namespace quorumfs::consensus {

// What the replicated log drives. Each entry is executed, reported as committed and applied, and
// each of these stages takes the entries in order. Execution and one apply_entry may run at the
// same time, but neither beside resync_state. No task is cancelled before the log is destroyed.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // All zero before the first entry.
  virtual const AppliedState& get_applied_state() const = 0;

  // If it is false, the next start_execution must wait for an apply_entry.
  virtual bool can_start_execution() const = 0;

  // Starts to compute the effect of an entry, after that of the earlier ones. The entry may never
  // commit, so only later executions may see its effect.
  virtual void start_execution(std::shared_ptr<const LogEntry> entry) = 0;

  // Waits until the next entry is executed, and returns its position. An error means that the local
  // state is damaged; the log then calls resync_state.
  virtual Task<Result<LogPosition>> wait_for_execution() = 0;

  // Forgets the entries that are started but not applied. The log calls it after a truncation and
  // before resync_state.
  virtual void discard_executed_entries() = 0;

  // Reports that an executed entry is committed, so its results hold.
  virtual void report_commit(const LogPosition& position) = 0;

  // Makes the effect of a committed entry visible. An error means that the local state is damaged
  // and unchanged; the log then calls resync_state.
  virtual Task<Status> apply_entry(const LogEntry& entry) = 0;

  // Announces an entry that will probably be executed soon; it may not be committed yet. Returns
  // false to be offered the same entry again later.
  virtual bool prefetch_entry(const LogEntry& /*entry*/) { return true; }

  // Replaces the state, durably, with a committed state from one of `sources` at or after
  // `minimum_txid` and the applied position. The log calls it again after an error.
  virtual Task<Status> resync_state(std::vector<NodeDescriptor> sources, Txid minimum_txid) = 0;

  // Returns once this master durably holds every live chunk that was born at or before `txid`.
  virtual Task<> wait_for_data(Txid txid) = 0;

  // Returns once no chunk that was born at or before `txid` depends on a copy that this master may
  // have lost: it holds the chunk, or a majority of the voters does without it, or no master does.
  virtual Task<> wait_for_acknowledged_data(Txid txid) = 0;
};

}  // namespace quorumfs::consensus
