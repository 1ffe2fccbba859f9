#pragma once

#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/health/health_monitor.h"
#include "replication/feed/feed_messages.h"

namespace quorumfs::replication {

// A read node's connection to the node that it follows. It selects the best candidate that answers,
// has a live route, keeps up with the others and does not follow this node. It selects again when a
// poll fails or a master's polls are slow, and periodically, so that it leaves a slow node and
// returns to a better candidate.
class Upstream {
 public:
  // `includes_chunks` requests the file data that is embedded in the transactions.
  Upstream(Runtime& runtime, Network& network, NodeId self, bool includes_chunks);

  // `nodes` are ordered best first.
  void set_candidates(const std::vector<NodeDescriptor>& nodes);

  // Waits until a node with a live route has answered. Returns get_highest_txid().
  Task<Txid> wait_for_live_node();

  // Waits for an upstream node and for the pacing interval, then polls once. The batch may be
  // empty. Any error but txid_not_covered starts a new selection. `is_urgent` shortens the
  // interval.
  Task<Result<FeedBatch>> poll_feed(Txid after_txid, bool is_urgent = false);

  // Sends the idempotent `request` upstream, and again if the upstream node changes meanwhile.
  // Fails with `unavailable` if no node answers within kCallTimeout.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Request& request) {
    const MonotonicTime deadline = runtime_.get_time() + kCallTimeout;
    Error error{ErrorCode::unreachable, "no candidate answers"};
    while (selected_ != nullptr && runtime_.get_time() < deadline) {
      const std::shared_ptr<Candidate> candidate = selected_;
      const Request& compatible_request = adapt_request(request, *candidate);
      auto response = co_await candidate->request_channel->call(compatible_request,
                                                                deadline - runtime_.get_time());
      if (response || !is_transient(response.error())) co_return response;
      error = std::move(response.error());
      if (candidate == selected_) co_await runtime_.wait_for(selection_finished_, kRetryInterval);
    }
    co_return make_error(ErrorCode::unavailable, "upstream request failed: {}", error);
  }

  // Returns null while no candidate answers.
  const NodeDescriptor* get_node() const;

  // Returns the selected node, then the masters and slaves, those that answer first. Another cache
  // is left out because it may follow this node.
  std::vector<NodeDescriptor> list_nodes() const;

  // Returns how much longer than usual a poll may take at present, because of load or distance.
  Duration get_latency_allowance() const;

  // The route of this node.
  const FeedRoute& get_route() const { return route_; }

  // The highest txid that a node with a live route has reported, if any has answered.
  std::optional<Txid> get_highest_txid() const { return highest_txid_; }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  static constexpr Duration kCallTimeout = 2s;
  static constexpr Duration kRetryInterval = 50ms;

  struct Candidate {
    Candidate(NodeLink& node_link, bool includes_chunks);

    NodeLink& link;
    NodeLink::Channel& feed_channel;
    std::optional<RpcChannel> request_channel;  // Set while it is selected.
    bool is_probing = false;
    MonotonicTime demotion_end_time;
    std::optional<FeedPosition> position;  // Set if it answered the latest probe or poll.
  };

  // These remove what the node of `candidate` cannot decode.
  static const auto& adapt_request(const auto& request, const Candidate& /*candidate*/) {
    return request;
  }
  static QueryRequest adapt_request(const QueryRequest& request, const Candidate& candidate);

  static bool is_transient(const Error& error);
  void demote_if_slow(Candidate& candidate, Duration poll_latency);
  bool is_acyclic(const FeedPosition& position) const;
  bool is_healthy(const FeedPosition& position) const;
  bool is_demoted(const Candidate& candidate) const;
  Task<> run_selection();
  Task<> compare_latencies();
  Task<> probe_candidates();
  Task<> probe_candidate(std::shared_ptr<Candidate> candidate);
  std::shared_ptr<Candidate> find_best_candidate() const;
  void select_candidate(std::shared_ptr<Candidate> candidate);
  void record_position(const FeedPosition& position);
  void adopt_route(FeedRoute route);
  void request_selection();

  Runtime& runtime_;
  Network& network_;
  const NodeId self_;
  const bool includes_chunks_;
  HealthMonitor health_;
  std::vector<std::shared_ptr<Candidate>> candidates_;
  std::shared_ptr<Candidate> selected_;
  FeedRoute route_;
  std::optional<Txid> highest_txid_;
  Txid required_txid_ = 0;  // A candidate below it lags the others by a probe interval or more.
  bool needs_selection_ = true;
  bool is_urgent_ = false;  // The last poll was.
  Duration heartbeat_interval_;
  MonotonicTime next_poll_time_;
  int slow_poll_count_ = 0;  // Consecutive ones.
  uint64_t change_count_ = 0;
  HealthMonitor::Observer observer_;  // Also notified by an answer or a request to select.
  Notifier selection_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
