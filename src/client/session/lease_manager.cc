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
constexpr Duration kAgingInterval = 1s;
constexpr uint32_t kMaxLeaseAge = 30;
constexpr size_t kMaxPolledMasterCount = 5;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kPollRetryInterval = 100ms;

}  // namespace

LeaseManager::LeaseManager(Router& router, View& view, Session& session,
                           DirectoryWatcher& directories, CoverageHandler on_coverage)
    : router_(router),
      runtime_(router.get_runtime()),
      view_(view),
      session_(session),
      directory_watcher_(directories),
      on_coverage_(std::move(on_coverage)),
      cache_(*session.get_leases()) {}

std::optional<Result<Attributes>> LeaseManager::lookup(const Caller& caller, CallerDetail detail,
                                                       InodeId parent, std::string_view name) {
  auto answer = cache_.lookup(make_reader(caller, detail), parent, name);
  return answer && confirm_lease_use() ? std::move(answer) : std::nullopt;
}

std::optional<Attributes> LeaseManager::find_file(const Caller& caller, CallerDetail detail,
                                                  InodeId inode, uint32_t access_mask) {
  const auto file = cache_.find_file(make_reader(caller, detail), inode, access_mask);
  return file && confirm_lease_use() ? file : std::nullopt;
}

std::optional<Attributes> LeaseManager::find_permissions(const Caller& caller, CallerDetail detail,
                                                         InodeId directory, uint32_t access_mask) {
  const auto file = cache_.find_permissions(make_reader(caller, detail), directory, access_mask);
  return file && confirm_lease_use() ? file : std::nullopt;
}

std::optional<FileVersion> LeaseManager::find_renamed_file(const Caller& caller,
                                                           CallerDetail detail, InodeId inode,
                                                           uint32_t access_mask) {
  const auto file = cache_.find_renamed_file(make_reader(caller, detail), inode, access_mask);
  return file && confirm_lease_use() ? file : std::nullopt;
}

// A directory that is covered changes only by own mutations in flight.
std::optional<Attributes> LeaseManager::find_changing_directory(InodeId directory) {
  const LeaseScope scope = cache_.get_coverage(directory);
  if (scope == LeaseScope::none) return std::nullopt;
  const bool is_changing = scope < LeaseScope::directory
                               ? policy_.is_changing(directory, runtime_.get_time())
                               : cache_.has_pending_entries(directory);
  return is_changing ? find_permissions({}, CallerDetail::partial, directory, F_OK) : std::nullopt;
}

void LeaseManager::record_miss(const Caller& caller, const Location& location,
                               const Result<Attributes>& answer) {
  if (is_plain_name(location.path)) {
    record_lookup(caller, location, answer);
  } else if (location.path.empty() && answer && S_ISDIR(answer->mode)) {
    request_lease(caller, location, location.base,
                  policy_.record_attribute_miss(*answer, runtime_.get_time()));
  }
}

void LeaseManager::record_lookup(const Caller& caller, const Location& location,
                                 const Result<Attributes>& answer) {
  const InodeId parent = location.base;
  const MonotonicTime now = runtime_.get_time();
  if (answer) policy_.record_parent(answer->inode, parent);
  if (answer && S_ISDIR(answer->mode)) {
    const InodeId child = answer->inode;
    request_lease(caller, location, child, policy_.record_binding_miss(child, now));
    // The search permission comes from the parent's mode.
    request_lease(caller, {parent}, parent, policy_.record_binding_miss(parent, now));
    record_child_use(caller, child, LeasePolicy::ChildUse::lookup);
  } else if (answer || answer.has_error(ErrorCode::not_found)) {
    record_file_miss(caller, parent);
  }
}

void LeaseManager::record_read_miss(const Caller& caller, const Attributes& file) {
  const InodeId parent = policy_.find_parent(file.inode);
  if (parent == InodeId{}) return;
  record_file_miss(caller, parent);
  if (!file.was_renamed) return;
  request_lease(caller, {parent}, parent,
                policy_.record_renamed_file_miss(parent, runtime_.get_time()));
}

void LeaseManager::record_file_miss(const Caller& caller, InodeId directory) {
  if (cache_.get_coverage(directory) >= LeaseScope::files) return;
  request_lease(caller, {directory}, directory,
                policy_.record_file_miss(directory, runtime_.get_time()));
  record_child_use(caller, directory, LeasePolicy::ChildUse::miss);
}

void LeaseManager::record_child_use(const Caller& caller, InodeId child,
                                    LeasePolicy::ChildUse use) {
  const Location* binding = cache_.find_binding(child);
  const InodeId parent = binding != nullptr ? binding->base : policy_.find_parent(child);
  if (const std::optional<Txid> quiet_txid = policy_.record_child_use(
          parent, child, use, view_.get_required_txid(), runtime_.get_time())) {
    request_lease(caller, {parent}, parent, LeaseScope::subtree, *quiet_txid);
  }
}

void LeaseManager::record_listing(const Caller& caller, InodeId directory) {
  request_lease(caller, {directory}, directory,
                policy_.record_listing(directory, runtime_.get_time()));
  if (cache_.get_coverage(directory) < LeaseScope::files) {
    record_child_use(caller, directory, LeasePolicy::ChildUse::miss);
  }
}

void LeaseManager::record_own_change(const MutationResult& result) {
  if (result.attributes) policy_.record_own_change(result.txid, result.attributes->change_time);
}

LeaseScope LeaseManager::prepare_new_directory(const Location& location) {
  if (!is_plain_name(location.path) || !may_request_leases() ||
      !policy_.is_within_recall_budget(runtime_.get_time()) ||
      cache_.get_coverage(location.base) == LeaseScope::subtree) {
    return LeaseScope::none;
  }
  start_maintenance();
  return LeaseScope::subtree;
}

// A lease that is newer than a lagging view would show the future, and the next read the past.
LeaseCache::Reader LeaseManager::make_reader(const Caller& caller, CallerDetail detail) const {
  return {caller, detail, router_.is_lagging() ? view_.get_required_txid() : UINT64_MAX};
}

// Keeps the renewals frequent, and returns whether the leases are valid now.
bool LeaseManager::confirm_lease_use() {
  const MonotonicTime now = runtime_.get_time();
  session_.record_lease_use(now);
  return cache_.is_term_valid(now);
}

bool LeaseManager::may_request_leases() const {
  return session_.is_confirmed() && cache_.get_lease_count() < kMaxLeaseCount;
}

// A lagging client leases only what it creates, since its reads must not delay writers.
void LeaseManager::request_lease(const Caller& caller, const Location& location, InodeId directory,
                                 LeaseScope scope, Txid quiet_txid) {
  if (scope == LeaseScope::none || router_.is_lagging() || !may_request_leases() ||
      requested_directories_.size() >= kMaxPendingRequestCount) {
    return;
  }
  // Under semantics version 1, only a request by name tells the client the name.
  const bool lacks_name = !location.path.empty() && cache_.find_binding(directory) == nullptr &&
                          cache_.get_coverage(location.base) < LeaseScope::subtree;
  if ((cache_.get_coverage(directory) < scope || lacks_name) &&
      requested_directories_.insert(directory).second) {
    start_maintenance();
    tasks_.spawn(acquire_lease(caller, {location, scope}, directory, quiet_txid));
  }
}

Task<> LeaseManager::acquire_lease(Caller caller, operation::AcquireLease acquire,
                                   InodeId directory, Txid quiet_txid) {
  const bool is_subtree = acquire.scope == LeaseScope::subtree;
  if (!is_subtree || co_await is_subtree_quiet(caller, directory, quiet_txid)) {
    // The session passes the grant to the cache. After a failure, calls keep going to a node.
    const auto result = co_await session_.submit({.caller = caller, .operation = acquire});
    if (result) view_.require_txid(result->txid);  // No older answer could be stored.
  }
  requested_directories_.erase(directory);
  const LeaseScope scope = cache_.get_coverage(directory);
  // The refusal of a subtree says nothing of the directory itself.
  policy_.record_grant(directory, acquire.scope,
                       is_subtree ? std::max(scope, LeaseScope::files) : scope,
                       runtime_.get_time());
  if (acquire.scope < LeaseScope::files || scope < acquire.scope) co_return;
  on_coverage_(directory, is_subtree || policy_.is_listed(directory));
  record_child_use(caller, directory, LeasePolicy::ChildUse::lease);
}

// The recall of a subtree delays every writer below it, which one query mostly avoids.
Task<bool> LeaseManager::is_subtree_quiet(const Caller& caller, InodeId directory,
                                          Txid quiet_txid) {
  const auto totals = take_answer<DirectoryTotals>(co_await view_.send_query(
      {.caller = caller, .query = query::GetDirectoryTotals{{directory}}}));
  co_return totals &&
      (totals->last_change_txid <= quiet_txid || policy_.is_own_txid(totals->last_change_txid));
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
    start_releases(cache_.age_leases(kMaxLeaseAge, kMaxLeaseCount * 7 / 8));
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
  auto recalls = co_await call_node(router_, *link, request, request.timeout);
  if (!recalls && link->is_silent())
    co_return LeaseRecalls{};  // The next master is polled at once.
  co_return recalls;
}

Task<> LeaseManager::poll_recalls() {
  while (true) {
    Result<LeaseRecalls> recalls = co_await poll_next_master();
    if (!recalls) {
      HealthMonitor::Observer observer;  // A master that responds again ends the wait.
      router_.add_observer(observer);
      co_await runtime_.wait_for(observer.notifier, kPollRetryInterval);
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
    for (const InodeId id : recalls->directories) {
      if (is_exclusive_id(id)) session_.record_exclusive_recall(to_subtree_root(id));
    }
    std::erase_if(recalls->directories, is_exclusive_id);
    for (const InodeId directory : recalls->directories) {
      if (released_directories_.contains(directory)) continue;
      const LeaseCache::Grant grant = cache_.get_grant(directory);
      policy_.record_recall(directory, grant.scope, grant.use_count, runtime_.get_time());
    }
    start_releases(std::move(recalls->directories));
  }
}

// Each poll reports a recall again until its release has run.
void LeaseManager::start_releases(std::vector<InodeId> directories) {
  std::erase_if(directories,
                [&](InodeId directory) { return !released_directories_.insert(directory).second; });
  if (!directories.empty()) tasks_.spawn(release_leases(std::move(directories)));
}

Task<> LeaseManager::release_leases(std::vector<InodeId> directories) {
  while (!directories.empty()) {
    const auto begin = directories.end() - std::min(directories.size(), kMaxReleaseCount);
    const std::vector<InodeId> batch(begin, directories.end());
    directories.erase(begin, directories.end());
    // The session ends the use of the leases at once. After a failure the cluster revokes them.
    std::ignore = co_await session_.submit({.operation = operation::ReleaseLeases{batch}},
                                           /*has_timeout=*/false);
    for (const InodeId directory : batch) released_directories_.erase(directory);
  }
}

}  // namespace quorumfs::client
