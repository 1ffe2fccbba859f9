#include "node/disk_health.h"

namespace quorumfs::node {

Status check_disk_reads(const Environment& environment) {
  constexpr Duration kMaxReadDelay = 2s;
  const Duration delay = environment.data_disk.get_delays().read;
  if (delay < kMaxReadDelay) return {};
  return make_error(ErrorCode::unavailable, "the node's disk is stalled: read_seconds={:.1f}",
                    to_seconds(delay));
}

void append_disk_metrics(const Environment& environment, std::vector<Metric>& metrics) {
  const DiskDelays delays = environment.data_disk.get_delays();
  const Duration delay =
      std::max({delays.read, delays.write, environment.log_disk.get_delays().write});
  metrics.emplace_back("disk_stall_seconds", to_seconds(delay));
}

}  // namespace quorumfs::node
