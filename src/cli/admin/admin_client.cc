#include "cli/admin/admin_client.h"

#include <algorithm>

#include "base/text.h"
#include "client/routing/query_answer.h"

namespace quorumfs::cli {
namespace {

// Orders nodes by how current their view of the cluster is.
auto rank_source(const NodeStatus& status) {
  return std::tuple(status.state == NodeState::serving, status.node.role == NodeRole::master,
                    status.applied_txid);
}

// Applies the membership of the most current node to all statuses.
void mark_voters(std::vector<NodeStatus>& statuses) {
  const std::vector<NodeId> non_voters = std::ranges::max(statuses, {}, rank_source).non_voters;
  for (NodeStatus& status : statuses) {
    status.is_voter = std::ranges::count(non_voters, status.node.id) == 0;
  }
}

}  // namespace

Result<NodeDescriptor> AdminClient::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes_, name, &NodeDescriptor::name);
  if (node != nodes_.end()) return *node;
  return make_error(ErrorCode::not_found, R"(no node is named "{}")", escape_bytes(name));
}

RpcChannel& AdminClient::get_channel(const NodeDescriptor& node) {
  return channels_.try_emplace(node.name, runtime_, network_, node, TrafficClass::control)
      .first->second;
}

Task<std::vector<NodeStatus>> AdminClient::fetch_statuses(std::vector<NodeDescriptor> nodes) {
  const auto responses = co_await call_nodes(nodes, GetStatusRequest{});
  std::vector<NodeStatus> statuses;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<NodeStatus>& response = responses[index];
    statuses.push_back(
        response ? *response
                 : NodeStatus{.node = nodes[index], .state_reason = to_string(response.error())});
  }
  co_return statuses;
}

// The membership decides which masters exist. Read nodes are known only from configuration files,
// of which ours may be the newer.
Task<> AdminClient::refresh_topology(RpcChannel& channel) {
  const auto topology = co_await channel.call(GetTopologyRequest{}, kStatusTimeout);
  if (!topology || std::ranges::count(*topology, NodeRole::master, &NodeDescriptor::role) == 0) {
    co_return;
  }
  std::erase_if(nodes_, [&](const NodeDescriptor& node) {
    return node.role == NodeRole::master &&
           std::ranges::count(*topology, node.name, &NodeDescriptor::name) == 0;
  });
  for (const NodeDescriptor& node : *topology) {
    if (!find_node(node.name)) nodes_.push_back(node);
  }
}

Task<ClusterStatus> AdminClient::fetch_cluster_status() {
  const std::vector<NodeDescriptor> previous_nodes = nodes_;
  ClusterStatus cluster{.nodes = co_await fetch_statuses()};
  const NodeStatus source = std::ranges::max(cluster.nodes, {}, rank_source);
  mark_voters(cluster.nodes);
  // A node that is not serving may know only the membership of its last checkpoint.
  if (source.state != NodeState::serving) co_return cluster;

  RpcChannel& channel = get_channel(source.node);
  co_await refresh_topology(channel);
  std::erase_if(cluster.nodes,
                [&](const NodeStatus& status) { return !find_node(status.node.name); });
  std::vector<NodeDescriptor> new_nodes = nodes_;
  for (const NodeDescriptor& node : previous_nodes) std::erase(new_nodes, node);
  std::ranges::move(co_await fetch_statuses(new_nodes), std::back_inserter(cluster.nodes));
  mark_voters(cluster.nodes);

  const query::GetVolumeUsage usage_query{channel.get_peer_version() >= kChunkQueryWireVersion};
  const auto usage = client::take_answer<VolumeUsage>(
      co_await channel.call(QueryRequest{.query = usage_query}, kStatusTimeout));
  if (usage) cluster.usage = *usage;
  co_return cluster;
}

}  // namespace quorumfs::cli
