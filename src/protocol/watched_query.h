#pragma once

#include "protocol/client_messages.h"
#include "protocol/subscription_messages.h"

namespace quorumfs {

struct WatchedQueryResponse {
  QueryResponse response;
  // Those of `response.inodes` that the subscription watches from now on, with their claims.
  std::vector<InodeClaim> watches;
};

// A query that also watches the inodes of its response, which saves the client an update. It goes
// to the node of a subscription that has had a ClaimReport, on the same connection.
struct WatchedQueryRequest {
  static constexpr MessageType kType{121};
  using Response = WatchedQueryResponse;

  QueryRequest request;
  bool needs_barrier = false;  // At a read node. See StrictQueryRequest.
  uint64_t subscription = 0;
};

}  // namespace quorumfs
