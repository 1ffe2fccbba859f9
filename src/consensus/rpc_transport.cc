#include "consensus/rpc_transport.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::consensus {

RpcTransport::RpcTransport(Runtime& runtime, Network& network, RpcServer& server,
                           CommandSharing::Receiver receiver)
    : runtime_(runtime),
      network_(network),
      sharing_(runtime, server, channels_, std::move(receiver)) {
  server.add_request_handler<SubscribeAcknowledgementsRequest>(
      kAllCredentials, std::bind_front(&RpcTransport::handle_subscription, this));
}

bool RpcTransport::send_envelope(const NodeDescriptor& node, const Envelope& envelope) {
  const auto channel =
      channels_.try_emplace(node.id, runtime_, network_, node, TrafficClass::control).first;
  const uint32_t version = channel->second.get_peer_version();
  if (std::holds_alternative<Heartbeat>(envelope.message) &&
      version < Heartbeat::kSlownessWireVersion) {
    Envelope compatible_envelope = envelope;
    auto& heartbeat = std::get<Heartbeat>(compatible_envelope.message);
    heartbeat.is_receiver_slow = false;
    if (version < Heartbeat::kLogSizeWireVersion) heartbeat.log_size = 0;
    return channel->second.send(compatible_envelope);
  }
  return sharing_.send_envelope(node.id, envelope);
}

void RpcTransport::send_to_subscriber(SubscriberId subscriber,
                                      const DirectAcknowledgement& acknowledgement) {
  const auto subscription = subscriptions_.find(subscriber);
  if (subscription != subscriptions_.end()) subscription->second->send_response(acknowledgement);
}

size_t RpcTransport::get_queued_size(NodeId id) const {
  const auto channel = channels_.find(id);
  return channel == channels_.end() ? 0 : channel->second.get_queued_size();
}

Task<Result<EmptyResponse>> RpcTransport::handle_subscription(
    const PeerIdentity& /*peer*/, SubscribeAcknowledgementsRequest request, Responder responder) {
  subscriptions_[request.subscriber] = &responder;
  const absl::Cleanup unsubscribe = [&] {
    const auto subscription = subscriptions_.find(request.subscriber);
    if (subscription != subscriptions_.end() && subscription->second == &responder) {
      subscriptions_.erase(subscription);
    }
  };
  co_await runtime_.sleep_for(SubscribeAcknowledgementsRequest::kLifetime);
  co_return EmptyResponse{};
}

}  // namespace quorumfs::consensus
