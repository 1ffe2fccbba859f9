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

std::vector<NodeDescriptor> select_rack(std::vector<NodeDescriptor> nodes, std::string_view rack) {
  std::erase_if(nodes, [&](const NodeDescriptor& node) { return node.rack != rack; });
  return nodes;
}

size_t count_predecessors(std::span<const NodeDescriptor> nodes, const NodeDescriptor& self) {
  return std::ranges::count_if(nodes,
                               [&](const NodeDescriptor& node) { return node.id < self.id; });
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
  const std::vector<NodeDescriptor> peers = select_role(nodes, self.role);
  const size_t index = count_predecessors(peers, self);
  const size_t index_in_rack = count_predecessors(select_rack(peers, self.rack), self);
  std::vector<NodeDescriptor> ranking;
  const auto add_node = [&](const NodeDescriptor& node) {
    if (node.id != self.id && std::ranges::count(ranking, node) == 0) ranking.push_back(node);
  };
  const auto add_rotated = [&](const std::vector<NodeDescriptor>& group, size_t first_index) {
    for (size_t offset = 0; offset < group.size(); ++offset) {
      add_node(group[(first_index + offset) % group.size()]);
    }
  };
  const auto add_tier = [&](const std::vector<NodeDescriptor>& tier) {
    add_rotated(select_rack(tier, self.rack), index_in_rack);
    add_rotated(tier, index);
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
