#include "node/direct_path_budget.h"

#include <algorithm>
#include <utility>

namespace quorumfs::node {
namespace {

struct LoadRange {
  double spare = 0;  // Up to this load, the share is 1.
  double full = 0;   // From this load on, it is 0.

  double compute_share(double load) const {
    return std::clamp((full - load) / (full - spare), 0.0, 1.0);
  }
};

constexpr LoadRange kUtilizationPercent{70, 85};
// The packets of a direct command are not shared with other commands, and most of them pass through
// the sequencer's network interface. The utilization of its loop does not show that cost.
constexpr LoadRange kCommandsPerSecond{4000, 8000};
// The sequencer sends the data of a direct command to every master. See CommandSharing.
constexpr LoadRange kBytesPerSecond{24 * kMiB, 48 * kMiB};
constexpr Duration kRateInterval = 200ms;

}  // namespace

void DirectPathBudget::record_commands(MonotonicTime now, size_t command_count,
                                       uint64_t data_size) {
  interval_data_size_ += data_size;
  interval_command_count_ += command_count;
  if (now < interval_start_time_ + kRateInterval) return;
  const double seconds = to_seconds(now - std::exchange(interval_start_time_, now));
  commands_per_second_ = static_cast<double>(std::exchange(interval_command_count_, 0)) / seconds;
  bytes_per_second_ = static_cast<double>(std::exchange(interval_data_size_, 0)) / seconds;
}

double DirectPathBudget::compute_share(double sequencer_utilization_percent) const {
  return std::min({kUtilizationPercent.compute_share(sequencer_utilization_percent),
                   kCommandsPerSecond.compute_share(commands_per_second_),
                   kBytesPerSecond.compute_share(bytes_per_second_)});
}

}  // namespace quorumfs::node
