#include "replication/feed/upstream.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/case_folding.h"
#include "protocol/health/slow_nodes.h"

namespace quorumfs::replication {
namespace {

// Bounds what one follower costs its upstream node, while no request waits for the feed.
constexpr Duration kPollInterval = 3ms;
// The interval is shortest while transactions arrive, which is when a frozen upstream delays
// clients.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMaxHeartbeatInterval = 75ms;
// For a node that answers probes. On a slow link a full batch takes long.
constexpr Duration kPollTimeout = 5s;
constexpr Duration kProbeInterval = 1s;
// How long a node without an upstream waits for a better candidate than one that has answered.
constexpr Duration kFailoverProbeTime = 20ms;
// The lag is up to two polls. At twice this latency, full batches no longer carry the peak rate.
constexpr Duration kSlowPollLatency = 60ms;
constexpr int kMaxSlowPollCount = 3;
constexpr Duration kDemotionDuration = 30s;

}  // namespace

// A bulk connection takes turns with all chunk transfers on its thread, which delays each poll.
Upstream::Candidate::Candidate(NodeLink& node_link, bool includes_chunks)
    : link(node_link),
      feed_channel(includes_chunks ? link.select_bulk_channel() : link.get_control_channel()) {}

Upstream::Upstream(Runtime& runtime, Network& network, NodeId self, bool includes_chunks)
    : runtime_(runtime),
      network_(network),
      self_(self),
      includes_chunks_(includes_chunks),
      health_(runtime, network, kNodePeerPolicy),
      heartbeat_interval_(kMaxHeartbeatInterval) {
  health_.add_observer(observer_);
  adopt_route({});
  tasks_.spawn(run_selection());
}

void Upstream::set_candidates(const std::vector<NodeDescriptor>& nodes) {
  const auto previous = std::exchange(candidates_, {});
  for (const NodeDescriptor& node : nodes) {
    const auto existing = std::ranges::find_if(
        previous, [&](const auto& candidate) { return candidate->link.get_node() == node; });
    candidates_.push_back(
        existing != previous.end()
            ? *existing
            : std::make_shared<Candidate>(health_.get_link(node), includes_chunks_));
  }
}

Task<Txid> Upstream::wait_for_live_node() {
  while (!highest_txid_ || selected_ == nullptr) {
    request_selection();
    co_await selection_finished_.wait();
  }
  co_return *highest_txid_;
}

Task<Result<FeedBatch>> Upstream::poll_feed(Txid after_txid, bool is_urgent) {
  co_await runtime_.sleep_until(next_poll_time_);
  while (needs_selection_) co_await selection_finished_.wait();
  const std::shared_ptr<Candidate> candidate = selected_;
  const MonotonicTime start_time = runtime_.get_time();
  is_urgent_ = is_urgent;
  next_poll_time_ = is_urgent ? start_time : start_time + kPollInterval;
  const bool omits_session_parts =
      !includes_chunks_ &&
      candidate->feed_channel.rpc.get_peer_version() >= PollFeedRequest::kOmissionWireVersion;
  Result<FeedBatch> batch =
      co_await health_.call_node(candidate->link, candidate->feed_channel,
                                 PollFeedRequest{after_txid, heartbeat_interval_, includes_chunks_,
                                                 is_urgent, omits_session_parts},
                                 heartbeat_interval_, kPollTimeout);

  if (batch) {
    record_position(batch->position);
    const Duration latency = runtime_.get_time() - start_time;
    demote_if_slow(*candidate, latency);
    if (batch->position.txid > after_txid + batch->transactions.size()) next_poll_time_ = {};
    heartbeat_interval_ = batch->transactions.empty()
                              ? std::min(2 * heartbeat_interval_, kMaxHeartbeatInterval)
                              : kMinHeartbeatInterval;
  }
  if (candidate != selected_ || batch.has_error(ErrorCode::txid_not_covered)) co_return batch;
  if (batch && is_healthy(batch->position)) {
    candidate->position = batch->position;
    adopt_route(batch->position.route);
  } else {
    candidate->position.reset();
    request_selection();
  }
  co_return batch;
}

Duration Upstream::get_latency_allowance() const {
  return selected_ == nullptr ? Duration()
                              : selected_->link.get_probe_allowance(runtime_.get_time());
}

// A master can be up to date and still deliver too slowly. A read node is not demoted for that,
// because its load could move to the masters.
void Upstream::demote_if_slow(Candidate& candidate, Duration poll_latency) {
  const MonotonicTime now = runtime_.get_time();
  if (poll_latency < heartbeat_interval_ + kSlowPollLatency || now < candidate.demotion_end_time ||
      candidate.link.get_node().role != NodeRole::master) {
    slow_poll_count_ = 0;
  } else if (++slow_poll_count_ == kMaxSlowPollCount) {
    slow_poll_count_ = 0;
    candidate.demotion_end_time = now + kDemotionDuration;
    request_selection();
  }
}

const NodeDescriptor* Upstream::get_node() const {
  return selected_ == nullptr ? nullptr : &selected_->link.get_node();
}

std::vector<NodeDescriptor> Upstream::list_nodes() const {
  std::vector<NodeDescriptor> nodes;
  if (selected_ != nullptr) nodes.push_back(*get_node());
  for (const bool has_answered : {true, false}) {
    for (const auto& candidate : candidates_) {
      const NodeDescriptor& node = candidate->link.get_node();
      if (candidate == selected_ || node.role == NodeRole::cache) continue;
      if (candidate->position.has_value() == has_answered) nodes.push_back(node);
    }
  }
  return nodes;
}

void Upstream::append_metrics(std::vector<Metric>& metrics) const {
  const NodeId node = selected_ == nullptr ? NodeId() : get_node()->id;
  metrics.emplace_back("upstream_node_id", to_underlying(node));
  metrics.emplace_back("upstream_changes_total", change_count_);
}

// A node of 0.3.0 sends only old fields, and no directory is case-insensitive while one runs.
QueryRequest Upstream::adapt_request(const QueryRequest& request, const Candidate& candidate) {
  QueryRequest adapted = request;
  adapted.caller.is_old_release &=
      candidate.feed_channel.rpc.get_peer_version() >= kCaseFoldingWireVersion;
  return adapted;
}

bool Upstream::is_transient(const Error& error) {
  using enum ErrorCode;
  return error.code == unreachable || error.code == disconnected || error.code == timeout ||
         error.code == no_quorum || error.code == unavailable || error.code == overloaded;
}

bool Upstream::is_acyclic(const FeedPosition& position) const {
  return std::ranges::count(position.route.path, self_) == 0;
}

bool Upstream::is_healthy(const FeedPosition& position) const {
  return position.route.is_live && position.txid >= required_txid_ && is_acyclic(position);
}

// A node that has just returned or answered late may be flapping, and its allowance would delay the
// detection of its next outage.
bool Upstream::is_demoted(const Candidate& candidate) const {
  const MonotonicTime now = runtime_.get_time();
  if (now < candidate.demotion_end_time) return true;
  const Duration max_allowance = get_latency_allowance() + kNodePeerPolicy.read_node_allowance_step;
  return (candidate.link.is_demoted(now) && !candidate.link.is_slow(now)) ||
         candidate.link.get_probe_allowance(now) > max_allowance;
}

Task<> Upstream::run_selection() {
  MonotonicTime next_sample_time;
  Txid sampled_txid = 0;
  while (true) {
    const bool takes_sample = runtime_.get_time() >= next_sample_time;
    if (takes_sample) required_txid_ = sampled_txid;
    co_await probe_candidates();
    if (takes_sample) {
      sampled_txid = highest_txid_.value_or(0);
      next_sample_time = runtime_.get_time() + kProbeInterval;
      if (is_urgent_) tasks_.spawn(compare_latencies());
    }
    select_candidate(find_best_candidate());

    co_await runtime_.sleep_for(kRetryInterval);
    while (!needs_selection_ && runtime_.get_time() < next_sample_time) {
      co_await runtime_.wait_until(observer_.notifier, next_sample_time);
    }
  }
}

// The latencies of different roles are not comparable.
Task<> Upstream::compare_latencies() {
  std::vector<NodeLink*> links;
  for (const auto& candidate : candidates_) {
    if (candidate->link.get_node().role == candidates_.front()->link.get_node().role) {
      links.push_back(&candidate->link);
    }
  }
  co_await mark_slow_nodes(runtime_, std::move(links));
}

// Returns when each candidate has answered or is silent.
Task<> Upstream::probe_candidates() {
  const MonotonicTime start_time = runtime_.get_time();
  for (const auto& candidate : candidates_) {
    if (candidate != selected_) candidate->position.reset();
    if (!std::exchange(candidate->is_probing, true)) tasks_.spawn(probe_candidate(candidate));
  }
  const auto may_answer = [](const auto& candidate) {
    return candidate->is_probing && !candidate->link.is_silent();
  };
  while (std::ranges::any_of(candidates_, &Candidate::is_probing)) {
    const std::shared_ptr<Candidate> best = find_best_candidate();
    const bool has_healthy_candidate = best != nullptr && is_healthy(*best->position);
    const bool is_urgent = needs_selection_ && has_healthy_candidate;
    if (is_urgent && std::ranges::none_of(candidates_, may_answer)) break;
    // A silent candidate gets a short time too, since it may have returned.
    const Duration timeout =
        std::ranges::any_of(candidates_, may_answer) ? kProbeInterval : kRetryInterval;
    const MonotonicTime deadline = start_time + (is_urgent ? kFailoverProbeTime : timeout);
    if (runtime_.get_time() >= deadline) break;
    co_await runtime_.wait_until(observer_.notifier, deadline);
  }
}

Task<> Upstream::probe_candidate(std::shared_ptr<Candidate> candidate) {
  NodeLink& link = candidate->link;
  const MonotonicTime start_time = runtime_.get_time();
  const NodeLink::ChannelUse channel(link.get_control_channel());
  health_.start_monitoring(link, kMinHeartbeatInterval);
  candidate->feed_channel.rpc.start_connecting();
  Result<FeedPosition> position =
      co_await channel.get_rpc().call(GetFeedPositionRequest(), kCallTimeout);
  health_.record_outcome(link, position ? Status() : position.error(), start_time);
  if (position) {
    record_position(*position);
    candidate->position = position.take_value();
  } else {
    candidate->position.reset();
  }
  candidate->is_probing = false;
  observer_.notifier.notify_all();
}

std::shared_ptr<Upstream::Candidate> Upstream::find_best_candidate() const {
  // Without a healthy candidate, the most advanced one can still fill misses.
  std::shared_ptr<Candidate> best;
  std::shared_ptr<Candidate> first_slow;
  std::shared_ptr<Candidate> first_demoted;
  for (const auto& candidate : candidates_) {
    if (!candidate->position || !is_acyclic(*candidate->position)) continue;
    // Slow slaves pass no load to the masters.
    if (first_slow != nullptr &&
        candidate->link.get_node().role != first_slow->link.get_node().role)
      break;
    if (is_healthy(*candidate->position)) {
      if (is_demoted(*candidate)) {
        if (first_demoted == nullptr) first_demoted = candidate;
      } else if (!candidate->link.is_slow(runtime_.get_time())) {
        return candidate;
      } else if (first_slow == nullptr) {
        first_slow = candidate;
      }
    }
    if (best == nullptr || candidate->position->txid > best->position->txid) best = candidate;
  }
  if (first_slow != nullptr) return first_slow;
  return first_demoted != nullptr ? first_demoted : best;
}

void Upstream::select_candidate(std::shared_ptr<Candidate> candidate) {
  adopt_route(candidate == nullptr ? FeedRoute() : candidate->position->route);
  needs_selection_ = candidate == nullptr;
  selection_finished_.notify_all();
  if (candidate == selected_) return;

  // Fails the calls in progress, so that they are sent to the new node.
  if (selected_ != nullptr) selected_->request_channel.reset();
  selected_ = std::move(candidate);
  if (selected_ != nullptr) {
    selected_->request_channel.emplace(runtime_, network_, *get_node(), TrafficClass::control);
  }
  ++change_count_;
  QFS_LOG(info, "changed upstream: node={} is_live={}",
          selected_ == nullptr ? "none" : get_node()->name, route_.is_live);
}

void Upstream::record_position(const FeedPosition& position) {
  if (position.route.is_live) highest_txid_ = std::max(highest_txid_.value_or(0), position.txid);
}

void Upstream::adopt_route(FeedRoute route) {
  route_ = std::move(route);
  route_.path.push_back(self_);
}

void Upstream::request_selection() {
  needs_selection_ = true;
  observer_.notifier.notify_all();
}

}  // namespace quorumfs::replication
