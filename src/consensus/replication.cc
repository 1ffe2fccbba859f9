#include "consensus/replication.h"

#include "base/log.h"

namespace quorumfs::consensus {
namespace {

// Keeps heartbeats and barrier rounds from waiting behind many entries.
constexpr size_t kMaxQueuedSize = kMiB;
constexpr Duration kQueueCheckInterval = 1ms;
constexpr Duration kRetransmissionInterval = 50ms;

}  // namespace

void Replication::send_entries() {
  if (!state_.is_sequencer()) return;
  for (const Member& member : state_.log.get_membership().members) {
    Peer* peer = state_.find_peer(member.node.id);
    if (peer != nullptr && peer->detector.is_reachable()) stream_to_peer(*peer);
  }
}

void Replication::stream_to_peer(Peer& peer) {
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

void Replication::send_append(Peer& peer, Txid previous_txid) {
  PeerProgress& progress = peer.progress;
  Append append{.stream_id = progress.stream_id,
                .batch = state_.log.read_batch(previous_txid, state_.limits.batch_size),
                .is_log_start = previous_txid == state_.log.get_base().txid};
  for (const auto& [id, other] : state_.peers) {
    if (other.progress.proposed_txid > previous_txid) append.proposers.push_back(id);
  }
  progress.sent_txid = previous_txid + append.batch.entries.size();
  progress.sent.commit_txid = append.batch.commit_txid;
  progress.append_time = state_.now;
  state_.send_message(peer, std::move(append));
}

void Replication::handle_append(Peer& peer, const Append& append) {
  state_.sequencer = peer.node.id;
  if (state_.is_backlog_full()) return;
  if (!accept_batch(peer, append.batch, append.is_log_start)) {
    // While the backlog is high, most of the entries that were sent again would be dropped again.
    if (state_.is_backlog_high()) return;
    return state_.send_message(peer, AppendRejection{append.stream_id, state_.log.make_summary()});
  }
  const Txid last_txid = append.batch.previous.txid + append.batch.entries.size();
  state_.matched_txid = std::max(state_.matched_txid, last_txid);
  for (const NodeId id : append.proposers) {
    if (Peer* proposer = state_.find_peer(id)) proposer->progress.proposed_txid = last_txid;
  }
  if (append.batch.entries.empty()) peer.progress.sent = {};
}

void Replication::handle_rejection(Peer& peer, const AppendRejection& rejection) {
  if (!state_.is_sequencer() || rejection.stream_id != peer.progress.stream_id) return;
  ++peer.progress.stream_id;
  peer.progress.sent_txid = state_.log.find_common_txid(rejection.log);
}

void Replication::handle_fetch_request(Peer& peer, const FetchRequest& request) {
  const MemoryLog& log = state_.log;
  const Txid previous_txid = log.find_common_txid(request.log);
  state_.send_message(
      peer, FetchResponse{.batch = log.read_batch(previous_txid, state_.limits.batch_size),
                          .is_log_start = previous_txid == log.get_base().txid,
                          .last = log.get_last()});
}

void Replication::handle_fetch_response(const Peer& peer, const FetchResponse& response) {
  // A log that is ahead holds every committed entry that this master has acknowledged.
  if (state_.get_responsive_sequencer() != NodeId{} ||
      !is_before(state_.log.get_last(), response.last)) {
    return;
  }
  state_.matched_txid = 0;
  accept_batch(peer, response.batch, response.is_log_start);
}

bool Replication::accept_batch(const Peer& peer, const EntryBatch& batch, bool is_log_start) {
  MemoryLog& log = state_.log;
  if (!log.can_merge_after(batch.previous)) {
    if (!is_log_start || batch.previous.txid <= log.get_commit_txid()) return false;
    QFS_LOG(info, "{} is behind the log of {} and needs a resync: last_txid={} base_txid={}",
            state_.self.name, peer.node.name, log.get_last().txid, batch.previous.txid);
    log.reset(batch.previous);
  }
  const Status status = log.merge_batch(batch);
  if (!status) QFS_LOG(error, "refused entries from {}: {}", peer.node.name, status.error());
  return status.has_value();
}

}  // namespace quorumfs::consensus
