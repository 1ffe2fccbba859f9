#pragma once

#include <functional>

#include "base/task_scope.h"
#include "consensus/replica.h"
#include "consensus/state_machine.h"
#include "io/runtime.h"

namespace quorumfs::consensus {

// Takes the entries of a replica's log through the stages of its state machine. Execution starts
// when an entry arrives, so it overlaps the disk writes and messages that commit the entry.
class EntryPipeline {
 public:
  struct Callbacks {
    std::function<void()> request_step;
    std::function<void()> request_resync;
  };

  EntryPipeline(Runtime& runtime, Replica& replica, StateMachine& state_machine,
                Callbacks callbacks);

  // Call it after each step of the replica.
  void run_step();

  // Notified when the applied membership may have changed.
  Notifier& get_epoch_notifier() { return epoch_changed_; }

 private:
  // False if the started entries must be discarded.
  bool is_execution_valid() const {
    return !is_restarting_ && !state_.needs_resync() && state_.log.contains(started_);
  }
  bool can_apply_entry() const {
    return is_execution_valid() && state_.applied.txid < reported_txid_;
  }

  void start_executions();
  void report_commits();
  void prefetch_entries();
  Task<> follow_executions();
  Task<> run_apply();
  Task<> apply_entries();
  Task<> restart_execution();
  Task<> resync_state();

  Runtime& runtime_;
  Replica& replica_;
  const ReplicaState& state_ = replica_.get_state();
  StateMachine& state_machine_;
  const Callbacks callbacks_;
  LogPosition started_ = state_.applied;
  Txid executed_txid_ = started_.txid;
  Txid reported_txid_ = started_.txid;  // See StateMachine::report_commit.
  Txid prefetched_txid_ = 0;
  bool is_restarting_ = false;
  Notifier apply_needed_;
  Notifier epoch_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::consensus
