#pragma once

#include <absl/container/btree_map.h>

#include "base/semaphore.h"
#include "protocol/health/health_monitor.h"
#include "protocol/health/hedge_timer.h"

namespace quorumfs::replication {

// Bounds the requests in progress on one disk or peer, and detects that it has stalled.
class RequestMonitor {
 public:
  RequestMonitor(Runtime& runtime, uint64_t max_pending_size)
      : runtime_(runtime), max_pending_size_(max_pending_size) {}

  // Runs `request`, which transfers `size` bytes, or fails with `overloaded`. The caller lets it
  // run to completion, because cancelling a request does not release its memory.
  template <typename T>
  Task<Result<T>> run_request(uint64_t size, Task<Result<T>> request) {
    if (!has_capacity()) co_return ErrorCode::overloaded;
    const MonotonicTime start_time = begin_request(size);
    Result<T> result = co_await request;
    finish_request(size, start_time, result ? Status() : result.error());
    co_return result;
  }

  uint64_t get_pending_size() const { return pending_size_; }
  bool has_capacity() const { return pending_size_ < max_pending_size_; }

  Duration get_average_latency() const { return hedge_timer_.get_mean_latency(); }

  // Returns how long to wait for an answer before trying elsewhere: at least `minimum`, or zero if
  // the target has stalled.
  Duration get_hedge_delay(Duration minimum) const;

  // Returns the time from which the next success is overdue.
  MonotonicTime get_stall_time() const { return success_time_ + success_timer_.get_delay(); }
  // True if the last request has succeeded, and none is in progress.
  bool is_idle() const { return pending_size_ == 0 && !has_failed_; }

 private:
  MonotonicTime begin_request(uint64_t size);
  void finish_request(uint64_t size, MonotonicTime start_time, const Status& status);

  Runtime& runtime_;
  const uint64_t max_pending_size_;
  uint64_t pending_size_ = 0;
  MonotonicTime progress_time_;
  MonotonicTime stalled_until_;
  HedgeTimer hedge_timer_;
  bool has_failed_ = false;
  MonotonicTime success_time_;
  HedgeTimer success_timer_;  // Of the intervals between successes while requests are in progress.
};

// A bulk connection with a bounded queue.
class ChunkPeer {
 public:
  static constexpr uint64_t kMaxPendingSize = RpcChannel::kMaxQueuedSize - 8 * kMiB;
  static constexpr Duration kCallTimeout = 5s;

  ChunkPeer(HealthMonitor& health, const NodeDescriptor& node)
      : health_(health),
        link_(health.get_link(node)),
        channel_(link_.select_bulk_channel()),
        monitor_(health.get_runtime(), kMaxPendingSize) {}

  // `size` is the number of chunk bytes in the request or its response.
  template <typename Request>
  Task<Result<typename Request::Response>> send_request(const Request& request, uint64_t size,
                                                        Duration timeout = kCallTimeout) {
    return monitor_.run_request(size, call_with_timeout(request, timeout));
  }

  // Bounds the reads that duplicate a read of the local disk. An idle peer returns its permits
  // quickly, and a saturated one gets little additional work.
  auto acquire_hedge_permit(uint64_t size) { return hedge_budget_.acquire(size); }

  RpcChannel& get_channel() { return channel_.rpc; }
  const NodeDescriptor& get_node() const { return link_.get_node(); }
  bool is_silent() const { return link_.is_silent(); }
  const RequestMonitor& get_monitor() const { return monitor_; }

  // As RequestMonitor::get_hedge_delay, and also zero if the node is silent.
  // It is not zero while the connection shows progress.
  Duration get_hedge_delay(Duration minimum) const {
    if (link_.is_silent()) return Duration::zero();
    return std::max(monitor_.get_hedge_delay(minimum),
                    get_connection_stall_time() - health_.get_runtime().get_time());
  }

  MonotonicTime get_connection_stall_time() const {
    return channel_.rpc.get_progress().get_stall_time();
  }
  // Returns the time from which neither a success nor the connection shows progress.
  MonotonicTime get_stall_time() const {
    return std::max(monitor_.get_stall_time(), get_connection_stall_time());
  }

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> call_with_timeout(const Request& request,
                                                             Duration timeout) {
    const MonotonicTime send_time = health_.get_runtime().get_time();
    const NodeLink::ChannelUse channel(channel_);
    health_.start_monitoring(link_, kMinProbeDelay);
    auto response = co_await channel.get_rpc().call(request, timeout);
    health_.record_outcome(link_, response ? Status() : response.error(), send_time);
    co_return response;
  }

  static constexpr Duration kMinProbeDelay = 20ms;
  static constexpr uint64_t kMaxHedgedSize = 2 * kMiB;

  HealthMonitor& health_;
  NodeLink& link_;
  NodeLink::Channel& channel_;
  RequestMonitor monitor_;
  Semaphore hedge_budget_{kMaxHedgedSize};
};

// One connection to each node. Stores, reads and backfill each have their own set, so that one kind
// of traffic does not queue behind another.
class ChunkPeers {
 public:
  ChunkPeers(Runtime& runtime, Network& network) : health_(runtime, network, kNodePeerPolicy) {}

  std::shared_ptr<ChunkPeer> get_peer(const NodeDescriptor& node);

  // Returns the peers for `nodes` in the same order, except that stalled ones come last.
  std::vector<std::shared_ptr<ChunkPeer>> rank_peers(const std::vector<NodeDescriptor>& nodes,
                                                     Duration minimum_hedge_delay);

  // Returns the latest ChunkPeer::get_stall_time of the peers with requests in progress.
  MonotonicTime get_stall_time() const;

 private:
  HealthMonitor health_;
  absl::btree_map<NodeId, std::shared_ptr<ChunkPeer>> peers_;
};

}  // namespace quorumfs::replication
