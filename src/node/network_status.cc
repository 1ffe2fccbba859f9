#include "node/network_status.h"

namespace quorumfs::node {

void append_network_status(const Network& network, NodeStatus& status) {
  const NetworkStatistics statistics = network.get_statistics();
  const uint64_t limit = statistics.max_client_connection_count;
  status.metrics.emplace_back("credential_expiry_timestamp_seconds",
                              to_seconds(statistics.credential_expiry_time.time_since_epoch()));
  status.metrics.emplace_back("connections", statistics.connection_count);
  status.metrics.emplace_back("max_client_connections", limit);
  status.metrics.emplace_back("refused_connections_total", statistics.refused_connection_count);
  if (limit != 0 && statistics.connection_count >= limit) {
    status.problems.push_back(fmt::format(
        "refuses new clients, because its limit on open files allows only {} connections", limit));
  }
}

}  // namespace quorumfs::node
