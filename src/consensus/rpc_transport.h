#pragma once

#include <map>

#include "consensus/transport.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::consensus {

// Sends messages over one control connection per peer.
class RpcTransport final : public Transport {
 public:
  RpcTransport(Runtime& runtime, Network& network) : runtime_(runtime), network_(network) {}

  bool send_envelope(const NodeDescriptor& node, const Envelope& envelope) override {
    const auto channel =
        channels_.try_emplace(node.id, runtime_, network_, node, TrafficClass::control).first;
    return channel->second.send(envelope);
  }

  size_t get_queued_size(NodeId id) const override {
    const auto channel = channels_.find(id);
    return channel == channels_.end() ? 0 : channel->second.get_queued_size();
  }

  void close_connection(NodeId id) override { channels_.erase(id); }

 private:
  Runtime& runtime_;
  Network& network_;
  std::map<NodeId, RpcChannel> channels_;
};

}  // namespace quorumfs::consensus
