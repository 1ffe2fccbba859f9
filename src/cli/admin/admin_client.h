#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/queries.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::cli {

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::optional<VolumeUsage> usage;  // Absent if no node is serving.
};

// Sends administrative requests to particular nodes. It needs no session, so it works without a
// quorum.
class AdminClient {
 public:
  // A node that does not answer within this time is reported as unreachable.
  static constexpr Duration kStatusTimeout = 1s;

  AdminClient(Runtime& runtime, Network& network, std::vector<NodeDescriptor> nodes)
      : runtime_(runtime), network_(network), nodes_(std::move(nodes)) {}

  Runtime& get_runtime() { return runtime_; }
  const std::vector<NodeDescriptor>& get_nodes() const { return nodes_; }
  Result<NodeDescriptor> find_node(std::string_view name) const;
  RpcChannel& get_channel(const NodeDescriptor& node);

  // Returns one status for each known node, in order.
  Task<std::vector<NodeStatus>> fetch_statuses() { return fetch_statuses(nodes_); }

  // Like fetch_statuses, and replaces the known nodes by those that the cluster reports.
  Task<ClusterStatus> fetch_cluster_status();

  // Sends `request` to all of `nodes` concurrently. Returns one result for each, in order.
  template <typename Request, typename Response = Result<typename Request::Response>>
  Task<std::vector<Response>> call_nodes(std::vector<NodeDescriptor> nodes, Request request) {
    std::vector<Response> responses(nodes.size());
    const auto call_node = [&](size_t index) -> Task<> {
      responses[index] = co_await get_channel(nodes[index]).call(request, kStatusTimeout);
    };
    TaskScope calls;
    for (size_t index = 0; index < nodes.size(); ++index) calls.spawn(call_node(index));
    co_await calls.join_all();
    co_return responses;
  }

 private:
  Task<std::vector<NodeStatus>> fetch_statuses(std::vector<NodeDescriptor> nodes);
  Task<> refresh_topology(RpcChannel& channel);

  Runtime& runtime_;
  Network& network_;
  std::vector<NodeDescriptor> nodes_;
  std::map<std::string, RpcChannel> channels_;
};

}  // namespace quorumfs::cli
