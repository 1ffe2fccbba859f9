#include "client/session/lease_manager.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "client/routing/node_call.h"
#include "client/routing/query_answer.h"
#include "protocol/position_lease.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxLeaseCount = 16384;
constexpr size_t kMaxPendingRequestCount = 64;
// A lease costs two mutations, so it is requested only for a directory that is used repeatedly.
constexpr uint32_t kMinLookupCount = 3;
constexpr Duration kRequestInterval = 250ms;
constexpr Duration kRecallBackoff = 2s;
// Entries change far more often than bindings, so only a burst of lookups counts for them.
constexpr Duration kMaxBurstInterval = 20ms;
// A recall delays another client's mutation. No entries are requested while more than a burst of
// recalls has arrived beyond one for each interval.
constexpr Duration kSustainedRecallInterval = 250ms;
constexpr int kMaxRecallBurstCount = 32;
constexpr uint32_t kListingPageSize = 256;
constexpr Duration kAgingInterval = 1s;
constexpr uint32_t kMaxLeaseAge = 30;
constexpr size_t kMaxPolledMasterCount = 5;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kPollRetryInterval = 100ms;

}  // namespace

LeaseManager::LeaseManager(Router& router, View& view, Session& session,
                           DirectoryWatcher& directories)
    : router_(router),
      runtime_(router.get_runtime()),
      view_(view),
      session_(session),
      directory_watcher_(directories),
      cache_(*session.get_leases()) {}

std::optional<Result<Attributes>> LeaseManager::lookup(const Caller& caller, InodeId parent,
                                                       std::string_view name) {
  auto answer = cache_.lookup(caller, parent, name, get_minimum_txid());
  return answer && confirm_lease_use() ? std::move(answer) : std::nullopt;
}

std::optional<Attributes> LeaseManager::find_file(const Caller& caller, InodeId inode,
                                                  uint32_t access_mask) {
  const auto file = cache_.find_file(caller, inode, access_mask, get_minimum_txid());
  return file && confirm_lease_use() ? file : std::nullopt;
}

bool LeaseManager::grants_directory_access(const Caller& caller, InodeId directory,
                                           uint32_t access_mask) {
  return cache_.grants_directory_access(caller, directory, access_mask, get_minimum_txid()) &&
         confirm_lease_use();
}

void LeaseManager::record_remote_lookup(const Caller& caller, const Location& location,
                                        const Result<Attributes>& answer, uint64_t version,
                                        Txid txid) {
  if (!is_plain_name(location.path)) return;
  const InodeId parent = location.base;
  if (answer && S_ISDIR(answer->mode)) {
    if (!cache_.has_binding(answer->inode)) request_binding(caller, location, answer->inode);
    // The search permission comes from the parent's mode.
    if (!cache_.has_attributes(parent)) request_binding(caller, {.base = parent}, parent);
  } else if (answer || answer.has_error(ErrorCode::not_found)) {
    if (answer) cache_.record_file(location, *answer, version, txid);
    cache_.has_entries(parent) ? start_listing(caller, parent) : request_entries(caller, parent);
  }
}

void LeaseManager::record_listing(InodeId directory) {
  Demand& demand = get_candidate(directory).entries;
  demand.lookup_count = kMinLookupCount;
  demand.last_lookup_time = runtime_.get_time();
}

LeaseScope LeaseManager::prepare_new_directory(const Location& location) {
  if (!is_plain_name(location.path) || !may_request_lease(LeaseScope::files)) {
    return LeaseScope::none;
  }
  start_maintenance();
  return LeaseScope::files;
}

// A lease that is newer than a lagging view would show the future, and the next read the past.
Txid LeaseManager::get_minimum_txid() const {
  return router_.is_lagging() ? view_.get_required_txid() : UINT64_MAX;
}

// Keeps the renewals frequent, and returns whether the leases are valid now.
bool LeaseManager::confirm_lease_use() {
  const MonotonicTime now = runtime_.get_time();
  session_.record_lease_use(now);
  return cache_.is_term_valid(now);
}

LeaseManager::Candidate& LeaseManager::get_candidate(InodeId directory) {
  Candidate& candidate =
      candidates_[Random(to_underlying(directory)).draw_index(candidates_.size())];
  if (candidate.directory != directory) candidate = {.directory = directory};
  return candidate;
}

bool LeaseManager::may_request_lease(LeaseScope scope) const {
  const bool is_within_recall_budget =
      recall_budget_time_ <= runtime_.get_time() + kMaxRecallBurstCount * kSustainedRecallInterval;
  return session_.is_confirmed() && cache_.get_lease_count() < kMaxLeaseCount &&
         pending_request_count_ < kMaxPendingRequestCount &&
         (scope == LeaseScope::binding || is_within_recall_budget);
}

void LeaseManager::request_binding(const Caller& caller, const Location& location,
                                   InodeId directory) {
  request_lease(caller, {location, LeaseScope::binding}, get_candidate(directory).binding);
}

void LeaseManager::request_entries(const Caller& caller, InodeId directory) {
  Demand& demand = get_candidate(directory).entries;
  const MonotonicTime now = runtime_.get_time();
  if (now - std::exchange(demand.last_lookup_time, now) > kMaxBurstInterval) {
    demand.lookup_count = 0;
  }
  request_lease(caller, {{.base = directory}, LeaseScope::files}, demand);
}

void LeaseManager::request_lease(const Caller& caller, operation::AcquireLease acquire,
                                 Demand& demand) {
  // A lagging client leases only what it creates, since its reads must not delay writers.
  if (router_.is_lagging() || ++demand.lookup_count < kMinLookupCount) return;
  const MonotonicTime now = runtime_.get_time();
  if (now < demand.earliest_request_time || !may_request_lease(acquire.scope)) return;
  demand = {.earliest_request_time = now + kRequestInterval};
  ++pending_request_count_;
  tasks_.spawn(acquire_lease(caller, std::move(acquire)));
  start_maintenance();
}

Task<> LeaseManager::acquire_lease(Caller caller, operation::AcquireLease acquire) {
  // The session passes the grant to the cache. After a failure, lookups keep going to a node.
  std::ignore = co_await session_.submit({.caller = caller, .operation = acquire});
  --pending_request_count_;
  if (acquire.scope == LeaseScope::files) start_listing(caller, acquire.location.base);
}

// Each miss fetches at most one page, so the cost of a large directory follows its use.
void LeaseManager::start_listing(const Caller& caller, InodeId directory) {
  const std::optional<uint64_t> offset = cache_.get_listing_offset(directory);
  if (offset && listed_directories_.size() < kMaxPendingRequestCount &&
      listed_directories_.insert(directory).second) {
    tasks_.spawn(list_page(caller, directory, *offset, cache_.get_version()));
  }
}

Task<> LeaseManager::list_page(Caller caller, InodeId directory, uint64_t offset,
                               uint64_t version) {
  auto response =
      co_await view_.send_query({.caller = std::move(caller),
                                 .query = query::ListDirectory{.location = {.base = directory},
                                                               .after_offset = offset,
                                                               .max_entry_count = kListingPageSize,
                                                               .includes_attributes = true,
                                                               .is_open = true}});
  listed_directories_.erase(directory);
  const Txid txid = response ? response->txid : 0;
  if (const auto page = take_answer<DirectoryPage>(std::move(response))) {
    cache_.record_page(*page, version, txid);
  }
}

void LeaseManager::record_recall(InodeId directory) {
  const MonotonicTime now = runtime_.get_time();
  Candidate& candidate = get_candidate(directory);
  candidate.entries.earliest_request_time = now + kRecallBackoff;
  if (cache_.has_entries(directory)) {
    // Contention for the entries leaves a lease on the binding worthwhile.
    const MonotonicTime limit = now + kMaxRecallBurstCount * kSustainedRecallInterval;
    recall_budget_time_ = std::clamp(recall_budget_time_, now, limit) + kSustainedRecallInterval;
  } else {
    candidate.binding.earliest_request_time = now + kRecallBackoff;
  }
}

void LeaseManager::start_maintenance() {
  last_request_time_ = runtime_.get_time();
  session_.record_lease_use(last_request_time_);
  if (!std::exchange(is_maintaining_, true)) tasks_.spawn(maintain_leases());
}

Task<> LeaseManager::maintain_leases() {
  TaskScope tasks;
  while (!session_.has_ended() && session_.get_id() == SessionId{}) {
    co_await session_.get_state_notifier().wait();
  }
  // Any quorum includes one of this many masters, so a recall arrives at once whichever others
  // stop.
  const size_t master_count = router_.get_links(Destination::master).size();
  for (size_t count = std::min((master_count + 1) / 2, kMaxPolledMasterCount); count > 0; --count) {
    tasks.spawn(poll_recalls());
  }
  tasks.spawn(session_.get_file_leases().maintain_leases());
  while (!session_.has_ended() &&
         (cache_.get_lease_count() > 0 || session_.get_file_leases().is_in_use() ||
          runtime_.get_time() < last_request_time_ + router_.get_configured_timeout())) {
    co_await runtime_.sleep_for(kAgingInterval);
    // Open files need frequent renewals even if no call uses their leases.
    if (session_.get_file_leases().is_in_use()) start_maintenance();
    co_await release_leases(cache_.age_leases(kMaxLeaseAge, kMaxLeaseCount * 7 / 8));
  }
  is_maintaining_ = false;
}

Task<Result<LeaseRecalls>> LeaseManager::poll_next_master() {
  NodeLink* link = select_node(router_, Destination::master, [this](const NodeLink& master) {
    return !polled_masters_.contains(&master);
  });
  if (link == nullptr) co_return ErrorCode::unreachable;
  polled_masters_.insert(link);
  const absl::Cleanup finish_poll = [&] { polled_masters_.erase(link); };
  const WaitForRecallsRequest request{session_.get_id(), recall_txid_, kPollTimeout};
  co_return co_await call_node(router_, *link, request, request.timeout);
}

Task<> LeaseManager::poll_recalls() {
  while (true) {
    Result<LeaseRecalls> recalls = co_await poll_next_master();
    if (!recalls) {
      co_await runtime_.sleep_for(kPollRetryInterval);
      continue;
    }
    if (recalls->txid <= recall_txid_) continue;
    recall_txid_ = recalls->txid;
    for (const InodeId file : recalls->files) {
      if (is_position_id(file)) {
        directory_watcher_.record_recall(to_directory_id(file), recall_txid_);
      } else {
        tasks_.spawn(session_.get_file_leases().answer_recall(file, recall_txid_));
      }
    }
    for (const InodeId directory : recalls->directories) record_recall(directory);
    tasks_.spawn(release_leases(std::move(recalls->directories)));
  }
}

Task<> LeaseManager::release_leases(std::vector<InodeId> directories) {
  while (!directories.empty()) {
    const auto begin = directories.end() - std::min(directories.size(), kMaxReleaseCount);
    const MutateRequest release{.operation = operation::ReleaseLeases{{begin, directories.end()}}};
    directories.erase(begin, directories.end());
    // The session ends the use of the leases at once. After a failure the cluster revokes them.
    std::ignore = co_await session_.submit(release, /*has_timeout=*/false);
  }
}

}  // namespace quorumfs::client
