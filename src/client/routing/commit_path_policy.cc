#include "client/routing/commit_path_policy.h"

#include <algorithm>

#include "base/ids.h"

namespace quorumfs::client {
namespace {

// The direct path needs a connection to every master, which a short-lived client would not repay.
constexpr uint64_t kMinSelectionCount = 16;
// Up to this count the paths alternate, so that one slow sample decides nothing.
constexpr uint64_t kTrialEndCount = 32;
constexpr uint64_t kSamplingInterval = 64;
// The direct path costs more messages, so it must be faster by this factor.
constexpr double kMaxLatencyRatio = 0.95;

}  // namespace

CommitPath CommitPathPolicy::select_path() {
  if (++selection_count_ < kMinSelectionCount) return CommitPath::ordinary;
  const bool is_direct =
      selection_count_ < kTrialEndCount
          ? selection_count_ % 2 == 0
          : is_direct_path_faster() != (selection_count_ % kSamplingInterval == 0);
  return is_direct ? CommitPath::direct : CommitPath::ordinary;
}

bool CommitPathPolicy::is_direct_path_faster() const {
  const auto& [ordinary_latency, direct_latency] = latencies_;
  return direct_latency > 0s && direct_latency < ordinary_latency * kMaxLatencyRatio;
}

void CommitPathPolicy::record_latency(CommitPath path, Duration latency) {
  Duration& average = latencies_[to_underlying(path)];
  // The limit keeps a takeover or a recall from counting against the path.
  average = average == 0s ? latency : average + (std::min(latency, average * 3 / 2) - average) / 4;
  average = std::min(average, 2 * latency);
}

}  // namespace quorumfs::client
