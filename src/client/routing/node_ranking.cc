#include "client/routing/node_ranking.h"

#include <algorithm>

#include "protocol/barrier_messages.h"
#include "protocol/health/slow_nodes.h"

namespace quorumfs::client {
namespace {

constexpr size_t kLocalNodeCount = 2;
// The first request includes the handshake.
constexpr int kSampleRequestCount = 3;
constexpr Duration kSampleTimeout = 1s;

bool is_in_rack(const NodeLink& link, std::string_view rack) {
  return !rack.empty() && link.get_node().rack == rack;
}

Task<Status> sample_node(HealthMonitor& health, NodeSample& sample) {
  NodeLink& link = *sample.link;
  for (int count = 0; count < kSampleRequestCount; ++count) {
    const MonotonicTime send_time = health.get_runtime().get_time();
    // Unlike call_node, this outlasts the silence of a distant node's first handshake.
    const auto load =
        co_await link.get_control_channel().rpc.call(GetReadLoadRequest{}, kSampleTimeout);
    health.record_outcome(link, load ? Status() : load.error(), send_time);
    sample.client_count = QFS_CO_TRY(load).client_count;
    const Duration round_trip = health.get_runtime().get_time() - send_time;
    sample.round_trip = std::min(sample.round_trip.value_or(round_trip), round_trip);
  }
  co_return {};
}

}  // namespace

std::vector<NodeLink*> rank_links(std::span<NodeLink* const> links, const NodeDescriptor* preferred,
                                  std::string_view rack, Random& random) {
  std::vector<NodeLink*> ranking;
  for (NodeLink* link : links) {
    ranking.insert(ranking.begin() + random.draw_index(ranking.size() + 1), link);
  }
  auto next = ranking.begin();
  const auto count_ranked = [&] { return static_cast<size_t>(next - ranking.begin()); };
  const auto take_match = [&](auto matches) {
    const auto match = std::find_if(next, ranking.end(), matches);
    if (match == ranking.end()) return false;
    std::iter_swap(next++, match);
    return true;
  };
  take_match(
      [&](NodeLink* link) { return preferred != nullptr && link->get_node() == *preferred; });
  while (count_ranked() < kLocalNodeCount &&
         take_match([&](NodeLink* link) { return is_in_rack(*link, rack); })) {
  }
  const auto has_new_rack = [&](NodeLink* link) {
    return std::none_of(ranking.begin(), next, [&](NodeLink* earlier) {
      return earlier->get_node().rack == link->get_node().rack;
    });
  };
  while (count_ranked() < kPreferredReadNodeCount && take_match(has_new_rack)) {
  }
  return ranking;
}

Task<std::vector<NodeSample>> sample_nodes(HealthMonitor& health, std::vector<NodeLink*> links) {
  std::vector<NodeSample> samples;
  samples.reserve(links.size());
  std::vector<Task<Status>> requests;
  requests.reserve(links.size());
  for (NodeLink* link : links) requests.push_back(sample_node(health, samples.emplace_back(link)));
  std::ignore = co_await run_concurrently(std::move(requests));
  co_return samples;
}

void sort_samples(std::vector<NodeSample>& samples, std::string_view rack) {
  Duration shortest = kSampleTimeout;
  for (const NodeSample& sample : samples) {
    shortest = std::min(shortest, sample.round_trip.value_or(shortest));
  }
  const auto get_class = [&](const NodeSample& sample) {
    return std::tuple(!sample.round_trip, !is_in_rack(*sample.link, rack),
                      is_much_longer(sample.round_trip.value_or(shortest), shortest));
  };
  std::ranges::sort(samples, {}, [&](const NodeSample& sample) {
    return std::pair(get_class(sample), sample.client_count);
  });
  const auto standby = std::ranges::find_if(samples, [&](const NodeSample& sample) {
    return get_class(sample) == get_class(samples[0]) &&
           sample.link->get_node().rack != samples[0].link->get_node().rack;
  });
  if (standby != samples.end()) std::rotate(samples.begin() + 1, standby, standby + 1);
}

}  // namespace quorumfs::client
