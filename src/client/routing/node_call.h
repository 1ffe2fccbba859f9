// Requests that only one node can answer, because they wait there or use state that it keeps.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/routing/router.h"

namespace quorumfs::client {

// Returns the first node for `destination` that `is_acceptable` and is neither silent nor demoted,
// or else the first acceptable one that is only demoted, or null. It probes the silent ones.
NodeLink* select_node(Router& router, Destination destination,
                      absl::FunctionRef<bool(const NodeLink&)> is_acceptable);

// As HealthMonitor::call_node. A node that refuses `request` is demoted.
template <typename Request>
Task<Result<typename Request::Response>> call_node(Router& router, NodeLink& link,
                                                   const Request& request, Duration wait) {
  constexpr Duration kResponseTimeout = 2s;
  auto response =
      co_await router.call_node(link, link.get_control_channel(), request, wait, kResponseTimeout);
  if (!response && !link.is_silent() && !response.has_error(ErrorCode::not_found)) {
    router.demote_node(link);
  }
  co_return response;
}

}  // namespace quorumfs::client
