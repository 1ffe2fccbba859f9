// Requests that only one node can answer, because they wait there or use state that it keeps.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/routing/router.h"

namespace quorumfs::client {

// Returns the first node for `destination` that `is_acceptable` and is neither silent nor demoted,
// or else the first acceptable one that is only demoted, or null. It probes the silent ones.
NodeLink* select_node(Router& router, Destination destination,
                      absl::FunctionRef<bool(const NodeLink&)> is_acceptable);

// Updates the health of `link` from the outcome of a request that was sent at `send_time`.
void record_outcome(Router& router, NodeLink& link, const Status& status, MonotonicTime send_time);

// Sends `request` to `link`, which may hold it for `wait` by design. Fails as soon as the node is
// found silent. Such a long poll causes no probes until it is overdue, so that idle clients cost
// the nodes nothing; any other request does.
template <typename Request>
Task<Result<typename Request::Response>> call_node(Router& router, NodeLink& link,
                                                   const Request& request, Duration wait) {
  constexpr Duration kResponseTimeout = 2s;
  Router::Observer observer;
  router.add_observer(observer);
  std::optional<NodeLink::ChannelUse> monitored_use;
  if (wait == 0s) {
    monitored_use.emplace(link.get_control_channel());
    router.start_monitoring(link, RequestClass::query);
  }

  const MonotonicTime send_time = router.get_runtime().get_time();
  std::optional<Result<typename Request::Response>> response;
  const auto exchange = [&]() -> Task<> {
    response = co_await link.get_control_channel().rpc.call(request, wait + kResponseTimeout);
    observer.notifier.notify_all();
  };
  TaskScope scope;
  scope.spawn(exchange());
  while (!response && !link.is_silent()) co_await observer.notifier.wait();
  if (!response) co_return link.get_silence_reason();
  record_outcome(router, link, *response ? Status() : response->error(), send_time);
  co_return std::move(*response);
}

}  // namespace quorumfs::client
