#include "node/membership_service.h"

#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"

namespace quorumfs::node {
namespace {

// A change that takes longer continues, and the administrator's command asks again.
constexpr Duration kChangeTimeout = 5s;

Task<Result<EmptyResponse>> convert_to_response(Task<Status> task) {
  QFS_CO_TRY(co_await task);
  co_return {};
}

std::vector<NodeDescriptor> list_nodes(const consensus::Membership& membership,
                                       const std::vector<NodeDescriptor>& configured_nodes) {
  if (membership.members.empty()) return configured_nodes;
  std::vector<NodeDescriptor> nodes;
  nodes.reserve(membership.members.size() + configured_nodes.size());
  for (const consensus::Member& member : membership.members) {
    NodeDescriptor& node = nodes.emplace_back(member.node);
    // The membership keeps the rack of the day on which the master joined.
    const auto configured = std::ranges::find(configured_nodes, node.id, &NodeDescriptor::id);
    if (configured != configured_nodes.end()) node.rack = configured->rack;
  }
  for (const NodeDescriptor& node : configured_nodes) {
    if (node.role != NodeRole::master) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

void add_membership_handlers(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                             std::vector<NodeDescriptor> configured_nodes) {
  server.add_request_handler<GetTopologyRequest>(
      kAllCredentials,
      [&log, nodes = std::move(configured_nodes)](
          const PeerIdentity&, GetTopologyRequest) -> Task<Result<std::vector<NodeDescriptor>>> {
        co_return list_nodes(log.get_membership(), nodes);
      });
  server.add_request_handler<AddMasterRequest>(
      kAdminRoles, [&](const PeerIdentity&, AddMasterRequest request) {
        return convert_to_response(
            log.add_member(std::move(request.node), runtime.get_time() + kChangeTimeout));
      });
  server.add_request_handler<RemoveMasterRequest>(
      kAdminRoles, [&](const PeerIdentity&, RemoveMasterRequest request) {
        return convert_to_response(
            log.remove_member(std::move(request.name), runtime.get_time() + kChangeTimeout));
      });
  server.add_request_handler<TrustDiskRequest>(
      kAdminRoles,
      [&](const PeerIdentity&, TrustDiskRequest) { return convert_to_response(log.trust_disk()); });
}

}  // namespace quorumfs::node
