#include "client/routing/commit_path_policy.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace quorumfs::client {
namespace {

// The interval between trials doubles with each point of the score, up to 128 mutations.
constexpr int kMinTrialInterval = 4;
constexpr int kMaxScore = 5;

// The direct path costs more messages, so it must be faster by this factor.
constexpr double kMaxLatencyRatio = 0.95;

}  // namespace

CommitPath CommitPathPolicy::select_path() {
  if (--calls_until_trial_ > 0) return get_preferred_path();
  // An odd interval does not keep hitting the same step of a program's loop.
  calls_until_trial_ = (kMinTrialInterval << std::abs(score_)) - 1;
  return score_ > 0 ? CommitPath::ordinary : CommitPath::direct;
}

void CommitPathPolicy::record_latency(CommitPath path, Duration latency) {
  if (path == get_preferred_path()) {
    preferred_latency_ = latency;
    return;
  }
  Duration other_latency = std::exchange(preferred_latency_, {});
  if (other_latency == 0s) return;
  if (path == CommitPath::ordinary) std::swap(latency, other_latency);
  const bool has_direct_path_won = latency < other_latency * kMaxLatencyRatio;
  score_ = std::clamp(score_ + (has_direct_path_won ? 1 : -1), -kMaxScore, kMaxScore);
  calls_until_trial_ = std::min(calls_until_trial_, (kMinTrialInterval << std::abs(score_)) - 1);
}

}  // namespace quorumfs::client
