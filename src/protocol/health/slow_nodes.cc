#include "protocol/health/slow_nodes.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kLatencyTolerance = 5ms;
constexpr Duration kRequestTimeout = 900ms;  // A longer one would reset a silent connection.
// Exceeds the interval between the comparisons of any caller, each of which renews it.
constexpr Duration kDemotionDuration = 20s;

}  // namespace

bool is_much_longer(Duration latency, Duration other) {
  return latency > 2 * other + kLatencyTolerance;
}

Task<> demote_slow_nodes(Runtime& runtime, std::vector<NodeLink*> links) {
  std::vector<std::pair<NodeLink*, Duration>> latencies;
  Duration min_latency = Duration::max();
  for (NodeLink* link : links) {
    if (!link->is_connected() || link->is_silent()) continue;
    const Result<Duration> reported =
        co_await link->get_control_channel().rpc.call(GetNodeLatencyRequest{}, kRequestTimeout);
    if (!reported) continue;
    const Duration latency = std::clamp<Duration>(*reported, 0s, 1min) + link->get_round_trip();
    latencies.emplace_back(link, latency);
    min_latency = std::min(min_latency, latency);
    if (*reported <= kMaxNormalLatency) {
      latencies.pop_back();
      break;
    }
  }
  for (const auto& [link, latency] : latencies) {
    if (is_much_longer(latency, min_latency)) {
      link->extend_demotion(runtime.get_time() + kDemotionDuration);
    }
  }
}

}  // namespace quorumfs
