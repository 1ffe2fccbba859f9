#include "client/routing/node_call.h"

namespace quorumfs::client {

NodeLink* select_node(Router& router, Destination destination,
                      absl::FunctionRef<bool(const NodeLink&)> is_acceptable) {
  const MonotonicTime now = router.get_runtime().get_time();
  NodeLink* first_demoted = nullptr;
  for (NodeLink* link : router.get_links(destination)) {
    if (link->is_silent()) router.start_probe(*link, now);
    if (link->is_silent() || !is_acceptable(*link)) continue;
    if (!link->is_demoted(now)) return link;
    if (first_demoted == nullptr) first_demoted = link;
  }
  return first_demoted;
}

}  // namespace quorumfs::client
