#include "protocol/health/node_link.h"

#include <algorithm>

#include "protocol/admin_messages.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxBulkChannelCount = 4;
constexpr size_t kBusyChannelCallCount = 2;
// Only a transfer of this many calls for each channel repays another handshake.
constexpr size_t kMinCallsPerChannel = 32;

}  // namespace

NodeLink::NodeLink(Runtime& runtime, Network& network, const NodeDescriptor& node,
                   const PeerPolicy& policy)
    : runtime_(runtime),
      network_(network),
      policy_(policy),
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

MonotonicTime NodeLink::get_transfer_stall_time() const {
  MonotonicTime time = control_.rpc.get_progress().get_transfer_stall_time();
  for (const Channel& channel : bulk_channels_) {
    time = std::max(time, channel.rpc.get_progress().get_transfer_stall_time());
  }
  return time;
}

Duration NodeLink::get_round_trip() const {
  const Channel& channel =
      is_connected() || bulk_channels_.empty() ? control_ : bulk_channels_.front();
  return std::min(channel.rpc.get_progress().get_round_trip(), min_latency_);
}

void NodeLink::reset_connections() {
  control_.rpc.reset_connection();
  for (Channel& channel : bulk_channels_) channel.rpc.reset_connection();
}

void NodeLink::record_response(MonotonicTime now) {
  if (std::exchange(is_silent_, false)) {
    extend_demotion(now + policy_.demotion_duration);
    if (const Duration max_delay = std::min(now - silence_time_, policy_.max_return_delay);
        max_delay > policy_.demotion_duration) {
      extend_demotion(now + runtime_.get_random().draw_duration(0s, max_delay));
    }
    // A machine that has rebooted resets an old connection only when it receives something on it.
    for (Channel& channel : bulk_channels_) {
      if (channel.rpc.is_connected()) channel.rpc.send(PingRequest{});
    }
  }
  is_handshake_overdue_ = false;
  ++response_count_;
}

bool NodeLink::record_lost_hedge(MonotonicTime now) {
  if (now >= lost_hedge_reset_time_) {
    lost_hedge_count_ = 0;
    lost_hedge_reset_time_ = now + policy_.demotion_duration;
  }
  return ++lost_hedge_count_ == policy_.max_lost_hedge_count;
}

void NodeLink::demote(MonotonicTime now) {
  ++demotion_count_;
  extend_demotion(now + policy_.demotion_duration);
}

void NodeLink::mark_silent(MonotonicTime now, Error reason) {
  if (!std::exchange(is_silent_, true)) silence_time_ = now;
  is_handshake_overdue_ |= reason.code == ErrorCode::timeout && !is_connected();
  silence_reason_ = std::move(reason);
}

Duration NodeLink::get_probe_allowance(MonotonicTime now) const {
  const Duration age = std::min(now - probe_allowance_time_, policy_.allowance_lifetime);
  return std::chrono::round<Duration>(
      probe_allowance_ * (1 - to_seconds(age) / to_seconds(policy_.allowance_lifetime)));
}

Duration NodeLink::get_allowance_step() const {
  return is_master() ? policy_.master_allowance_step : policy_.read_node_allowance_step;
}

// A request passes through the queues that delayed the probe several times.
Duration NodeLink::get_congestion_delay(MonotonicTime now) const {
  return 3 * std::max(get_probe_allowance(now) - get_allowance_step(), Duration());
}

void NodeLink::record_probe_latency(MonotonicTime now, Duration latency,
                                    Duration common_allowance) {
  // One very late probe shows an outage. Only an overload or the distance delays the next one too.
  const bool is_very_late = latency >= policy_.max_probe_sample;
  if (!std::exchange(was_probe_very_late_, is_very_late) && is_very_late) return;
  const Duration allowance = get_probe_allowance(now);
  const Duration limit = 4 * common_allowance + get_allowance_step();
  if (2 * latency <= allowance) return;
  probe_allowance_ = std::min({2 * latency, limit, policy_.max_allowance});
  probe_allowance_time_ = now;
}

bool NodeLink::is_down(MonotonicTime now, Duration minimum_silence) const {
  return is_silent_ &&
         (silence_reason_.code != ErrorCode::timeout || now - silence_time_ >= minimum_silence);
}

bool NodeLink::has_query_outage(MonotonicTime now) const {
  return is_down(now, policy_.min_query_outage) || now >= query_outage_time_;
}

bool NodeLink::has_transfer_outage(MonotonicTime now) const {
  return is_down(now, policy_.min_transfer_outage) || now < transfer_resume_time_;
}

void NodeLink::suspend_transfers(MonotonicTime now) {
  transfer_resume_time_ = now + policy_.transfer_suspension;
}

void NodeLink::record_transfer(MonotonicTime now) {
  transfer_time_ = now;
  transfer_resume_time_ = now;
}

void NodeLink::record_refused_query(MonotonicTime now) {
  query_outage_time_ = std::min(query_outage_time_, now + policy_.min_query_outage);
}

bool NodeLink::begin_probe(MonotonicTime now) {
  if (now < next_probe_time_) return false;
  next_probe_time_ = MonotonicTime::max();
  probe_start_time_ = now;
  return true;
}

void NodeLink::end_probe(MonotonicTime now) {
  next_probe_time_ = is_silent_ ? now + policy_.silent_probe_interval : now;
  last_probe_duration_ = now - probe_start_time_;
}

Duration NodeLink::get_probe_delay(MonotonicTime now) const {
  const bool is_probing = next_probe_time_ == MonotonicTime::max();
  return std::max(last_probe_duration_, is_probing ? now - probe_start_time_ : Duration());
}

}  // namespace quorumfs
