#include "client/routing/write_master_policy.h"

#include <algorithm>

namespace quorumfs::client {
namespace {

// The first write of a round may include a handshake and TCP's slow start, so it does not count.
constexpr int kRoundLength = 4;
// A client with fewer rounds than this would not repay the connections to other masters.
constexpr uint64_t kFirstTrialRound = 4;
constexpr uint64_t kTrialInterval = 32;
// Equal masters keep the clients that prefer them.
constexpr double kMaxLatencyRatio = 0.85;

}  // namespace

size_t WriteMasterPolicy::select_master(std::span<const size_t> masters) {
  if (std::ranges::count(masters, round_master_) == 0) start_round(masters);
  return *round_master_;
}

void WriteMasterPolicy::start_round(std::span<const size_t> masters) {
  sample_count_ = 0;
  total_latency_ = {};
  if (std::ranges::count(masters, best_master_) == 0) best_master_ = masters.front();
  for (const size_t master : masters) {
    const Duration latency = estimates_[master].latency;
    if (latency > 0s && latency < estimates_[*best_master_].latency * kMaxLatencyRatio) {
      best_master_ = master;
    }
  }
  const size_t oldest_master = std::ranges::min(
      masters, {}, [this](size_t master) { return estimates_[master].round_number; });
  const bool is_trial =
      round_number_ >= kFirstTrialRound &&
      (estimates_[oldest_master].latency == 0s || round_number_ % kTrialInterval == 0);
  round_master_ = is_trial ? oldest_master : *best_master_;
}

void WriteMasterPolicy::record_latency(Duration latency) {
  if (!round_master_) return;
  if (sample_count_++ > 0) total_latency_ += latency;
  if (sample_count_ < kRoundLength) return;
  const Duration mean_latency = total_latency_ / (kRoundLength - 1);
  Estimate& estimate = estimates_[*round_master_];
  const bool is_recent = estimate.latency > 0s && estimate.round_number == round_number_;
  estimate.latency = is_recent ? (3 * estimate.latency + mean_latency) / 4 : mean_latency;
  estimate.round_number = ++round_number_;
  round_master_.reset();
}

}  // namespace quorumfs::client
