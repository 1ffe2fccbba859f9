#include "consensus/slowness_detector.h"

#include <algorithm>

namespace quorumfs::consensus {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kSampleLifetime = 400ms;  // The last sample stays.
constexpr Duration kMinSlowDuration = 900ms;

// A probe that follows a late reply reaches the peer while it still runs, so half of the samples of
// a slow sequencer can be short. Its delays also cause the probes, so those of the other masters
// show in fewer samples.
constexpr int kSequencerPercentile = 75;
constexpr int kPeerPercentile = 95;

// The sequencer's round trip must exceed this multiple of the quorum's, plus this delay.
constexpr int kSlowFactor = 4;
constexpr Duration kMinDelay = 4ms;

// Probes are this frequent only while some work stalls, or else one of them takes this long.
constexpr size_t kMinSampleCount = 8;
constexpr Duration kLongRoundTrip = 100ms;

// A loop that waits for a core counts as utilized too, so a busy one needs both.
constexpr double kMinBusyUtilization = 0.4;
constexpr double kMinBusyCpuShare = 0.25;
constexpr double kMinBusyBytesPerSecond = 25e6;  // Of the entries to all followers.

// Long enough for the election that follows.
constexpr Duration kUnhealthyDuration = 1s;

// Bounds the handovers if each master is slow in its turn.
constexpr Duration kMinBackoff = 30s;
constexpr Duration kMaxBackoff = 16min;

// Requires a sample.
Duration compute_percentile(const Peer& peer, int percent) {
  std::vector<Duration> durations;
  durations.reserve(peer.round_trips.size());
  for (const RoundTrip& round_trip : peer.round_trips) durations.push_back(round_trip.duration);
  const auto element = durations.begin() + (std::ssize(durations) - 1) * percent / 100;
  std::ranges::nth_element(durations, element);
  return *element;
}

}  // namespace

void SlownessDetector::record_load(double utilization, double cpu_share) {
  is_loop_busy_ = utilization >= kMinBusyUtilization && cpu_share >= kMinBusyCpuShare;
}

void SlownessDetector::run_step() {
  if (state_.now < check_time_ + kCheckInterval) return;
  const Duration interval = state_.now - std::exchange(check_time_, state_.now);
  for (auto& [id, peer] : state_.peers) {
    std::vector<RoundTrip>& samples = peer.round_trips;
    if (samples.empty()) continue;
    samples.erase(samples.begin(),
                  std::ranges::lower_bound(samples.begin(), samples.end() - 1,
                                           state_.now - kSampleLifetime, {}, &RoundTrip::end_time));
  }
  state_.slow_sequencer = is_sequencer_slow() ? state_.sequencer : NodeId{};
  check_reports(interval);
}

bool SlownessDetector::is_sequencer_slow() const {
  const Peer* sequencer = state_.find_peer(state_.sequencer);
  if (sequencer == nullptr || sequencer->round_trips.empty()) return false;
  const Duration delay = compute_percentile(*sequencer, kSequencerPercentile);
  if (delay <= kMinDelay ||
      (sequencer->round_trips.size() < kMinSampleCount && delay < kLongRoundTrip)) {
    return false;
  }
  return state_.has_quorum_with([&](const Peer& peer) {
    return &peer != sequencer && peer.detector.is_responsive() && !peer.round_trips.empty() &&
           kSlowFactor * compute_percentile(peer, kPeerPercentile) + kMinDelay < delay;
  });
}

bool SlownessDetector::is_saturated(Duration interval) {
  const uint64_t size =
      state_.created_entry_size - std::exchange(checked_entry_size_, state_.created_entry_size);
  const size_t member_count = std::max<size_t>(state_.log.get_membership().members.size(), 1);
  return is_loop_busy_ || static_cast<double>(size * (member_count - 1)) >=
                              kMinBusyBytesPerSecond * to_seconds(interval);
}

void SlownessDetector::check_reports(Duration interval) {
  const auto finds_self_slow = [](const Peer& peer) {
    return peer.finds_self_slow && peer.detector.is_responsive();
  };
  if (is_saturated(interval) || !state_.is_sequencer() ||
      !state_.has_quorum_with(state_.log.get_membership(), false, finds_self_slow)) {
    slow_time_.reset();
    return;
  }
  if (!slow_time_) slow_time_ = state_.now;
  if (state_.now < std::max(*slow_time_ + kMinSlowDuration, handover_time_ + handover_backoff_)) {
    return;
  }
  const bool is_repeated = state_.now < handover_time_ + 2 * handover_backoff_;
  handover_backoff_ = is_repeated ? std::min(2 * handover_backoff_, kMaxBackoff) : kMinBackoff;
  handover_time_ = state_.now;
  state_.slowness_end_time = state_.now + kUnhealthyDuration;
}

}  // namespace quorumfs::consensus
