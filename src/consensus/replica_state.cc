#include "consensus/replica_state.h"

namespace quorumfs::consensus {
namespace {

constexpr Duration kSlowWriteDuration = 500ms;
constexpr Duration kSlowApplyDuration = 1s;
constexpr Duration kDiskLatencyLifetime = 10s;
constexpr int64_t kDiskLatencySampleCount = 8;

}  // namespace

DiskState ReplicaState::get_disk_state() const {
  return std::max(hard_state.disk_state,
                  has_unsecured_data() ? DiskState::unverified : DiskState::verified);
}

void ReplicaState::observe_term(Term term) {
  if (term <= hard_state.term) return;
  hard_state.term = term;
  sequencer = {};
  has_voted = false;
  matched_txid = 0;
  subscribers.clear();
  for (auto& [id, peer] : peers) peer.progress = {};
}

NodeId ReplicaState::get_responsive_sequencer() const {
  const Peer* peer = find_peer(sequencer);
  return is_sequencer() || (peer != nullptr && peer->detector.is_responsive()) ? sequencer
                                                                               : NodeId{};
}

Peer* ReplicaState::find_peer(NodeId id) {
  return const_cast<Peer*>(std::as_const(*this).find_peer(id));
}

const Peer* ReplicaState::find_peer(NodeId id) const {
  const auto peer = peers.find(id);
  return peer == peers.end() ? nullptr : &peer->second;
}

bool ReplicaState::has_quorum_with(const Membership& membership, bool includes_self,
                                   absl::FunctionRef<bool(const Peer&)> predicate) const {
  return has_quorum(membership, [&](NodeId id) {
    if (id == self.id) return includes_self ? get_disk_state() : kNoAnswer;
    const Peer* peer = find_peer(id);
    return peer != nullptr && predicate(*peer) ? peer->report.disk_state : kNoAnswer;
  });
}

bool ReplicaState::can_reach_quorum(const Membership& membership) const {
  return has_quorum_with(membership, true,
                         [](const Peer& peer) { return peer.detector.is_reachable(); });
}

bool ReplicaState::may_have_outdated_membership() const {
  if (hard_state.disk_state != DiskState::unverified || sequencer != NodeId{} ||
      count_voters(log.get_membership()) > seeds.size() / 2) {
    return false;
  }
  const size_t answer_count = std::ranges::count_if(seeds, [this](const NodeDescriptor& node) {
    const Peer* peer = find_peer(node.id);
    return node.id == self.id || (peer != nullptr && peer->detector.is_reachable());
  });
  return answer_count <= seeds.size() / 2;
}

Txid ReplicaState::get_evictable_txid() const {
  // During a resync the log is a spool. If it overflows, another, shorter resync follows.
  return has_log_gap() ? log.get_commit_txid() : std::min(applied.txid, log.get_durable_txid());
}

uint64_t ReplicaState::get_max_uncommitted_size() const {
  uint64_t size = limits.uncommitted_size;
  for (const auto& [id, peer] : peers) {
    if (peer.log_size != 0) size = std::min(size, LogLimits(peer.log_size).uncommitted_size);
  }
  return size;
}

Duration ReplicaState::get_recent_disk_latency() const {
  return write_wait_time.value_or(now) - last_write_time < kDiskLatencyLifetime ? disk_latency
                                                                                : Duration();
}

// A faster write weighs more after an idle period, or rare writes would keep a past stall in the
// average for minutes.
void ReplicaState::record_finished_write() {
  disk_latency = get_recent_disk_latency();
  const MonotonicTime previous_time = std::exchange(last_write_time, now);
  const auto wait_time = std::exchange(write_wait_time, std::nullopt);
  if (!wait_time) return;
  const Duration difference = now - *wait_time - disk_latency;
  const Duration idle_duration = std::max<Duration>(*wait_time - previous_time, 1ms);
  const int64_t recent_count = kDiskLatencyLifetime / 2 / idle_duration;
  disk_latency += difference / (difference < Duration()
                                    ? std::clamp<int64_t>(recent_count, 1, kDiskLatencySampleCount)
                                    : kDiskLatencySampleCount);
}

bool ReplicaState::is_healthy() const {
  if (now < slowness_end_time) return false;
  if (apply_wait_time && now - *apply_wait_time >= kSlowApplyDuration) return false;
  const bool is_disk_slow = write_wait_time && now - *write_wait_time >= kSlowWriteDuration;
  return get_disk_state() == DiskState::verified && !is_disk_slow && !needs_resync() &&
         !is_backlog_high();
}

void ReplicaState::send_message(Peer& peer, Message message) {
  if (transport.send_envelope(peer.node, {self.id, get_term(), std::move(message), run_id})) return;
  if (peer.detector.is_reachable()) schedule_step(now);
  peer.detector.record_disconnection();
}

void ReplicaState::create_entry(std::optional<Membership> membership,
                                std::vector<Buffer> commands) {
  QFS_ASSERT(is_sequencer());
  log.append_entry(encode_entry(log.get_last(), get_term(), wall_time, std::move(membership),
                                std::move(commands)));
  matched_txid = log.get_last().txid;
  created_entry_size += log.get_size_after(matched_txid - 1);
}

}  // namespace quorumfs::consensus
