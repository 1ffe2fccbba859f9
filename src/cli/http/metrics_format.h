#pragma once

#include "protocol/admin_messages.h"

namespace quorumfs::cli {

// Returns the state and the metrics of one node in the Prometheus text format.
std::string format_prometheus_metrics(const NodeStatus& status);

}  // namespace quorumfs::cli
