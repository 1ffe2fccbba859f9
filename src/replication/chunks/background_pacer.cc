#include "replication/chunks/background_pacer.h"

#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

// The minimum keeps a node on its way to completeness whatever its clients need.
constexpr uint64_t kMinLimit = 512 * kKiB;
constexpr uint64_t kMaxLimit = 32 * kMiB;
constexpr uint64_t kBatchesPerLimit = 4;

// The mean latency may exceed its baseline by this factor and this duration together.
constexpr double kToleratedFactor = 1.35;
constexpr Duration kToleratedDelay = 500us;
// A longer request has waited for something else, such as a lease.
constexpr Duration kMaxCountedLatency = 250ms;

constexpr double kInitialIncreaseFactor = 2;
constexpr double kIncreaseFactor = 1.25;
constexpr double kDecreaseFactor = 0.7;

// An interval lasts for whole ticks, until it has kMinRequestCount requests.
constexpr Duration kTickDuration = 100ms;
constexpr Duration kMaxIntervalDuration = 1s;
constexpr uint64_t kMinRequestCount = 8;
constexpr Duration kPollLeadTime = 20ms;
constexpr Duration kPollTimeout = 2s;

// The periods follow the wall clock, so no node takes the delay by another one for its baseline.
constexpr Duration kBaselinePeriod = 10s;
constexpr Duration kMaxDrainDuration = 1s;

constexpr Duration kClientIdleTimeout = 1s;
constexpr Duration kWorkIdleTimeout = 5s;

void add_totals(LatencyTotals& totals, uint64_t request_count, Duration latency) {
  totals.request_count += request_count;
  totals.latency += latency;
}

double get_mean_seconds(const LatencyTotals& totals) {
  return to_seconds(totals.latency) / static_cast<double>(totals.request_count);
}

}  // namespace

bool BackgroundPacer::ClientGroup::is_delayed() const {
  return recent.request_count > 0 && baseline.request_count > 0 &&
         get_mean_seconds(recent) >
             kToleratedFactor * get_mean_seconds(baseline) + to_seconds(kToleratedDelay);
}

// The earlier requests lose half of their weight.
void BackgroundPacer::ClientGroup::update_baseline() {
  if (const uint64_t count = baseline.request_count; count > 0) {
    baseline = {count / 2,
                baseline.latency / static_cast<int64_t>(count) * static_cast<int64_t>(count / 2)};
  }
  add_totals(baseline, recent.request_count, recent.latency);
}

BackgroundPacer::BackgroundPacer(ChunkEnvironment environment, GetChunkSources list_sources)
    : runtime_(environment.runtime),
      list_sources_(std::move(list_sources)),
      peers_(runtime_, environment.network) {
  environment.server.add_request_handler<GetClientLatencyRequest>(
      kNodeRoles,
      [this](const PeerIdentity&, GetClientLatencyRequest) -> Task<Result<LatencyTotals>> {
        co_return totals_;
      });
}

void BackgroundPacer::record_client_latency(Duration latency) {
  latency = std::min(latency, kMaxCountedLatency);
  add_totals(totals_, 1, latency);
  add_totals(local_clients_.recent, 1, latency);
}

Task<uint64_t> BackgroundPacer::wait_for_space(Work work) {
  if (limit_ == 0) {
    limit_ = kMinLimit;
    tasks_.spawn(adjust_limit());
  }
  use_time_ = runtime_.get_time();
  const uint64_t& pending_size = pending_sizes_[to_underlying(work)];
  const auto get_batch_size = [this] { return std::min(limit_ / kBatchesPerLimit, kMaxFetchSize); };
  while (pending_size + get_batch_size() > limit_) co_await space_added_.wait();
  co_return get_batch_size();
}

void BackgroundPacer::start_batch(Work work, uint64_t size) {
  pending_sizes_[to_underlying(work)] += size;
}

void BackgroundPacer::finish_batch(Work work, uint64_t size) {
  pending_sizes_[to_underlying(work)] -= size;
  use_time_ = runtime_.get_time();
  space_added_.notify_all();
}

Task<> BackgroundPacer::adjust_limit() {
  const auto get_period = [this] {
    return runtime_.get_wall_time().time_since_epoch() / kBaselinePeriod;
  };
  local_clients_ = remote_clients_ = {};
  for (auto& [id, source] : sources_) source.totals.reset();
  for (const NodeDescriptor& node : list_sources_()) tasks_.spawn(poll_source(node));
  std::optional<int64_t> baseline_period;
  double increase_factor = kInitialIncreaseFactor;
  while (std::ranges::max(pending_sizes_) > 0 ||
         runtime_.get_time() < use_time_ + kWorkIdleTimeout) {
    co_await run_interval();
    if (!are_clients_active()) {
      limit_ = kMaxLimit;
      baseline_period.reset();
      increase_factor = kInitialIncreaseFactor;
    } else if (limit_ == kMinLimit) {
      local_clients_.update_baseline();
      remote_clients_.update_baseline();
      baseline_period = get_period();
      limit_ = static_cast<uint64_t>(kMinLimit * increase_factor);
    } else if (baseline_period != get_period()) {
      const uint64_t limit = baseline_period ? limit_ : 2 * kMinLimit;
      baseline_period = get_period();
      co_await measure_baseline();
      limit_ = limit;
    } else {
      const bool is_delayed = local_clients_.is_delayed() || remote_clients_.is_delayed();
      if (is_delayed) increase_factor = kIncreaseFactor;
      const double factor = is_delayed ? kDecreaseFactor : increase_factor;
      limit_ = std::clamp(static_cast<uint64_t>(limit_ * factor), kMinLimit, kMaxLimit);
    }
    space_added_.notify_all();
  }
  limit_ = 0;
}

Task<> BackgroundPacer::measure_baseline() {
  limit_ = kMinLimit;
  const MonotonicTime deadline = runtime_.get_time() + kMaxDrainDuration;
  do {
    co_await run_tick();
  } while (std::ranges::max(pending_sizes_) > kMinLimit + chunk::kMaxEncodedSize &&
           runtime_.get_time() < deadline);
  co_await run_interval();
  local_clients_.update_baseline();
  remote_clients_.update_baseline();
}

Task<> BackgroundPacer::run_interval() {
  local_clients_.recent = remote_clients_.recent = {};
  const MonotonicTime deadline = runtime_.get_time() + kMaxIntervalDuration;
  do {
    co_await run_tick();
  } while (are_clients_active() && count_recent_requests() < kMinRequestCount &&
           runtime_.get_time() < deadline);
}

Task<> BackgroundPacer::run_tick() {
  const uint64_t request_count = count_recent_requests();
  co_await runtime_.sleep_for(kTickDuration - kPollLeadTime);
  for (const NodeDescriptor& node : list_sources_()) tasks_.spawn(poll_source(node));
  co_await runtime_.sleep_for(kPollLeadTime);
  if (count_recent_requests() > request_count) request_time_ = runtime_.get_time();
}

// A source that does not answer, like one of wire version 3, counts as one without clients.
Task<> BackgroundPacer::poll_source(NodeDescriptor node) {
  if (std::exchange(sources_[node.id].is_polled, true)) co_return;
  const std::shared_ptr<ChunkPeer> peer = peers_.get_peer(node);
  const Result<LatencyTotals> totals =
      co_await peer->send_request(GetClientLatencyRequest(), /*size=*/0, kPollTimeout);
  if (!totals) co_await runtime_.sleep_for(kPollTimeout);
  const std::optional<LatencyTotals> previous = std::exchange(sources_[node.id], {}).totals;
  if (!totals) co_return;
  sources_[node.id].totals = *totals;
  // The totals fall when the source restarts.
  if (previous && totals->request_count > previous->request_count &&
      totals->latency >= previous->latency) {
    add_totals(remote_clients_.recent, totals->request_count - previous->request_count,
               totals->latency - previous->latency);
  }
}

uint64_t BackgroundPacer::count_recent_requests() const {
  return local_clients_.recent.request_count + remote_clients_.recent.request_count;
}

bool BackgroundPacer::are_clients_active() const {
  return request_time_ && runtime_.get_time() < *request_time_ + kClientIdleTimeout;
}

}  // namespace quorumfs::replication
