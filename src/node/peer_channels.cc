#include "node/peer_channels.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace quorumfs::node {

size_t PeerChannels::get_voter_count() const { return consensus::count_voters(membership_); }

std::vector<std::shared_ptr<RpcChannel>> PeerChannels::list_channels() {
  const auto previous_channels = std::exchange(channels_, {});
  for (const consensus::Member& member : membership_.members) {
    if (!member.is_voter || member.node.id == self_) continue;
    const auto previous = std::ranges::find(previous_channels, member.node, &RpcChannel::get_node);
    channels_.push_back(
        previous != previous_channels.end()
            ? *previous
            : std::make_shared<RpcChannel>(runtime_, network_, member.node, TrafficClass::control));
  }
  return channels_;
}

}  // namespace quorumfs::node
