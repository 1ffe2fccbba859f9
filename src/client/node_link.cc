#include "client/node_link.h"

#include <algorithm>

namespace quorumfs::client {
namespace {

constexpr size_t kMaxBulkChannelCount = 4;
constexpr size_t kBusyChannelCallCount = 2;
// Only a transfer of this many calls for each channel repays another handshake.
constexpr size_t kMinCallsPerChannel = 32;
// Also the time that a node gets to catch up after it was silent.
constexpr Duration kDemotionDuration = 1s;
constexpr Duration kMinOutageDuration = 1s;
constexpr int kAllowanceDecayDivisor = 10;
constexpr Duration kSilentProbeInterval = 50ms;
constexpr size_t kMaxLostHedgeCount = 3;
constexpr Duration kLostHedgeWindow = 1s;

}  // namespace

NodeLink::NodeLink(Runtime& runtime, Network& network, const NodeDescriptor& node)
    : runtime_(runtime),
      network_(network),
      control_(runtime, network, node, TrafficClass::control) {}

NodeLink::Channel& NodeLink::select_bulk_channel() {
  const auto best = std::ranges::min_element(bulk_channels_, {}, &Channel::call_count);
  const size_t max_channel_count =
      std::min(1 + total_bulk_call_count_++ / kMinCallsPerChannel, kMaxBulkChannelCount);
  if (best != bulk_channels_.end() &&
      (best->call_count < kBusyChannelCallCount || bulk_channels_.size() == max_channel_count)) {
    return *best;
  }
  return bulk_channels_.emplace_back(runtime_, network_, get_node(), TrafficClass::bulk);
}

size_t NodeLink::get_bulk_call_count() const {
  size_t call_count = 0;
  for (const Channel& channel : bulk_channels_) call_count += channel.call_count;
  return call_count;
}

void NodeLink::reset_connections() {
  control_.rpc.reset_connection();
  for (Channel& channel : bulk_channels_) channel.rpc.reset_connection();
}

void NodeLink::record_response(MonotonicTime now) {
  if (std::exchange(is_silent_, false)) demotion_end_time_ = now + kDemotionDuration;
  is_handshake_overdue_ = false;
  ++response_count_;
}

bool NodeLink::record_lost_hedge(MonotonicTime now) {
  if (now >= lost_hedge_reset_time_) {
    lost_hedge_count_ = 0;
    lost_hedge_reset_time_ = now + kLostHedgeWindow;
  }
  return ++lost_hedge_count_ == kMaxLostHedgeCount;
}

void NodeLink::demote(MonotonicTime now) {
  ++demotion_count_;
  demotion_end_time_ = now + kDemotionDuration;
}

void NodeLink::mark_silent(MonotonicTime now, Error reason) {
  if (!std::exchange(is_silent_, true)) down_time_ = now + kMinOutageDuration;
  if (reason.code != ErrorCode::timeout) down_time_ = now;
  is_handshake_overdue_ |= reason.code == ErrorCode::timeout && !is_connected();
  silence_reason_ = std::move(reason);
}

Duration NodeLink::get_probe_allowance(MonotonicTime now) const {
  return std::max(probe_allowance_ - (now - probe_allowance_time_) / kAllowanceDecayDivisor,
                  Duration());
}

void NodeLink::record_probe_latency(MonotonicTime now, Duration latency) {
  if (is_master() || is_down(now)) return;
  probe_allowance_ = std::clamp(2 * latency, get_probe_allowance(now), kMinOutageDuration);
  probe_allowance_time_ = now;
}

void NodeLink::record_refused_query(MonotonicTime now) {
  out_of_service_time_ = std::min(out_of_service_time_, now + kMinOutageDuration);
}

bool NodeLink::begin_probe(MonotonicTime now) {
  if (now < next_probe_time_) return false;
  next_probe_time_ = MonotonicTime::max();
  return true;
}

void NodeLink::end_probe(MonotonicTime now) {
  next_probe_time_ = is_silent_ ? now + kSilentProbeInterval : now;
}

}  // namespace quorumfs::client
