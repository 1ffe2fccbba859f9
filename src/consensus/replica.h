// The protocol core of one master: a deterministic state machine that does no I/O and never waits.
//
// Its driver must:
// 1. call set_time, then report an event (a message, a request, a finished write or apply);
// 2. call run_step after each batch of events, and no later than get_state().next_step_time;
// 3. write the hard state and then the entries durably, one write at a time;
// 4. resync if get_state().needs_resync(), and otherwise apply the committed entries in order.
#pragma once

#include "consensus/availability.h"
#include "consensus/cluster_clock.h"
#include "consensus/command_queue.h"
#include "consensus/election.h"
#include "consensus/entry_replicator.h"
#include "consensus/log_options.h"
#include "consensus/peer_monitor.h"
#include "consensus/read_barrier.h"
#include "consensus/recovered_log.h"
#include "consensus/recovery.h"
#include "consensus/slowness_detector.h"

namespace quorumfs::consensus {

class Replica {
 public:
  Replica(const LogOptions& options, RecoveredLog recovered, const AppliedState& applied,
          Transport& transport, ProcessIdentity& identity, Random random, MonotonicTime now);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  void set_time(MonotonicTime now);

  // See Runtime::get_utilization and Runtime::measure_cpu_share.
  void set_load(double utilization, double cpu_share);

  // Acts on the events since the last step.
  void run_step(WallTime local_time);

  // Ignores the message unless its sender is the master that `certificate` identifies. Requires
  // that ProcessIdentity::check_sender has accepted it.
  void handle_envelope(const PeerIdentity& certificate, Envelope envelope);

  // See ReplicatedLog::propose.
  Status propose(ProposedCommand command);
  Status trust_disk() { return recovery_.trust_disk(); }

  bool has_unwritten_hard_state() const { return state_.hard_state != state_.durable_hard_state; }
  bool has_unwritten_entries() const;
  HardState prepare_hard_state();
  EntryBatch get_unwritten_batch() const;
  void report_hard_state_written(const HardState& hard_state, uint64_t write_sequence);
  void report_batch_written(const LogPosition& last, uint64_t write_sequence);

  void report_applied(const AppliedState& applied);
  void report_damage() { state_.is_state_damaged = true; }
  void report_resync(const AppliedState& applied);
  void report_secured_data(Txid txid) { state_.secured_txid = std::max(state_.secured_txid, txid); }
  void report_data_epoch(uint64_t epoch) { state_.data_epoch = epoch; }

  // Returns the reachable masters that have applied `minimum_txid`, best first.
  std::vector<NodeDescriptor> find_resync_sources(Txid minimum_txid) const;

  const ReplicaState& get_state() const { return state_; }
  const AvailabilityTracker& get_availability_tracker() const { return availability_; }
  const ClusterClock& get_clock() const { return clock_; }
  ReadBarrier& get_read_barrier() { return read_barrier_; }
  MembershipManager& get_membership_manager() { return membership_manager_; }
  uint64_t get_loss_count() const { return command_queue_.get_loss_count(); }
  LogStatus get_status() const;

 private:
  void handle_any_term_message(Peer& peer, Message& message);
  void handle_current_term_message(Peer& peer, Message& message);
  void update_identity();
  void check_invariants();
  void finish_write(uint64_t write_sequence);
  std::optional<MonotonicTime> update_wait_time();

  ReplicaState state_;
  PeerMonitor peer_monitor_{state_};
  SlownessDetector slowness_detector_{state_};
  Election election_{state_};
  EntryReplicator entry_replicator_{state_};
  CommandQueue command_queue_{state_};
  ReadBarrier read_barrier_{state_};
  MembershipManager membership_manager_{state_};
  AvailabilityTracker availability_{state_};
  ClusterClock clock_{state_};
  Recovery recovery_;
  uint64_t membership_version_ = 0;  // That `identity` holds.
  Term checked_term_ = 0;            // This and the next are from the last check_invariants.
  Txid checked_commit_txid_ = 0;
  Txid awaited_txid_ = 0;  // The first uncommitted entry, if there is one.
  MonotonicTime commit_wait_time_;
};

}  // namespace quorumfs::consensus
