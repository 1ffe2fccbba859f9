#include "replication/chunks/chunk_peers.h"

#include <algorithm>

namespace quorumfs::replication {
namespace {

constexpr uint64_t kRequestOverhead = 4 * kKiB;
constexpr Duration kTimeoutPenalty = 5s;

}  // namespace

Duration RequestMonitor::get_hedge_delay(Duration minimum) const {
  const MonotonicTime now = runtime_.get_time();
  const Duration delay = hedge_timer_.get_delay(minimum);
  const bool is_stalled =
      (pending_size_ > 0 && now - progress_time_ > delay) || now < stalled_until_;
  return is_stalled ? Duration::zero() : delay;
}

MonotonicTime RequestMonitor::begin_request(uint64_t size) {
  const MonotonicTime now = runtime_.get_time();
  if (pending_size_ == 0) progress_time_ = now;
  pending_size_ += size + kRequestOverhead;
  return now;
}

void RequestMonitor::finish_request(uint64_t size, MonotonicTime start_time, const Status& status) {
  pending_size_ -= size + kRequestOverhead;
  has_failed_ = !status;
  if (status) {
    success_time_ = runtime_.get_time();
    success_timer_.record_latency(success_time_ - progress_time_);
  } else if (status.has_error(ErrorCode::timeout)) {
    stalled_until_ = runtime_.get_time() + kTimeoutPenalty;
    return;
  }
  progress_time_ = runtime_.get_time();
  hedge_timer_.record_latency(progress_time_ - start_time);
}

std::shared_ptr<ChunkPeer> ChunkPeers::get_peer(const NodeDescriptor& node) {
  std::shared_ptr<ChunkPeer>& peer = peers_[node.id];
  if (peer == nullptr || peer->get_node() != node) {
    peer = std::make_shared<ChunkPeer>(health_, node);
  }
  return peer;
}

std::vector<std::shared_ptr<ChunkPeer>> ChunkPeers::rank_peers(
    const std::vector<NodeDescriptor>& nodes, Duration minimum_hedge_delay) {
  std::vector<std::shared_ptr<ChunkPeer>> peers;
  size_t responsive_count = 0;
  for (const NodeDescriptor& node : nodes) {
    auto peer = get_peer(node);
    NodeLink& link = health_.get_link(node);
    if (link.is_silent()) health_.start_probe(link, health_.get_runtime().get_time());
    const bool is_stalled = peer->get_hedge_delay(minimum_hedge_delay) == Duration::zero();
    peers.insert(is_stalled ? peers.end() : peers.begin() + responsive_count++, std::move(peer));
  }
  return peers;
}

MonotonicTime ChunkPeers::get_stall_time() const {
  MonotonicTime time;
  for (const auto& [id, peer] : peers_) {
    if (peer->get_monitor().get_pending_size() > 0) time = std::max(time, peer->get_stall_time());
  }
  return time;
}

}  // namespace quorumfs::replication
