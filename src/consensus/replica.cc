#include "consensus/replica.h"

#include "consensus/commit.h"

namespace quorumfs::consensus {
namespace {

// A step that is later than this shows that the process was not running.
constexpr Duration kMinLocalPause = 5ms;
constexpr Duration kMaxStepInterval = 1s;

template <typename... Handlers>
struct Overloads : Handlers... {
  using Handlers::operator()...;
};

Membership make_first_membership(std::vector<NodeDescriptor> seeds) {
  std::ranges::sort(seeds, {}, &NodeDescriptor::id);
  Membership membership{.epoch = 1};
  for (NodeDescriptor& node : seeds) membership.members.push_back({.node = std::move(node)});
  return membership;
}

}  // namespace

Replica::Replica(const LogOptions& options, RecoveredLog recovered, const AppliedState& applied,
                 Transport& transport, ProcessIdentity& identity, Random random, MonotonicTime now)
    : state_{.self = options.self,
             .seeds = options.seeds,
             .limits = LogLimits(recovered.log_size),
             .initial_commands = options.initial_commands,
             .transport = transport,
             .identity = identity,
             .random = random,
             .now = now,
             .hard_state = recovered.hard_state,
             .write_sequence = recovered.disk_version.write_sequence,
             .log = std::move(recovered.log),
             .applied = applied.position},
      recovery_(state_, membership_manager_, recovered.disk_version) {
  if (recovered.is_bootstrapped && applied.position.txid == 0) {
    report_resync({.membership = make_first_membership(options.seeds)});
  } else {
    report_resync(applied);
  }
  if (options.is_state_damaged) report_damage();
  state_.observe_term(state_.log.get_last().term);
  state_.has_voted = true;
  for (const NodeDescriptor& node : options.seeds) peer_monitor_.add_contact(node);
  // A disk that was formatted for a new volume must yield to any existing one.
  if (state_.hard_state.disk_state == DiskState::stale) {
    identity.set_adoption_threshold(state_.peers.size() / 2 + 1);
  }
  update_identity();
}

void Replica::set_time(MonotonicTime now) {
  const Duration delay = now - std::max(state_.now, state_.next_step_time);
  if (delay >= kMinLocalPause) {
    for (auto& [id, peer] : state_.peers) peer.detector.record_local_pause(delay);
  }
  state_.now = now;
}

void Replica::set_load(double utilization, double cpu_share) {
  slowness_detector_.record_load(utilization, cpu_share);
  if (!state_.is_sequencer()) return;
  state_.sequencer_utilization_percent = static_cast<uint8_t>(100 * utilization);
}

void Replica::run_step(WallTime local_time) {
  state_.next_step_time = state_.now + kMaxStepInterval;
  peer_monitor_.update_peers();
  clock_.run_step(local_time);
  count_acknowledgements(state_);
  recovery_.run_step();
  update_identity();
  slowness_detector_.run_step();
  election_.run_step();
  if (availability_.update_availability()) command_queue_.report_loss();
  if (availability_.can_read()) {
    state_.has_served = true;
    state_.identity.confirm_volume();
  }
  membership_manager_.run_step();
  update_identity();
  command_queue_.run_step();
  entry_replicator_.send_entries();
  send_acknowledgements(state_);
  if (availability_.can_read()) {
    read_barrier_.run_step();
  } else {
    read_barrier_.restart_rounds();
  }
  peer_monitor_.send_heartbeats(update_wait_time());
  state_.log.evict_entries(state_.get_evictable_txid(), state_.limits.retained_size);
  if (!has_unwritten_hard_state() && !has_unwritten_entries()) {
    state_.write_wait_time.reset();
  } else if (!state_.write_wait_time) {
    state_.write_wait_time = state_.now;
  }
  if (state_.can_apply_entry() && !state_.apply_wait_time) state_.apply_wait_time = state_.now;
  check_invariants();
}

void Replica::check_invariants() {
  const MemoryLog& log = state_.log;
  const Term term = state_.get_term();
  const Txid commit_txid = log.get_commit_txid();
  const LogPosition& last = log.get_last();
  QFS_ASSERT(term >= std::max({checked_term_, state_.durable_hard_state.term, last.term}),
             "term={} previous_term={} durable_term={} entry_term={}", term, checked_term_,
             state_.durable_hard_state.term, last.term);
  QFS_ASSERT(
      commit_txid >= std::max({checked_commit_txid_, log.get_base().txid, state_.applied.txid}),
      "commit_txid={} previous_commit_txid={} base_txid={} applied_txid={}", commit_txid,
      checked_commit_txid_, log.get_base().txid, state_.applied.txid);
  QFS_ASSERT(last.txid >= std::max(commit_txid, log.get_durable_txid()),
             "last_txid={} commit_txid={} durable_txid={}", last.txid, commit_txid,
             log.get_durable_txid());
  const bool is_stale = state_.hard_state.disk_state == DiskState::stale;
  QFS_ASSERT(!is_stale || !(state_.is_sequencer() || availability_.can_read()),
             "a stale master is active: term={} sequencer={}", term, state_.sequencer);
  QFS_ASSERT(is_stale || !state_.is_superseded, "incarnation={}", state_.hard_state.incarnation);
  QFS_ASSERT(!state_.is_sequencer() || state_.is_term_durable(), "term={}", term);
  checked_term_ = term;
  checked_commit_txid_ = commit_txid;
}

// Returns since when this master has waited for other masters without progress.
std::optional<MonotonicTime> Replica::update_wait_time() {
  const Txid commit_txid = state_.log.get_commit_txid();
  const bool is_waiting = commit_txid < state_.log.get_last().txid ||
                          availability_.get_availability() == Availability::electing;
  const Txid awaited_txid = is_waiting ? commit_txid + 1 : 0;
  if (std::exchange(awaited_txid_, awaited_txid) != awaited_txid) commit_wait_time_ = state_.now;
  if (!availability_.can_read()) return std::nullopt;

  constexpr MonotonicTime kNever = MonotonicTime::max();
  const MonotonicTime wait_time = std::min({is_waiting ? commit_wait_time_ : kNever,
                                            command_queue_.get_wait_time().value_or(kNever),
                                            read_barrier_.get_wait_time().value_or(kNever)});
  return wait_time == kNever ? std::nullopt : std::optional(wait_time);
}

void Replica::handle_envelope(const PeerIdentity& certificate, Envelope envelope) {
  auto* heartbeat = std::get_if<Heartbeat>(&envelope.message);
  if (heartbeat != nullptr && heartbeat->sender.name == certificate.name) {
    peer_monitor_.add_contact(heartbeat->sender);
  }
  Peer* peer = state_.find_peer(envelope.sender);
  if (peer == nullptr || peer->node.name != certificate.name) return;
  if (!peer_monitor_.accept_process(*peer, envelope.run_id)) {
    return state_.identity.record_refusal(
        certificate,
        make_error(ErrorCode::superseded,
                   "that process is a clone or a replacement of a master that still runs, so stop "
                   "one of the two"),
        state_.now);
  }
  recovery_.check_volume();
  peer->detector.record_message(state_.now);
  // Until an empty master has adopted a volume, the sender may belong to another one.
  if (state_.identity.get_volume() == kNoVolume &&
      state_.hard_state.disk_state == DiskState::stale && heartbeat != nullptr) {
    heartbeat->disk_versions.clear();
    heartbeat->receiver_incarnation = 0;
  }
  state_.observe_term(envelope.term);
  handle_any_term_message(*peer, envelope.message);
  if (envelope.term == state_.get_term()) handle_current_term_message(*peer, envelope.message);
  update_identity();
}

// Must follow each change of the membership or the hard state, before the next message is sent or
// received.
void Replica::update_identity() {
  const Membership& membership = state_.log.get_membership();
  if (const Member* member = find_member(membership, state_.self.id)) {
    recovery_.check_incarnation(member->incarnation, member->claim_id);
  }
  if (state_.identity.get_stamp().incarnation != state_.hard_state.incarnation) {
    command_queue_.report_loss();  // The sequencer may have refused the earlier stamp.
  }
  state_.identity.set_own_incarnation(state_.hard_state.incarnation);

  const uint64_t version = state_.log.get_membership_version();
  if (std::exchange(membership_version_, version) == version || membership.members.empty()) return;
  ProcessIdentity::Incarnations incarnations;
  for (const Member& member : membership.members) {
    incarnations.emplace(member.node.name, member.incarnation);
  }
  state_.identity.set_member_incarnations(std::move(incarnations));
}

void Replica::handle_any_term_message(Peer& peer, Message& message) {
  const Overloads handlers{
      [&](Heartbeat& heartbeat) {
        recovery_.check_disk_version(peer,
                                     find_disk_version(heartbeat.disk_versions, state_.self.id));
        recovery_.check_sole_voter(peer, heartbeat.report.commit);
        recovery_.check_incarnation(heartbeat.receiver_incarnation, heartbeat.receiver_claim_id);
        update_identity();
        peer_monitor_.handle_heartbeat(peer, heartbeat);
        // A peer may need this master's state at that position before anything more can commit.
        const LogPosition& commit = heartbeat.report.commit;
        if (state_.log.contains(commit)) state_.log.advance_commit(commit.txid);
      },
      [&](BarrierRequest& request) { read_barrier_.handle_request(peer, request); },
      [&](BarrierResponse& response) { read_barrier_.handle_response(peer.node.id, response); },
      [&](ChangeResponse& response) { membership_manager_.handle_response(response); },
      [](auto&) {}};
  std::visit(handlers, message);
}

void Replica::handle_current_term_message(Peer& peer, Message& message) {
  const Overloads handlers{
      [&](Heartbeat&) { election_.handle_report(peer); },
      [&](VoteRequest& request) { election_.handle_vote_request(peer, request); },
      [&](Vote& vote) { election_.handle_vote(peer, vote); },
      [&](Proposal& proposal) { command_queue_.handle_proposal(peer, std::move(proposal)); },
      [&](ProposalRejection&) { command_queue_.handle_rejection(); },
      [&](Append& append) {
        entry_replicator_.handle_append(peer, append);
        command_queue_.confirm_forwarding(append.command_number);
      },
      [&](AppendRejection& rejection) { entry_replicator_.handle_rejection(peer, rejection); },
      [&](Acknowledgement& received) { handle_acknowledgement(state_, peer, received); },
      [&](FetchRequest& request) { entry_replicator_.handle_fetch_request(peer, request); },
      [&](FetchResponse& response) { entry_replicator_.handle_fetch_response(peer, response); },
      [&](ChangeRequest& request) { membership_manager_.handle_request(peer, request); },
      [](auto&) {}};
  std::visit(handlers, message);
}

Status Replica::propose(ProposedCommand command) {
  if (availability_.get_availability() != Availability::serving) {
    return availability_.make_refusal();
  }
  return command_queue_.add_own_command(std::move(command));
}

// Entries after a gap stay in memory. Writing them would discard the earlier entries on disk, and
// acknowledging them would count a copy that cannot be applied if the other masters are lost. The
// latter also holds while the state is damaged.
bool Replica::has_unwritten_entries() const {
  return !state_.needs_resync() && !state_.log.is_durable(state_.log.get_last().txid);
}

HardState Replica::prepare_hard_state() {
  peer_monitor_.save_disk_versions();
  return state_.hard_state;
}

EntryBatch Replica::get_unwritten_batch() const {
  return state_.log.read_batch(state_.log.get_durable_txid(), state_.limits.batch_size);
}

void Replica::report_hard_state_written(const HardState& hard_state, uint64_t write_sequence) {
  state_.durable_hard_state = hard_state;
  finish_write(write_sequence);
}

void Replica::report_batch_written(const LogPosition& last, uint64_t write_sequence) {
  state_.log.mark_durable(last);
  finish_write(write_sequence);
}

void Replica::finish_write(uint64_t write_sequence) {
  QFS_ASSERT(write_sequence > state_.write_sequence, "write_sequence={} previous_sequence={}",
             write_sequence, state_.write_sequence);
  state_.write_sequence = write_sequence;
  state_.record_finished_write();
}

void Replica::report_applied(const AppliedState& applied) {
  QFS_ASSERT(!is_before(applied.position, state_.applied), "txid={} previous_txid={}",
             applied.position.txid, state_.applied.txid);
  state_.applied = applied.position;
  state_.apply_wait_time.reset();
  recovery_.observe_applied_state(applied);
}

void Replica::report_resync(const AppliedState& applied) {
  if (std::exchange(state_.is_state_damaged, false) && applied.position != state_.applied) {
    // Only apply stores the chunks in an entry, so those of the skipped ones must be fetched.
    state_.acknowledged_txid = std::max(
        state_.acknowledged_txid, std::min(state_.log.get_durable_txid(), applied.position.txid));
  }
  clock_.record_state_time(applied.time);
  state_.observe_term(applied.position.term);
  report_applied(applied);
  if (!state_.has_log_gap()) state_.log.install_state(applied);
  update_identity();
}

std::vector<NodeDescriptor> Replica::find_resync_sources(Txid minimum_txid) const {
  std::vector<NodeDescriptor> sources;
  for (const auto& [id, peer] : state_.peers) {
    if (peer.detector.is_reachable() && peer.report.applied_txid >= minimum_txid) {
      sources.push_back(peer.node);
    }
  }
  std::ranges::sort(sources, {}, [this](const NodeDescriptor& node) {
    const bool is_healthy = state_.find_peer(node.id)->report.is_healthy;
    return std::tuple(!is_healthy, node.id == state_.sequencer, node.id);
  });
  return sources;
}

LogStatus Replica::get_status() const {
  LogStatus status = availability_.make_status();
  status.takeover_count = election_.get_takeover_count();
  status.clock_error = clock_.get_local_error();
  return status;
}

}  // namespace quorumfs::consensus
