#include "protocol/health/health_monitor.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/admin_messages.h"

namespace quorumfs {
namespace {

// TCP, TLS and the traffic class take one each, then comes the probe, and one is slack.
constexpr int kHandshakeRoundTripCount = 5;
constexpr double kProbeTokensPerResponse = 0.02;

}  // namespace

NodeLink& HealthMonitor::get_link(const NodeDescriptor& node) {
  const auto link = std::ranges::find(links_, node, &NodeLink::get_node);
  return link != links_.end() ? *link : add_link(node);
}

void HealthMonitor::record_outcome(NodeLink& link, const Status& status, MonotonicTime send_time) {
  const MonotonicTime now = runtime_.get_time();
  if (status) {
    record_response(link, now, now - send_time);
  } else if (status.has_error(ErrorCode::unreachable) ||
             status.has_error(ErrorCode::disconnected)) {
    mark_silent(link, status.error());
  } else if (status.has_error(ErrorCode::timeout)) {
    demote_node(link);
  }
}

Task<> HealthMonitor::monitor_call(NodeLink& link, NodeLink::Channel& channel,
                                   MonotonicTime due_time) {
  while (runtime_.get_time() < due_time) {
    // Nodes fail together, as in a partition or the loss of a rack.
    if (co_await runtime_.wait_until(silence_detected_, due_time)) {
      start_probe(link, runtime_.get_time());
    }
  }
  const NodeLink::ChannelUse use(channel);
  start_monitoring(link, policy_.min_probe_interval + 2 * probe_latency_);
  co_await std::suspend_always();
}

Task<> HealthMonitor::monitor_node(NodeLink& link) {
  // A request of the usual latency gets no probe, or a busy node would get twice the load.
  Duration hedge_delay{};
  const auto get_first_interval = [&] {
    hedge_delay = link.take_hedge_delay().value_or(hedge_delay);
    return std::clamp(hedge_delay, policy_.min_probe_interval, policy_.max_first_probe_interval);
  };
  Duration interval = get_first_interval();
  MonotonicTime response_time = runtime_.get_time();
  while (true) {
    const uint64_t previous_count = link.get_response_count();
    co_await runtime_.sleep_for(std::min(interval + link.get_congestion_delay(runtime_.get_time()),
                                         policy_.max_probe_interval));
    if (!link.has_calls()) break;
    // One response may be that of the last probe. A node that answers only probes gets fewer.
    const uint64_t response_count = link.get_response_count() - previous_count;
    const MonotonicTime now = runtime_.get_time();
    if (response_count > 1) {
      // Late probes are what keeps hedges away from an overloaded master.
      const bool is_overloaded = link.is_master() && link.get_congestion_delay(now) > 0s;
      interval = is_overloaded ? policy_.min_probe_interval : get_first_interval();
    }
    if (response_count > 0) {
      response_time = now;
      continue;
    }
    const Duration late_probe_delay =
        std::clamp(hedge_delay, policy_.max_first_probe_interval, policy_.max_probe_interval);
    if (now < response_time + late_probe_delay && !early_probe_budget_.take_token(now)) continue;
    start_probe(link, now);
    interval = std::min(2 * interval, policy_.max_probe_interval);
  }
  link.end_monitoring();
}

void HealthMonitor::start_probe(NodeLink& link, MonotonicTime now) {
  if (link.begin_probe(now)) tasks_.spawn(probe_node(link, send_ping(link)));
}

void HealthMonitor::start_probe(NodeLink& link, MonotonicTime now, Task<Status> probe) {
  if (link.begin_probe(now)) tasks_.spawn(probe_node(link, std::move(probe)));
}

Task<> HealthMonitor::probe_node(NodeLink& link, Task<Status> probe) {
  const MonotonicTime probe_time = runtime_.get_time();
  TaskScope detector;
  detector.spawn(detect_silence(link));
  const Status status = co_await probe;
  const MonotonicTime now = runtime_.get_time();
  if (status.has_error(ErrorCode::timeout)) {
    if (link.is_silent() && now >= link.get_transfer_stall_time()) link.reset_connections();
  } else if (status.has_error(ErrorCode::unreachable) ||
             status.has_error(ErrorCode::disconnected)) {
    mark_silent(link, status.error());
  } else {
    const Duration latency = now - probe_time;
    if (latency < policy_.max_probe_sample) probe_latency_ += (latency - probe_latency_) / 4;
    link.record_probe_latency(now, latency, get_common_allowance(link, now));
    record_response(link, now, latency);
  }
  link.end_probe(now);
}

Task<Status> HealthMonitor::send_ping(NodeLink& link) const {
  RpcChannel& channel = link.get_control_channel().rpc;
  QFS_CO_TRY(co_await channel.call(PingRequest{}, policy_.connection_reset_timeout));
  co_return {};
}

// Runs for as long as the probe does, because a node may answer an earlier request and then stop.
Task<> HealthMonitor::detect_silence(NodeLink& link) {
  while (true) {
    const uint64_t response_count = link.get_response_count();
    Duration timeout =
        policy_.silence_timeout + std::max(3 * std::max(probe_latency_, link.get_round_trip()),
                                           link.get_probe_allowance(runtime_.get_time()));
    if (!link.is_connected()) timeout += get_handshake_allowance();
    const MonotonicTime start_time = runtime_.get_time();
    co_await runtime_.sleep_for(timeout);
    // On a saturated link the probe waits behind the transfers, or is lost.
    if (const Duration allowance = get_saturation_allowance(runtime_.get_time());
        allowance > timeout) {
      co_await runtime_.sleep_until(start_time + allowance);
    }
    while (runtime_.get_time() < link.get_transfer_stall_time()) {
      co_await runtime_.sleep_until(link.get_transfer_stall_time());
    }
    // If this process was the one that stalled, the probe may have left only now.
    co_await runtime_.sleep_for(1ms);
    if (link.is_silent() || link.get_response_count() != response_count) continue;
    mark_silent(link, make_error(ErrorCode::timeout, "no response to a probe within {:.0f} ms",
                                 to_milliseconds(timeout)));
  }
}

// Returns the least allowance of `link` and the connected nodes that could replace it.
Duration HealthMonitor::get_common_allowance(const NodeLink& link, MonotonicTime now) const {
  Duration allowance = link.get_probe_allowance(now);
  for (const NodeLink& other : links_) {
    if (other.is_master() != link.is_master() || !other.is_connected() || other.is_silent())
      continue;
    allowance = std::min(allowance, other.get_probe_allowance(now));
  }
  return allowance;
}

// When handshakes are slow on all nodes, as in a reconnection storm, more would only add to that.
// One overdue handshake shows only a dead node, and the next may have died with it.
Duration HealthMonitor::get_handshake_allowance() const {
  Duration allowance = policy_.handshake_allowance;
  for (auto count = std::ranges::count_if(links_, &NodeLink::is_handshake_overdue); count > 1;
       --count) {
    allowance = std::min(4 * allowance, policy_.connection_reset_timeout);
  }
  return std::max(allowance, kHandshakeRoundTripCount * get_min_round_trip());
}

Duration HealthMonitor::get_saturation_allowance(MonotonicTime now) const {
  MonotonicTime stall_time = now;
  for (const NodeLink& link : links_)
    stall_time = std::max(stall_time, link.get_transfer_stall_time());
  return stall_time - now;
}

// Returns zero if no connection is open.
Duration HealthMonitor::get_min_round_trip() const {
  Duration minimum{};
  for (const NodeLink& link : links_) {
    const Duration round_trip = link.get_round_trip();
    if (round_trip > 0s && (minimum == 0s || round_trip < minimum)) minimum = round_trip;
  }
  return minimum;
}

void HealthMonitor::record_response(NodeLink& link, MonotonicTime now, Duration latency) {
  link.record_latency(latency);
  early_probe_budget_.add_tokens(kProbeTokensPerResponse);
  // Probes are rare, but no request is faster than one, so any response can lower the average.
  if (latency < probe_latency_) probe_latency_ -= (probe_latency_ - latency) / 4;
  if (link.is_silent()) {
    if (policy_.logs_silence) QFS_LOG(info, "node responds again: node={}", link.get_node().name);
    notify_observers();
  }
  link.record_response(now);
}

void HealthMonitor::demote_node(NodeLink& link) {
  const MonotonicTime now = runtime_.get_time();
  if (link.is_demoted(now)) return;
  link.demote(now);
  notify_observers();
}

void HealthMonitor::mark_silent(NodeLink& link, Error reason) {
  const MonotonicTime now = runtime_.get_time();
  const bool was_silent = link.is_silent();
  link.mark_silent(now, std::move(reason));
  if (was_silent) return;
  if (policy_.logs_silence) {
    QFS_LOG(info, "failing over: node={} reason=\"{}\"", link.get_node().name,
            link.get_silence_reason());
  }
  notify_observers();
  silence_detected_.notify_all();
  handle_silence(link, now);
}

void HealthMonitor::notify_observers() {
  for (Observer& observer : observers_) observer.notifier.notify_all();
}

}  // namespace quorumfs
