#include "client/lease_manager.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxLeaseCount = 16384;
constexpr size_t kMaxPendingRequestCount = 64;
constexpr size_t kMaxReleaseCount = 256;
// A lease costs two mutations, so it is requested only for a directory that is used repeatedly.
constexpr uint32_t kMinLookupCount = 3;
constexpr Duration kRequestInterval = 250ms;
constexpr Duration kRecallBackoff = 2s;
constexpr Duration kAgingInterval = 1s;
constexpr uint32_t kMaxLeaseAge = 30;
// Two masters are polled, so that a stalled one does not delay a recall.
constexpr size_t kPolledMasterCount = 2;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kPollRetryInterval = 100ms;

NodeLink* select_healthy_master(const Router& router, size_t rank, MonotonicTime now) {
  for (NodeLink* link : router.get_links(Destination::master)) {
    if (!link->is_silent() && !link->is_demoted(now) && rank-- == 0) return link;
  }
  return nullptr;
}

}  // namespace

LeaseManager::LeaseManager(Router& router, Session& session)
    : router_(router),
      runtime_(router.get_runtime()),
      session_(session),
      cache_(*session.get_leases()) {}

std::optional<Result<Attributes>> LeaseManager::lookup(const Caller& caller, InodeId parent,
                                                       std::string_view name, Txid minimum_txid) {
  auto answer = cache_.lookup(caller, parent, name, minimum_txid);
  if (!answer) return std::nullopt;
  const MonotonicTime now = runtime_.get_time();
  session_.record_lease_use(now);
  if (!cache_.is_term_valid(now)) return std::nullopt;
  return answer;
}

void LeaseManager::record_remote_lookup(const Caller& caller, const Location& location,
                                        InodeId directory) {
  if (!is_plain_name(location.path)) return;
  if (!cache_.has_binding(directory)) request_lease(caller, location, directory);
  // The search permission comes from the parent's mode.
  if (!cache_.has_attributes(location.base)) {
    request_lease(caller, {.base = location.base}, location.base);
  }
}

LeaseScope LeaseManager::prepare_new_directory(const Location& location) {
  const MonotonicTime now = runtime_.get_time();
  if (!is_plain_name(location.path) || now < earliest_entries_time_ || !may_request_lease()) {
    return LeaseScope::none;
  }
  start_maintenance();
  return LeaseScope::entries;
}

LeaseManager::Candidate& LeaseManager::get_candidate(InodeId directory) {
  Candidate& candidate =
      candidates_[Random(to_underlying(directory)).draw_index(candidates_.size())];
  if (candidate.directory != directory) candidate = {.directory = directory};
  return candidate;
}

bool LeaseManager::may_request_lease() const {
  return session_.is_confirmed() && cache_.get_lease_count() < kMaxLeaseCount &&
         pending_request_count_ < kMaxPendingRequestCount;
}

void LeaseManager::request_lease(const Caller& caller, const Location& location,
                                 InodeId directory) {
  Candidate& candidate = get_candidate(directory);
  if (++candidate.lookup_count < kMinLookupCount) return;
  const MonotonicTime now = runtime_.get_time();
  if (now < candidate.earliest_request_time || !may_request_lease()) return;
  candidate = {.directory = directory, .earliest_request_time = now + kRequestInterval};
  ++pending_request_count_;
  tasks_.spawn(acquire_lease(caller, location));
  start_maintenance();
}

Task<> LeaseManager::acquire_lease(Caller caller, Location location) {
  // The session passes the grant to the cache. After a failure, lookups keep going to a node.
  std::ignore = co_await session_.submit(
      {.caller = std::move(caller), .operation = operation::AcquireLease{std::move(location)}});
  --pending_request_count_;
}

void LeaseManager::start_maintenance() {
  last_request_time_ = runtime_.get_time();
  session_.record_lease_use(last_request_time_);
  if (!std::exchange(is_maintaining_, true)) tasks_.spawn(maintain_leases());
}

Task<> LeaseManager::maintain_leases() {
  TaskScope polls;
  for (size_t rank = 0; rank < kPolledMasterCount; ++rank) polls.spawn(poll_recalls(rank));
  while (!session_.has_ended() &&
         (cache_.get_lease_count() > 0 ||
          runtime_.get_time() < last_request_time_ + router_.get_timeout())) {
    co_await runtime_.sleep_for(kAgingInterval);
    const bool is_filling = cache_.get_lease_count() > kMaxLeaseCount * 3 / 4;
    co_await release_leases(cache_.age_leases(is_filling ? 2 : kMaxLeaseAge));
  }
  is_maintaining_ = false;
}

Task<> LeaseManager::poll_recalls(size_t rank) {
  while (true) {
    Result<LeaseRecalls> recalls = ErrorCode::unreachable;
    if (NodeLink* link = select_healthy_master(router_, rank, runtime_.get_time())) {
      recalls = co_await link->get_control_channel().rpc.call(
          WaitForRecallsRequest{session_.get_id(), recall_txid_, kPollTimeout}, 2 * kPollTimeout);
    }
    if (!recalls) {
      co_await runtime_.sleep_for(kPollRetryInterval);
      continue;
    }
    if (recalls->txid <= recall_txid_) continue;
    recall_txid_ = recalls->txid;
    const MonotonicTime backoff_end_time = runtime_.get_time() + kRecallBackoff;
    for (const InodeId directory : recalls->directories) {
      // Contention for the entries leaves a lease on the binding worthwhile.
      (cache_.has_entries(directory) ? earliest_entries_time_
                                     : get_candidate(directory).earliest_request_time) =
          backoff_end_time;
    }
    tasks_.spawn(release_leases(std::move(recalls->directories)));
  }
}

Task<> LeaseManager::release_leases(std::vector<InodeId> directories) {
  while (!directories.empty()) {
    const auto begin = directories.end() - std::min(directories.size(), kMaxReleaseCount);
    operation::ReleaseLeases release{{begin, directories.end()}};
    directories.erase(begin, directories.end());
    // After a failure the cluster revokes the leases by expiry.
    std::ignore = co_await session_.submit({.operation = std::move(release)}, false);
  }
}

}  // namespace quorumfs::client
