#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "consensus/failure_detector.h"
#include "consensus/log_limits.h"
#include "consensus/memory_log.h"
#include "consensus/quorum.h"
#include "consensus/transport.h"
#include "io/process_identity.h"

namespace quorumfs::consensus {

// The replication between this master and one peer in the current term.
struct PeerProgress {
  Acknowledgement received;
  Acknowledgement sent;
  Txid proposed_txid = 0;  // The peer counts the acknowledgements up to this entry.

  // Used by the sequencer only.
  std::optional<Txid> sent_txid;  // Unset until the first Append.
  bool skips_entries = false;     // The next Append starts after a gap in the peer's log.
  uint64_t stream_id = 0;
  uint64_t command_number = 0;  // Of the peer's last command in an entry.
  MonotonicTime append_time;
};

struct RoundTrip {
  MonotonicTime end_time;
  Duration duration{};
};

struct Peer {
  NodeDescriptor node;
  uint64_t run_id = 0;  // Of the one process whose messages are accepted.
  FailureDetector detector;
  PeerReport report;
  PeerProgress progress;
  uint64_t log_size = 0;             // Zero if it is unknown.
  bool lists_self_as_member = true;  // Whether the peer's membership includes this master.
  DiskVersion disk_version;          // The highest that any master has seen it report as verified.
  std::optional<Duration> clock_offset;  // Its wall clock minus the local monotonic clock.
  std::vector<RoundTrip> round_trips;    // Of the recent probes.
  bool finds_self_slow = false;          // See Heartbeat::is_receiver_slow.
  MonotonicTime probe_time;
  MonotonicTime reachable_time;         // When it was last reachable, or added.
  MonotonicTime connection_check_time;  // When it was last reachable, or its connection replaced.
};

// The state that the parts of the protocol core share.
struct ReplicaState {
  Term get_term() const { return hard_state.term; }
  bool is_term_durable() const { return durable_hard_state.term == hard_state.term; }
  bool is_sequencer() const { return sequencer == self.id; }

  // The state with which this master votes, acknowledges and answers. An intact log says nothing
  // about the chunks, so it is `unverified` until those that it may have acknowledged are secured.
  // Each start checks them again, so that part is not persisted.
  DiskState get_disk_state() const;
  bool has_unsecured_data() const {
    return secured_txid < std::min(log.get_commit_txid(), acknowledged_txid);
  }

  bool has_committed_in_term() const {
    return log.get_position(log.get_commit_txid()).term == get_term();
  }

  // Enters `term` if it is newer, with no sequencer and no vote.
  void observe_term(Term term);

  // Returns the sequencer if it is this master or a responsive peer, and otherwise zero.
  NodeId get_responsive_sequencer() const;

  // Both return nullptr for an unknown `id` and for this master.
  Peer* find_peer(NodeId id);
  const Peer* find_peer(NodeId id) const;

  // Returns whether this master and the peers that satisfy `predicate` form a quorum.
  bool has_quorum_with(absl::FunctionRef<bool(const Peer&)> predicate) const {
    return has_quorum_with(log.get_membership(), true, predicate);
  }
  bool has_quorum_with(const Membership& membership, bool includes_self,
                       absl::FunctionRef<bool(const Peer&)> predicate) const;
  bool can_reach_quorum(const Membership& membership) const;

  // True if the disks of all voters may be copies from before the cluster grew. The quorum rule
  // cannot exclude that, so a majority of the configured masters must answer first.
  bool may_have_outdated_membership() const;

  // True if the entries between the applied state and the log's base are missing.
  bool has_log_gap() const { return applied.txid < log.get_base().txid; }
  bool needs_resync() const { return is_state_damaged || has_log_gap(); }
  bool can_apply_entry() const { return !needs_resync() && applied.txid < log.get_commit_txid(); }

  // Returns the size of the entries that cannot be evicted from memory.
  uint64_t get_backlog_size() const { return log.get_size_after(get_evictable_txid()); }
  bool is_backlog_high() const { return get_backlog_size() >= limits.backlog_size / 4 * 3; }
  bool is_backlog_full() const { return get_backlog_size() >= limits.backlog_size; }
  Txid get_evictable_txid() const;

  // Returns the LogLimits::uncommitted_size of the smallest log of any master.
  uint64_t get_max_uncommitted_size() const;

  // Unlike disk_latency, this shows a write that has stalled.
  Duration get_current_disk_latency() const {
    return std::max(get_recent_disk_latency(), now - write_wait_time.value_or(now));
  }
  // Returns disk_latency, or zero once the log has been idle for so long that it is outdated.
  Duration get_recent_disk_latency() const;
  void record_finished_write();

  // An unhealthy master is the sequencer only if no healthy one can be.
  bool is_healthy() const;

  void send_message(Peer& peer, Message message);

  // Appends an entry of the current term. Requires is_sequencer().
  void create_entry(std::optional<Membership> membership, std::vector<Buffer> commands);

  // Makes the next step run no later than `time`.
  void schedule_step(MonotonicTime time) { next_step_time = std::min(next_step_time, time); }

  const NodeDescriptor self;
  const std::vector<NodeDescriptor> seeds;  // See LogOptions.
  const LogLimits limits;
  const std::vector<Buffer> initial_commands;  // See LogOptions.
  Transport& transport;
  ProcessIdentity& identity;
  Random random;
  const uint64_t run_id = random();  // Differs with each start of the process.

  MonotonicTime now;
  Duration clock_offset{};  // The local wall clock minus `now`.
  WallTime wall_time;       // See ClusterClock.
  MonotonicTime next_step_time = now;

  HardState hard_state;
  HardState durable_hard_state = hard_state;
  uint64_t write_sequence = 0;
  std::optional<MonotonicTime> write_wait_time;  // Since when a write has been due.
  MonotonicTime last_write_time;
  std::optional<MonotonicTime> apply_wait_time;  // Since when the next entry has been committed.
  Duration disk_latency{};                       // Smoothed over the completed writes.

  // See SlownessDetector.
  NodeId slow_sequencer{};
  MonotonicTime slowness_end_time;  // This master is unhealthy until then.
  uint64_t created_entry_size = 0;  // In all of this process's terms.

  bool has_served = false;
  bool is_superseded = false;  // See Recovery::check_incarnation.

  MemoryLog log;
  LogPosition applied;
  bool is_state_damaged = false;
  // This master holds every chunk from before the membership with this epoch.
  uint64_t data_epoch = 0;
  // Earlier runs of this master may have acknowledged the chunks born up to `acknowledged_txid`.
  // StateMachine::wait_for_acknowledged_data has returned for `secured_txid`.
  Txid acknowledged_txid = std::max(log.get_last().txid, applied.txid);
  Txid secured_txid = 0;

  // Of the current term.
  NodeId sequencer{};
  bool has_voted = true;
  Txid matched_txid = 0;                    // The log equals the sequencer's up to here.
  std::deque<EntrySubscriber> subscribers;  // Not acknowledged yet. Ordered by txid.
  uint8_t sequencer_utilization_percent = 0;

  // The other members, and any other master that is configured or sends heartbeats.
  std::map<NodeId, Peer> peers;
};

}  // namespace quorumfs::consensus
