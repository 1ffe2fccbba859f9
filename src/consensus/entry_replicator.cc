#include "consensus/entry_replicator.h"

#include "base/log.h"

namespace quorumfs::consensus {
namespace {

// Keeps heartbeats and barrier rounds from waiting behind many entries.
constexpr size_t kMaxQueuedSize = kMiB;
constexpr Duration kQueueCheckInterval = 1ms;
constexpr Duration kRetransmissionInterval = 50ms;

}  // namespace

void EntryReplicator::send_entries() {
  if (!state_.is_sequencer()) return;
  for (const Member& member : state_.log.get_membership().members) {
    Peer* peer = state_.find_peer(member.node.id);
    if (peer != nullptr && peer->detector.is_reachable()) stream_to_peer(*peer);
  }
}

void EntryReplicator::stream_to_peer(Peer& peer) {
  const MemoryLog& log = state_.log;
  const Txid last_txid = log.get_last().txid;
  PeerProgress& progress = peer.progress;
  if (!progress.sent_txid) {
    // The first guess is that the peer lacks only the newest entry. A rejection corrects it.
    progress.sent_txid = last_txid - 1;
  }
  const bool is_settled =
      std::min(progress.received.durable_txid, log.get_commit_txid()) == last_txid;
  if (progress.sent_txid == last_txid && is_settled) return;

  // An empty Append reveals the loss of the last entries or of their acknowledgement.
  const bool is_due = progress.sent_txid < last_txid ||
                      state_.now >= progress.append_time + kRetransmissionInterval;
  if (is_due && state_.transport.get_queued_size(peer.node.id) < kMaxQueuedSize) {
    send_append(peer, std::max(*progress.sent_txid, log.get_base().txid));
  }
  state_.schedule_step(state_.now + (progress.sent_txid < last_txid ? kQueueCheckInterval
                                                                    : kRetransmissionInterval));
}

EntryTransfer EntryReplicator::make_transfer(Txid previous_txid) const {
  const MemoryLog& log = state_.log;
  EntryTransfer transfer{.batch = log.read_batch(previous_txid, state_.limits.batch_size)};
  if (previous_txid == log.get_base().txid) transfer.commit_history = log.get_commit_history();
  return transfer;
}

void EntryReplicator::send_append(Peer& peer, Txid previous_txid) {
  PeerProgress& progress = peer.progress;
  Append append{.stream_id = progress.stream_id,
                .transfer = make_transfer(previous_txid),
                .utilization_percent = state_.sequencer_utilization_percent};
  if (std::exchange(progress.skips_entries, false)) {
    append.transfer.commit_history = state_.log.get_commit_history();
  }
  for (const auto& [id, other] : state_.peers) {
    if (other.progress.proposed_txid > previous_txid) append.proposers.push_back(id);
  }
  progress.sent_txid = append.transfer.batch.get_last_txid();
  for (const EntrySubscriber& subscriber : state_.subscribers) {
    if (subscriber.txid > previous_txid && subscriber.txid <= progress.sent_txid) {
      append.subscribers.push_back(subscriber);
    }
  }
  progress.sent.commit_txid = append.transfer.batch.commit_txid;
  progress.append_time = state_.now;
  if (progress.sent_txid == state_.log.get_last().txid) {
    append.command_number = progress.command_number;
  }
  state_.send_message(peer, std::move(append));
}

void EntryReplicator::handle_append(Peer& peer, const Append& append) {
  QFS_ASSERT(!state_.is_sequencer(), "two sequencers: term={} other={}", state_.get_term(),
             peer.node.name);
  state_.sequencer = peer.node.id;
  state_.sequencer_utilization_percent = append.utilization_percent;
  if (state_.is_backlog_full()) return;
  if (!accept_transfer(peer, append.transfer)) {
    // Entries that were sent again now would probably be dropped again.
    if (state_.is_backlog_high() || state_.can_apply_entry()) return;
    return state_.send_message(peer, AppendRejection{append.stream_id, state_.log.make_summary()});
  }
  const EntryBatch& batch = append.transfer.batch;
  for (const EntrySubscriber& subscriber : append.subscribers) {
    if (subscriber.txid > state_.matched_txid) state_.subscribers.push_back(subscriber);
  }
  state_.matched_txid = std::max(state_.matched_txid, batch.get_last_txid());
  for (const NodeId id : append.proposers) {
    if (Peer* proposer = state_.find_peer(id)) {
      proposer->progress.proposed_txid = batch.get_last_txid();
    }
  }
  if (batch.entries.empty()) peer.progress.sent = {};
}

void EntryReplicator::handle_rejection(Peer& peer, const AppendRejection& rejection) {
  if (!state_.is_sequencer() || rejection.stream_id != peer.progress.stream_id) return;
  PeerProgress& progress = peer.progress;
  ++progress.stream_id;
  // A peer that is behind this log gets the applied entries by resync. Its stream starts as if
  // all evictable entries had been evicted.
  const Txid peer_last_txid = rejection.log.commit_txid + rejection.log.uncommitted.size();
  progress.skips_entries = peer_last_txid < state_.log.get_base().txid;
  progress.sent_txid = progress.skips_entries ? state_.get_evictable_txid()
                                              : state_.log.find_common_txid(rejection.log);
}

void EntryReplicator::handle_fetch_request(Peer& peer, const FetchRequest& request) {
  const Txid previous_txid = state_.log.find_common_txid(request.log);
  state_.send_message(peer, FetchResponse{make_transfer(previous_txid), state_.log.get_last()});
}

void EntryReplicator::handle_fetch_response(const Peer& peer, const FetchResponse& response) {
  // A log that is ahead holds every committed entry that this master has acknowledged.
  if (state_.get_responsive_sequencer() != NodeId{} ||
      !is_before(state_.log.get_last(), response.last)) {
    return;
  }
  state_.matched_txid = 0;
  accept_transfer(peer, response.transfer);
}

bool EntryReplicator::accept_transfer(const Peer& peer, const EntryTransfer& transfer) {
  MemoryLog& log = state_.log;
  const EntryBatch& batch = transfer.batch;
  if (!log.can_merge_after(batch.previous)) {
    if (!transfer.commit_history) return false;
    // The data in a committed entry exists only there until the entry is applied, and this copy may
    // be one of a bare majority. A resync must not skip it.
    log.merge_commit_history(*transfer.commit_history);
    if (state_.can_apply_entry() || batch.previous.txid <= log.get_commit_txid()) return false;
    QFS_LOG(info, "{} is behind the log of {} and needs a resync: last_txid={} base_txid={}",
            state_.self.name, peer.node.name, log.get_last().txid, batch.previous.txid);
    log.reset(batch.previous);
  }
  const Status status = log.merge_batch(batch);
  if (!status) QFS_LOG(error, "refused entries from {}: {}", peer.node.name, status.error());
  return status.has_value();
}

}  // namespace quorumfs::consensus
