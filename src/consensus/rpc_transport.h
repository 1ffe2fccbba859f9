#pragma once

#include <absl/container/flat_hash_map.h>

#include "consensus/command_sharing.h"
#include "consensus/transport.h"
#include "protocol/rpc_channel.h"
#include "protocol/rpc_server.h"

namespace quorumfs::consensus {

// Exchanges messages over one control connection per peer, and serves the clients' subscriptions.
class RpcTransport final : public Transport {
 public:
  RpcTransport(Runtime& runtime, Network& network, RpcServer& server,
               CommandSharing::Receiver receiver);

  bool send_envelope(const NodeDescriptor& node, const Envelope& envelope) override;
  void send_to_subscriber(SubscriberId subscriber,
                          const DirectAcknowledgement& acknowledgement) override;
  size_t get_queued_size(NodeId id) const override;
  void close_connection(NodeId id) override { channels_.erase(id); }

 private:
  using Responder = RpcServer::PartialResponder<SubscribeAcknowledgementsRequest>;

  Task<Result<EmptyResponse>> handle_subscription(const PeerIdentity& peer,
                                                  SubscribeAcknowledgementsRequest request,
                                                  Responder responder);

  Runtime& runtime_;
  Network& network_;
  CommandSharing::Channels channels_;
  CommandSharing sharing_;
  absl::flat_hash_map<SubscriberId, const Responder*> subscriptions_;  // The newest of each.
};

}  // namespace quorumfs::consensus
