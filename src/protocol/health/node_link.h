#pragma once

#include <list>

#include "protocol/health/peer_policy.h"
#include "protocol/rpc_channel.h"

namespace quorumfs {

// The connections to one node, and what this process has observed of the node's health.
class NodeLink {
 public:
  struct Channel {
    Channel(Runtime& runtime, Network& network, const NodeDescriptor& node,
            TrafficClass traffic_class)
        : rpc(runtime, network, node, traffic_class) {}

    RpcChannel rpc;
    size_t call_count = 0;
  };

  // Counts as one call of its channel for as long as it exists.
  class ChannelUse {
   public:
    explicit ChannelUse(Channel& channel) : channel_(&channel) { ++channel.call_count; }
    ChannelUse(ChannelUse&& other) noexcept : channel_(std::exchange(other.channel_, nullptr)) {}
    ~ChannelUse() {
      if (channel_ != nullptr) --channel_->call_count;
    }

    RpcChannel& get_rpc() const { return channel_->rpc; }

   private:
    Channel* channel_;
  };

  NodeLink(Runtime& runtime, Network& network, const NodeDescriptor& node,
           const PeerPolicy& policy);

  const NodeDescriptor& get_node() const { return control_.rpc.get_node(); }
  bool is_master() const { return get_node().role == NodeRole::master; }

  // A configuration has no IDs, so this is zero until a topology has listed the node.
  NodeId get_node_id() const { return node_id_; }
  void set_node_id(NodeId id) { node_id_ = id; }

  bool is_connected() const { return control_.rpc.is_connected(); }
  Channel& get_control_channel() { return control_; }

  // Returns the least loaded bulk channel. It adds channels under load, because TLS limits each
  // connection to the throughput of one core.
  Channel& select_bulk_channel();
  size_t get_bulk_call_count() const;
  std::list<Channel>& get_bulk_channels() { return bulk_channels_; }
  bool has_calls() const { return control_.call_count > 0 || get_bulk_call_count() > 0; }

  // Returns the time until which any connection counts as moving bytes.
  MonotonicTime get_transfer_stall_time() const;

  // Returns the network's round trip, or zero if no connection is open.
  Duration get_round_trip() const;
  void record_latency(Duration latency) { min_latency_ = std::min(min_latency_, latency); }

  void reset_connections();

  void record_response(MonotonicTime now);

  // Records that a later copy of a request finished first on another node. Returns true if that has
  // happened often enough to demote this node.
  bool record_lost_hedge(MonotonicTime now);

  // For a while, a demoted node gets only the requests that no other node can take.
  void demote(MonotonicTime now);
  bool is_demoted(MonotonicTime now) const { return now < demotion_end_time_ || is_slow(now); }
  uint64_t get_demotion_count() const { return demotion_count_; }

  // A slow node is demoted, but keeps the calls in progress. See mark_slow_nodes.
  void set_slow_until(MonotonicTime end_time) { slow_end_time_ = end_time; }
  bool is_slow(MonotonicTime now) const { return now < slow_end_time_; }

  // A silent node gets only probes, until it responds.
  void mark_silent(MonotonicTime now, Error reason);
  bool is_silent() const { return is_silent_; }
  bool is_handshake_overdue() const { return is_handshake_overdue_; }
  const Error& get_silence_reason() const { return silence_reason_; }
  uint64_t get_response_count() const { return response_count_; }

  // Returns the extra time that a probe gets because the node has recently answered one late.
  Duration get_probe_allowance(MonotonicTime now) const;
  // A late probe shows an overload only if the node's alternatives are late too, so the allowance
  // stays within a multiple of `common_allowance`, which all of them have.
  void record_probe_latency(MonotonicTime now, Duration latency, Duration common_allowance);

  // Returns about how long a request waits on this node because it is overloaded, or zero.
  Duration get_congestion_delay(MonotonicTime now) const;

  // Returns when a transfer last completed.
  MonotonicTime get_transfer_time() const { return transfer_time_; }
  void record_transfer(MonotonicTime now);
  void suspend_transfers(MonotonicTime now);

  // True if a connection has failed, or the node has been silent or has failed such requests for
  // longer than an overload explains.
  bool has_query_outage(MonotonicTime now) const;
  bool has_transfer_outage(MonotonicTime now) const;

  void record_refused_query(MonotonicTime now);
  void record_answered_query() { query_outage_time_ = MonotonicTime::max(); }

  // Returns false if a probe is in progress or it is too early for the next.
  bool begin_probe(MonotonicTime now);
  void end_probe(MonotonicTime now);
  // Returns the duration of the last probe, or that of the one in progress if it is longer.
  Duration get_probe_delay(MonotonicTime now) const;

  // Returns the shortest of the delays that were recorded since its last call, if any was.
  void record_hedge_delay(Duration delay) {
    hedge_delay_ = std::min(hedge_delay_.value_or(delay), delay);
  }
  std::optional<Duration> take_hedge_delay() { return std::exchange(hedge_delay_, std::nullopt); }

  // Returns false if the link is already monitored.
  bool begin_monitoring() { return !std::exchange(is_monitored_, true); }
  void end_monitoring() { is_monitored_ = false; }

 private:
  void extend_demotion(MonotonicTime end_time) {
    demotion_end_time_ = std::max(demotion_end_time_, end_time);
  }
  Duration get_allowance_step() const;
  bool is_down(MonotonicTime now, Duration minimum_silence) const;

  Runtime& runtime_;
  Network& network_;
  const PeerPolicy& policy_;
  Channel control_;
  NodeId node_id_ = get_node().id;
  std::list<Channel> bulk_channels_;
  size_t total_bulk_call_count_ = 0;

  bool is_monitored_ = false;
  std::optional<Duration> hedge_delay_;
  bool is_silent_ = false;
  bool is_handshake_overdue_ = false;
  Error silence_reason_;
  MonotonicTime silence_time_;
  MonotonicTime query_outage_time_ = MonotonicTime::max();
  uint64_t demotion_count_ = 0;
  MonotonicTime demotion_end_time_;
  MonotonicTime slow_end_time_;
  uint64_t response_count_ = 0;
  Duration min_latency_ = Duration::max();  // Corrects a handshake that crossed a full queue.
  MonotonicTime next_probe_time_;
  MonotonicTime probe_start_time_;
  Duration last_probe_duration_{};
  bool was_probe_very_late_ = false;
  Duration probe_allowance_{};  // At probe_allowance_time_.
  MonotonicTime probe_allowance_time_;
  MonotonicTime transfer_time_;
  MonotonicTime transfer_resume_time_;
  size_t lost_hedge_count_ = 0;
  MonotonicTime lost_hedge_reset_time_;
};

}  // namespace quorumfs
