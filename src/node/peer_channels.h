#pragma once

#include <map>

#include "consensus/log_entry.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::node {

// Connections to the other voting masters, for infrequent requests to all of them.
class PeerChannels {
 public:
  template <typename Request>
  using Responses = std::map<std::string, typename Request::Response>;

  // `membership` outlives this object and may change between calls.
  PeerChannels(Runtime& runtime, Network& network, NodeId self,
               const consensus::Membership& membership)
      : runtime_(runtime), network_(network), self_(self), membership_(membership) {}

  // Returns the successful responses by node name.
  template <typename Request>
  Task<Responses<Request>> call_all(Request request, Duration timeout) {
    Responses<Request> responses;
    TaskScope calls;
    for (auto& channel : list_channels()) {
      calls.spawn(call_peer(std::move(channel), request, timeout, responses));
    }
    co_await calls.join_all();
    co_return responses;
  }

  size_t get_voter_count() const;
  size_t get_majority_size() const { return get_voter_count() / 2 + 1; }

 private:
  template <typename Request>
  static Task<> call_peer(std::shared_ptr<RpcChannel> channel, const Request& request,
                          Duration timeout, Responses<Request>& responses) {
    auto response = co_await channel->call(request, timeout);
    if (response) responses.emplace(channel->get_node().name, std::move(*response));
  }

  std::vector<std::shared_ptr<RpcChannel>> list_channels();

  Runtime& runtime_;
  Network& network_;
  const NodeId self_;
  const consensus::Membership& membership_;
  std::vector<std::shared_ptr<RpcChannel>> channels_;
};

}  // namespace quorumfs::node
