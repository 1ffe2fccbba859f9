#include "consensus/peer_monitor.h"

namespace quorumfs::consensus {
namespace {

constexpr size_t kMaxPeerCount = 2 * kMaxMemberCount;
constexpr Duration kIdleProbeInterval = 250ms;
constexpr Duration kFastProbeInterval = 10ms;
constexpr Duration kFastProbeDuration = 25ms;
constexpr Duration kStallDuration = 5ms;
constexpr Duration kTimeoutCheckInterval = 5ms;
constexpr Duration kReconnectInterval = 3s;
constexpr Duration kContactLifetime = 10s;
// Keeps the write that saves a silent peer's disk version from delaying a takeover.
constexpr Duration kVersionSaveDelay = 250ms;
constexpr Duration kMaxClockSampleDelay = 500ms;

// Returns whether peers act on the difference between two reports, so that it must not wait.
bool is_urgent_change(const PeerReport& before, const PeerReport& after) {
  return before.sequencer != after.sequencer || before.disk_state != after.disk_state ||
         before.is_healthy != after.is_healthy || before.data_epoch != after.data_epoch ||
         (after.sequencer == NodeId{} && before.last != after.last);
}

}  // namespace

void PeerMonitor::add_contact(const NodeDescriptor& node) {
  if (node.id == NodeId{} || node.id == state_.self.id || state_.peers.contains(node.id)) return;
  if (state_.peers.size() < kMaxPeerCount) replace_peer(node);
}

void PeerMonitor::add_members() {
  for (const Member& member : state_.log.get_membership().members) {
    if (member.node.id == state_.self.id) continue;
    const Peer* peer = state_.find_peer(member.node.id);
    if (peer == nullptr || peer->node != member.node) replace_peer(member.node);
  }
}

void PeerMonitor::replace_peer(const NodeDescriptor& node) {
  state_.transport.close_connection(node.id);
  Peer& peer = state_.peers[node.id] = {
      .node = node,
      .disk_version = find_disk_version(state_.hard_state.peer_disk_versions, node.id),
      .reachable_time = state_.now,
      .connection_check_time = state_.now};
  peer.detector.record_message(state_.now);
}

void PeerMonitor::update_peers() {
  const uint64_t version = state_.log.get_membership_version();
  if (std::exchange(membership_version_, version) != version) add_members();
  for (auto iterator = state_.peers.begin(); iterator != state_.peers.end();) {
    Peer& peer = iterator->second;
    if (is_expired(peer)) {
      state_.transport.close_connection(peer.node.id);
      iterator = state_.peers.erase(iterator);
    } else {
      check_connection(peer);
      ++iterator;
    }
  }
}

bool PeerMonitor::is_expired(const Peer& peer) const {
  // Without a sequencer, the membership may be outdated and a contact the only way to learn that.
  return state_.now - peer.detector.get_last_message_time() >= kContactLifetime &&
         state_.get_responsive_sequencer() != NodeId{} &&
         is_voter(state_.log.get_membership(), state_.self.id) &&
         find_member(state_.log.get_membership(), peer.node.id) == nullptr;
}

void PeerMonitor::check_connection(Peer& peer) {
  peer.detector.check_timeouts(state_.now);
  if (peer.detector.is_reachable()) {
    peer.reachable_time = state_.now;
  } else {
    if (state_.now - peer.connection_check_time >= kVersionSaveDelay &&
        peer.disk_version > find_disk_version(state_.hard_state.peer_disk_versions, peer.node.id) &&
        find_member(state_.log.get_membership(), peer.node.id) != nullptr) {
      save_disk_versions();
    }
    if (state_.now - peer.connection_check_time < kReconnectInterval) return;
    // After a partition, a new connection recovers sooner than TCP's retransmission back-off.
    state_.transport.close_connection(peer.node.id);
  }
  peer.connection_check_time = state_.now;
}

void PeerMonitor::save_disk_versions() {
  if (state_.log.get_membership().members.empty()) return;
  state_.hard_state.peer_disk_versions = list_disk_versions();
}

std::vector<PeerDiskVersion> PeerMonitor::list_disk_versions() const {
  const Membership& membership = state_.log.get_membership();
  std::vector<PeerDiskVersion> versions;
  for (const auto& [id, peer] : state_.peers) {
    if (find_member(membership, id) != nullptr) versions.push_back({id, peer.disk_version});
  }
  return versions;
}

bool PeerMonitor::accept_process(Peer& peer, uint64_t run_id) {
  if (run_id == peer.run_id) return true;
  if (peer.detector.is_responsive()) {
    // After a restart, a probe shows that the earlier process has ended.
    fast_probe_end_time_ = state_.now + kFastProbeDuration;
    return false;
  }
  peer.run_id = run_id;
  peer.progress = {};
  return true;
}

void PeerMonitor::handle_heartbeat(Peer& peer, const Heartbeat& heartbeat) {
  peer.report = heartbeat.report;
  // Any other disk may be a temporary one, whose version says nothing about the real disk.
  if (peer.report.disk_state == DiskState::verified && peer.report.commit.txid > 0) {
    peer.disk_version = std::max(peer.disk_version, peer.report.disk_version);
  }
  // A master that restarts learns again what it had not saved yet.
  for (const auto& [id, version] : heartbeat.disk_versions) {
    if (Peer* other = state_.find_peer(id))
      other->disk_version = std::max(other->disk_version, version);
  }
  peer.log_size = heartbeat.log_size >= kMinLogSize ? heartbeat.log_size : 0;
  peer.lists_self_as_member = heartbeat.is_receiver_member;
  peer.finds_self_slow = heartbeat.is_receiver_slow;
  if (heartbeat.echo_time) {
    const MonotonicTime probe_time(*heartbeat.echo_time);
    peer.detector.record_reply(probe_time, state_.now);
    if (probe_time >= MonotonicTime() && probe_time <= state_.now) {
      peer.round_trips.push_back({state_.now, state_.now - probe_time});
    }
    const Duration now = state_.now.time_since_epoch();
    if (!peer.clock_offset || now - *heartbeat.echo_time <= kMaxClockSampleDelay) {
      peer.clock_offset = heartbeat.local_time.time_since_epoch() - now;
    }
  }
  if (heartbeat.is_stalled) fast_probe_end_time_ = state_.now + kFastProbeDuration;
  if (heartbeat.probe_time) send_heartbeat(peer, false, heartbeat.probe_time);
}

void PeerMonitor::send_heartbeats(std::optional<MonotonicTime> wait_time) {
  is_stalled_ = wait_time && state_.now - *wait_time >= kStallDuration;
  if (is_stalled_) fast_probe_end_time_ = state_.now + kFastProbeDuration;
  if (wait_time) state_.schedule_step((is_stalled_ ? state_.now : *wait_time) + kStallDuration);

  const PeerReport report = make_report();
  const bool has_changed = is_urgent_change(std::exchange(broadcast_report_, report), report);
  for (auto& [id, peer] : state_.peers) {
    const bool is_probe = state_.now >= get_next_probe_time(peer);
    if (is_probe || has_changed) send_heartbeat(peer, is_probe, std::nullopt);
    state_.schedule_step(get_next_probe_time(peer));
    if (peer.detector.is_reachable() && peer.detector.is_awaiting_reply()) {
      state_.schedule_step(state_.now + kTimeoutCheckInterval);
    }
  }
}

MonotonicTime PeerMonitor::get_next_probe_time(const Peer& peer) const {
  const FailureDetector& detector = peer.detector;
  if (!detector.is_responsive()) {
    // Backs off exponentially, and starts again with any message from the peer.
    const Duration silence = peer.probe_time - detector.get_last_message_time();
    if (silence < kIdleProbeInterval) {
      return peer.probe_time + std::max(silence, kFastProbeInterval);
    }
  } else if (state_.now < fast_probe_end_time_ && !detector.is_awaiting_reply()) {
    return peer.probe_time + kFastProbeInterval;
  }
  // Aligned, so that one wake-up probes all peers.
  return peer.probe_time - peer.probe_time.time_since_epoch() % kIdleProbeInterval +
         kIdleProbeInterval;
}

PeerReport PeerMonitor::make_report() const {
  return {.sequencer = state_.get_responsive_sequencer(),
          .disk_state = state_.get_disk_state(),
          .is_healthy = state_.is_healthy(),
          .last = state_.log.get_last(),
          .commit = state_.log.get_position(state_.log.get_commit_txid()),
          .applied_txid = state_.applied.txid,
          .data_epoch = state_.data_epoch,
          .disk_version = {state_.durable_hard_state.incarnation, state_.write_sequence}};
}

void PeerMonitor::send_heartbeat(Peer& peer, bool is_probe, std::optional<Duration> echo_time) {
  const Member* member = find_member(state_.log.get_membership(), peer.node.id);
  Heartbeat heartbeat{.sender = state_.self,
                      .report = make_report(),
                      .echo_time = echo_time,
                      .is_stalled = is_stalled_,
                      .is_receiver_member = member != nullptr,
                      .local_time = WallTime(state_.now.time_since_epoch() + state_.clock_offset),
                      .disk_versions = list_disk_versions(),
                      .receiver_incarnation = member == nullptr ? 0 : member->incarnation,
                      .receiver_claim_id = member == nullptr ? 0 : member->claim_id,
                      .log_size = state_.limits.backlog_size,
                      .is_receiver_slow = state_.slow_sequencer == peer.node.id};
  if (is_probe) {
    heartbeat.probe_time = state_.now.time_since_epoch();
    peer.probe_time = state_.now;
    peer.detector.record_probe(state_.now);
  }
  state_.send_message(peer, std::move(heartbeat));
}

}  // namespace quorumfs::consensus
