#pragma once

#include "node/node.h"

namespace quorumfs::node {

// Fails with `unavailable` while a read of the data disk is stalled. The node then refuses queries
// and is no upstream, because cached answers would keep clients from leaving it.
Status check_disk_reads(const Environment& environment);

void append_disk_metrics(const Environment& environment, std::vector<Metric>& metrics);

}  // namespace quorumfs::node
