#include "node/barrier_client.h"

#include <algorithm>

namespace quorumfs::node {
namespace {

constexpr size_t kMaxPendingRequestCount = 2;
// The hedge delay adapts to a master that is always slow. So while rounds are slow, one in this
// many sends its hedge at once, to each master in turn.
constexpr uint64_t kTrialInterval = 8;
// A master that answers probes ends its own wait for a quorum sooner.
constexpr Duration kRequestTimeout = 3s;
// Overdue handshakes delay the detection of silence for longer than queries should wait.
constexpr Duration kConnectingTimeout = 100ms;

}  // namespace

BarrierClient::BarrierClient(Runtime& runtime, Network& network)
    : runtime_(runtime), health_(runtime, network, kNodePeerPolicy) {
  tasks_.spawn(run_rounds());
}

void BarrierClient::set_masters(const std::vector<NodeDescriptor>& nodes) {
  masters_.clear();
  for (const NodeDescriptor& node : nodes) {
    if (node.role == NodeRole::master) masters_.push_back(&health_.get_link(node));
  }
}

Task<Result<BarrierPosition>> BarrierClient::fetch_barrier() {
  const uint64_t round = requested_round_ = started_round_ + 1;
  round_requested_.notify_all();
  while (finished_round_ < round) co_await round_finished_.wait();
  co_return result_;
}

void BarrierClient::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("read_barriers_total", started_round_);
}

Task<> BarrierClient::run_rounds() {
  while (true) {
    while (requested_round_ <= started_round_) co_await round_requested_.wait();
    ++started_round_;
    result_ = co_await run_round();
    finished_round_ = started_round_;
    round_finished_.notify_all();
  }
}

Task<Result<BarrierPosition>> BarrierClient::run_round() {
  Round round;
  TaskScope requests;
  MonotonicTime hedge_time;
  NodeLink* trial_master = nullptr;
  if (started_round_ % kTrialInterval == 0 && !masters_.empty() &&
      hedge_timer_.get_mean_latency() > HedgeTimer::kMinDelay) {
    trial_master = masters_[started_round_ / kTrialInterval % masters_.size()];
  }
  while (!round.position) {
    const MonotonicTime now = runtime_.get_time();
    const size_t pending_count = round.pending_masters.size();
    const bool may_ask =
        pending_count == 0 || (pending_count < kMaxPendingRequestCount && now >= hedge_time);
    if (NodeLink* master =
            may_ask ? select_master(round, pending_count == 0 ? fastest_master_ : trial_master)
                    : nullptr) {
      round.asked_masters.push_back(master);
      round.pending_masters.push_back(master);
      hedge_time = now + hedge_timer_.get_delay();
      requests.spawn(ask_master(round, *master));
      if (trial_master != nullptr && round.asked_masters.size() == 1) {
        hedge_time = now;
        continue;
      }
    } else if (pending_count == 0) {
      co_return make_error(ErrorCode::unavailable, "no read barrier: {}", round.error);
    }
    co_await runtime_.wait_until(round.request_finished,
                                 hedge_time > now ? hedge_time : now + kRequestTimeout);
  }
  co_return *round.position;
}

// A hedge goes to another rack, so that it hides the loss of one. This also connects to all
// masters, so that no later hedge waits for a handshake.
NodeLink* BarrierClient::select_master(const Round& round, NodeLink* preferred) {
  const MonotonicTime now = runtime_.get_time();
  const auto get_rank = [&](const NodeLink* master) {
    const bool shares_rack = !round.asked_masters.empty() &&
                             master->get_node().rack == round.asked_masters[0]->get_node().rack;
    return std::tuple(master->is_demoted(now), master != preferred, shares_rack);
  };
  NodeLink* best = nullptr;
  for (NodeLink* master : masters_) {
    master->get_control_channel().rpc.start_connecting();
    if (master->is_silent()) health_.start_probe(*master, now);
    if (master->is_silent() || std::ranges::count(round.asked_masters, master) > 0) continue;
    if (best == nullptr || get_rank(master) < get_rank(best)) best = master;
  }
  return best;
}

Task<> BarrierClient::ask_master(Round& round, NodeLink& master) {
  const MonotonicTime send_time = runtime_.get_time();
  const ReadBarrierRequest request = std::exchange(next_request_, {});
  // A round of the usual latency causes no probe.
  Result<BarrierPosition> position = co_await health_.call_node(
      master, master.get_control_channel(), request, hedge_timer_.get_delay(),
      master.is_connected() ? kRequestTimeout : kConnectingTimeout);
  const MonotonicTime now = runtime_.get_time();
  if (position) {
    round.position = *position;
    NodeLink& oldest = *round.pending_masters.front();
    if (&oldest != &master && 2 * (now - send_time) < hedge_timer_.get_mean_latency()) {
      fastest_master_ = &master;
    }
    hedge_timer_.record_latency(now - send_time);
    if (&oldest != &master && oldest.record_lost_hedge(now)) health_.demote_node(oldest);
  } else {
    round.error = std::move(position.error());
    health_.demote_node(master);
  }
  std::erase(round.pending_masters, &master);
  round.request_finished.notify_all();
}

}  // namespace quorumfs::node
