#include "consensus/cluster_clock.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

namespace quorumfs::consensus {
namespace {

// A sample of a peer's clock errs toward the past after a pause, until the next probes replace it.
constexpr Duration kCorrectionDelay = 5s;

using Clocks = absl::InlinedVector<WallTime, kMaxMemberCount>;

Clocks list_sorted_clocks(const ReplicaState& state, WallTime local_time) {
  Clocks clocks{local_time};
  for (const auto& [id, peer] : state.peers) {
    if (peer.clock_offset && peer.detector.is_reachable() &&
        is_voter(state.log.get_membership(), id)) {
      clocks.emplace_back(state.now.time_since_epoch() + *peer.clock_offset);
    }
  }
  std::ranges::sort(clocks);
  return clocks;
}

std::optional<WallTime> find_majority_time(std::span<const WallTime> clocks, size_t majority) {
  for (; clocks.size() >= majority; clocks = clocks.subspan(1)) {
    if (clocks[majority - 1] - clocks[0] <= ClusterClock::kTolerance) return clocks[majority / 2];
  }
  return std::nullopt;
}

}  // namespace

void ClusterClock::run_step(WallTime local_time) {
  const MemoryLog& log = state_.log;
  if (log.get_last() != log.get_base()) {
    last_timestamp_ = log.get_entry(log.get_last().txid)->timestamp;
  }
  step_time_ = state_.now;
  state_.clock_offset = local_time.time_since_epoch() - state_.now.time_since_epoch();

  const Clocks clocks = list_sorted_clocks(state_, local_time);
  const WallTime minimum_time = last_timestamp_ - kTolerance;
  const auto plausible_clock = std::ranges::lower_bound(clocks, minimum_time);
  std::optional<WallTime> agreed_time =
      find_majority_time(clocks, count_voters(log.get_membership()) / 2 + 1);
  for (auto clock = plausible_clock; !agreed_time && agreed_offset_ && clock != clocks.end();
       ++clock) {
    const WallTime expected_time(state_.now.time_since_epoch() + *agreed_offset_);
    if (std::chrono::abs(*clock - expected_time) <= kTolerance) agreed_time = *clock;
  }
  if (agreed_time) agreed_offset_ = agreed_time->time_since_epoch() - state_.now.time_since_epoch();
  WallTime time =
      agreed_time.value_or(plausible_clock == clocks.end() ? last_timestamp_ : *plausible_clock);
  // The local clock is more precise than a sample.
  if (std::chrono::abs(local_time - time) <= kTolerance) time = local_time;
  local_error_ = local_time - time;

  if (time >= minimum_time) {
    correction_time_.reset();
  } else if (!correction_time_) {
    correction_time_ = state_.now;
  }
  const bool is_corrected = correction_time_ && state_.now - *correction_time_ >= kCorrectionDelay;
  state_.wall_time = is_corrected ? time : std::max(time, last_timestamp_);
}

}  // namespace quorumfs::consensus
