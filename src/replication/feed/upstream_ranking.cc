#include "replication/feed/upstream_ranking.h"

#include <algorithm>

namespace quorumfs::replication {
namespace {

constexpr size_t kRelayCacheCount = 4;

std::vector<NodeDescriptor> select_role(std::span<const NodeDescriptor> nodes, NodeRole role) {
  std::vector<NodeDescriptor> selected;
  for (const NodeDescriptor& node : nodes) {
    if (node.role == role) selected.push_back(node);
  }
  std::ranges::sort(selected, {}, &NodeDescriptor::id);
  return selected;
}

std::vector<NodeDescriptor> select_relays(std::span<const NodeDescriptor> nodes,
                                          size_t cache_index) {
  std::vector<NodeDescriptor> relays = select_role(nodes, NodeRole::slave);
  if (relays.empty() && cache_index >= kRelayCacheCount) {
    relays = select_role(nodes, NodeRole::cache);
    relays.resize(kRelayCacheCount);
  }
  return relays;
}

}  // namespace

std::vector<NodeDescriptor> rank_upstreams(const NodeDescriptor& self,
                                           std::span<const NodeDescriptor> nodes,
                                           std::span<const std::string> preferred_names) {
  const size_t index = std::ranges::count_if(nodes, [&](const NodeDescriptor& node) {
    return node.role == self.role && node.id < self.id;
  });
  std::vector<NodeDescriptor> ranking;
  const auto add_node = [&](const NodeDescriptor& node) {
    if (node.id != self.id && std::ranges::count(ranking, node) == 0) ranking.push_back(node);
  };
  const auto add_tier = [&](std::vector<NodeDescriptor> tier) {
    if (tier.empty()) return;
    std::ranges::rotate(tier, tier.begin() + index % tier.size());
    for (const NodeDescriptor& node : tier) {
      if (node.rack == self.rack) add_node(node);
    }
    std::ranges::for_each(tier, add_node);
  };

  for (const std::string& name : preferred_names) {
    const auto node = std::ranges::find(nodes, name, &NodeDescriptor::name);
    if (node != nodes.end()) add_node(*node);
  }
  if (self.role == NodeRole::cache) add_tier(select_relays(nodes, index));
  add_tier(select_role(nodes, NodeRole::master));
  return ranking;
}

}  // namespace quorumfs::replication
