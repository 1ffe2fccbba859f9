#include "consensus/commit.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace quorumfs::consensus {
namespace {

Acknowledgement make_acknowledgement(const ReplicaState& state) {
  const Txid durable_txid = state.is_term_durable() ? state.log.get_durable_txid() : 0;
  return {.durable_txid = std::min(durable_txid, state.matched_txid),
          .disk_state = state.get_disk_state(),
          .commit_txid = std::min(state.log.get_commit_txid(), state.matched_txid)};
}

void commit_if_acknowledged(ReplicaState& state, const Acknowledgement& own, Txid txid) {
  txid = std::min(txid, state.matched_txid);
  if (txid <= state.log.get_commit_txid()) return;
  if (state.log.get_position(txid).term != state.get_term()) return;
  const bool is_committed = has_quorum(state.log.get_membership(), [&](NodeId id) {
    const Peer* peer = state.find_peer(id);
    if (peer == nullptr && id != state.self.id) return kNoAnswer;
    const Acknowledgement& acknowledgement = peer == nullptr ? own : peer->progress.received;
    return acknowledgement.durable_txid >= txid ? acknowledgement.disk_state : kNoAnswer;
  });
  if (is_committed) state.log.advance_commit(txid);
}

bool needs_acknowledgement(const ReplicaState& state, const Peer& peer,
                           const Acknowledgement& own) {
  const PeerProgress& progress = peer.progress;
  const Acknowledgement& sent = progress.sent;
  const bool has_changed =
      own.durable_txid > sent.durable_txid || own.disk_state != sent.disk_state;
  if (peer.node.id == state.sequencer) return has_changed;
  if (!peer.detector.is_reachable()) return false;
  if (has_changed && progress.proposed_txid > std::max(sent.durable_txid, sent.commit_txid)) {
    return true;
  }
  // The sequencer announces the commits that the peer does not count for itself.
  return state.is_sequencer() && progress.sent_txid >= own.commit_txid &&
         own.commit_txid > std::max(sent.commit_txid, progress.proposed_txid);
}

// The reply to a client is already on its way once the entry is known to be committed.
void acknowledge_to_subscribers(ReplicaState& state, const Acknowledgement& own) {
  absl::InlinedVector<SubscriberId, 16> subscribers;
  for (; !state.subscribers.empty(); state.subscribers.pop_front()) {
    const auto& [txid, subscriber] = state.subscribers.front();
    if (txid <= own.commit_txid) continue;
    if (txid > own.durable_txid) break;
    subscribers.push_back(subscriber);
  }
  if (own.disk_state == DiskState::stale) return;
  std::ranges::sort(subscribers);
  subscribers.erase(std::ranges::unique(subscribers).begin(), subscribers.end());
  const DirectAcknowledgement acknowledgement{
      .sender = {state.self.id, state.hard_state.incarnation},
      .disk_state = own.disk_state,
      .term = state.get_term(),
      .durable_txid = own.durable_txid};
  for (const SubscriberId subscriber : subscribers) {
    state.transport.send_to_subscriber(subscriber, acknowledgement);
  }
}

}  // namespace

void handle_acknowledgement(ReplicaState& state, Peer& peer,
                            const Acknowledgement& acknowledgement) {
  peer.progress.received = acknowledgement;
  state.log.advance_commit(std::min(acknowledgement.commit_txid, state.matched_txid));
}

void count_acknowledgements(ReplicaState& state) {
  const Acknowledgement own = make_acknowledgement(state);
  commit_if_acknowledged(state, own, own.durable_txid);
  for (const auto& [id, peer] : state.peers) {
    commit_if_acknowledged(state, own, peer.progress.received.durable_txid);
  }
}

void send_acknowledgements(ReplicaState& state) {
  const Acknowledgement own = make_acknowledgement(state);
  acknowledge_to_subscribers(state, own);
  for (auto& [id, peer] : state.peers) {
    if (!needs_acknowledgement(state, peer, own)) continue;
    peer.progress.sent = own;
    state.send_message(peer, own);
  }
}

}  // namespace quorumfs::consensus
