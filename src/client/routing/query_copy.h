#pragma once

#include "client/routing/routed_call.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::client {

// Sends one copy of `request`.
inline Task<Result<QueryResponse>> request_answer(RpcChannel& channel, const QueryRequest& request,
                                                  bool needs_barrier) {
  if (needs_barrier && channel.get_node().role != NodeRole::master) {
    return channel.call(StrictQueryRequest{request}, RoutedCall::kCopyTimeout);
  }
  return channel.call(request, RoutedCall::kCopyTimeout);
}

}  // namespace quorumfs::client
