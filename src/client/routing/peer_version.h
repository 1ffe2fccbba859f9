#pragma once

#include "client/routing/routed_call.h"

namespace quorumfs::client {

// Returns the wire version of the node behind `channel`. Its versions precede its first response,
// so this may send a request.
inline Task<Result<uint32_t>> fetch_peer_version(RpcChannel& channel) {
  if (channel.get_peer_version() == 0) {
    const auto probe = co_await channel.call(GetTopologyRequest{}, RoutedCall::kCopyTimeout);
    if (probe.has_error(ErrorCode::unauthorized) || probe.has_error(ErrorCode::version_mismatch)) {
      co_return probe.error();
    }
    if (probe.has_error(ErrorCode::disconnected) || probe.has_error(ErrorCode::unreachable) ||
        channel.get_peer_version() == 0) {
      co_return Error{ErrorCode::unreachable,
                      probe ? "the connection has closed" : probe.error().message};
    }
  }
  co_return channel.get_peer_version();
}

}  // namespace quorumfs::client
