#pragma once

#include "base/result.h"
#include "base/task.h"
#include "consensus/log_entry.h"

namespace quorumfs::consensus {

// What the replicated log drives. At most one apply_entry or resync_state runs at a time, and
// neither is cancelled before the log is destroyed.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // All zero before the first entry.
  virtual const AppliedState& get_applied_state() const = 0;

  // Applies the committed entry that follows the applied position. An error means that the local
  // state is damaged and unchanged; the log then calls resync_state.
  virtual Task<Status> apply_entry(const LogEntry& entry) = 0;

  // Announces an entry that will probably be applied soon; it may not be committed yet. Returns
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
