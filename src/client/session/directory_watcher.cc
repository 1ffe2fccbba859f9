#include "client/session/directory_watcher.h"

#include <absl/cleanup/cleanup.h>

#include "client/routing/query_answer.h"
#include "client/routing/wait_timer.h"
#include "client/session/session.h"
#include "protocol/position_lease.h"

namespace quorumfs::client {
namespace {

constexpr size_t kQueryBatchSize = 64;
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kRetryInterval = 50ms;
// While the cluster grants no lease, the positions are only reloaded at this interval.
constexpr Duration kRefusalDuration = 5s;

std::vector<InodeId> take_batch(std::vector<InodeId>& inodes, size_t max_size) {
  const auto begin = inodes.end() - std::min(inodes.size(), max_size);
  std::vector<InodeId> batch(begin, inodes.end());
  inodes.erase(begin, inodes.end());
  return batch;
}

std::vector<InodeId> to_position_ids(std::vector<InodeId> directories) {
  std::ranges::transform(directories, directories.begin(), to_position_id);
  return directories;
}

// Makes `root` the highest directory of `positions` on its path.
void remove_ancestors(std::vector<DirectoryPosition>& positions, InodeId root) {
  const auto find_position = [&](InodeId inode) {
    return std::ranges::find_if(
        positions, [&](const DirectoryPosition& entry) { return entry.attributes.inode == inode; });
  };
  auto position = find_position(root);
  if (position == positions.end()) return;
  for (InodeId parent = std::exchange(position->parent, {});
       (position = find_position(parent)) != positions.end(); positions.erase(position)) {
    parent = position->parent;
  }
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(Router& router, View& view, ReaderTable& readers,
                                   SessionSource& sessions, bool uses_leases)
    : router_(router),
      runtime_(router.get_runtime()),
      view_(view),
      readers_(readers),
      sessions_(sessions),
      uses_leases_(uses_leases) {
  view.set_directory_handler(std::bind_front(&DirectoryWatcher::follow_changes, this));
}

void DirectoryWatcher::stop_watching() {
  tasks_.cancel_all();
  cache_ = nullptr;
}

Task<Status> DirectoryWatcher::add_directories(std::vector<InodeId> directories) {
  if (!uses_leases_) co_return {};
  if (barrier_) QFS_CO_TRY(co_await barrier_());
  added_directories_.insert(directories.begin(), directories.end());
  for (const InodeId inode : directories) directories_.try_emplace(inode);
  if (!std::exchange(is_maintaining_, true)) tasks_.spawn(maintain_positions());
  QFS_CO_TRY(co_await load_positions(std::move(directories)));
  co_return {};
}

void DirectoryWatcher::remove_directories(std::span<const InodeId> directories) {
  for (const InodeId inode : directories) added_directories_.erase(inode);
  remove_unused_directories();
}

Task<Result<Txid>> DirectoryWatcher::reload_positions() {
  return load_positions({added_directories_.begin(), added_directories_.end()});
}

const DirectoryPosition* DirectoryWatcher::find_position(InodeId directory) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && entry->second.position ? &*entry->second.position : nullptr;
}

std::vector<DirectoryPosition> DirectoryWatcher::get_path(InodeId directory) const {
  std::vector<DirectoryPosition> path;
  while (directory != root_) {
    const DirectoryPosition* position = find_position(directory);
    if (position == nullptr || path.size() == kMaxPositionCount) return {};
    directory = path.emplace_back(*position).parent;
  }
  std::ranges::reverse(path);
  return path;
}

// Returns a txid that all the positions include.
Task<Result<Txid>> DirectoryWatcher::load_positions(std::vector<InodeId> directories) {
  absl::Cleanup request_reload = [this] { needs_reload_ = true; };
  Txid txid = UINT64_MAX;
  while (!directories.empty()) {
    txid =
        std::min(txid, QFS_CO_TRY(co_await load_batch(take_batch(directories, kQueryBatchSize))));
  }
  std::move(request_reload).Cancel();
  co_return txid;
}

// A position counts only if it was read after its lease or watch began. Each answer can show new
// ancestors, so the query is repeated until it shows none.
Task<Result<Txid>> DirectoryWatcher::load_batch(std::vector<InodeId> batch) {
  QFS_CO_TRY(co_await acquire_leases(batch));
  while (true) {
    auto response = co_await view_.fetch_answer({.query = query::ListPositions{batch}});
    const Txid txid = response ? response->txid : 0;
    auto positions = QFS_CO_TRY(take_answer<query::ListPositions::Answer>(std::move(response)));
    view_.require_txid(txid);
    remove_ancestors(positions, root_);

    absl::btree_set<InodeId> missing_directories(batch.begin(), batch.end());
    std::vector<InodeId> unleased_directories;
    bool is_complete = true;
    for (const DirectoryPosition& position : positions) {
      const InodeId inode = position.attributes.inode;
      missing_directories.erase(inode);
      record_position(inode, position, txid);
      if (start_watch(position.attributes, txid) || directories_[inode].lease_txid > txid) {
        is_complete = false;
      }
      if (needs_lease(inode)) unleased_directories.push_back(inode);
    }
    for (const InodeId inode : missing_directories) record_position(inode, std::nullopt, txid);
    if (is_complete && unleased_directories.empty()) co_return txid;
    QFS_CO_TRY(co_await acquire_leases(std::move(unleased_directories)));
  }
}

void DirectoryWatcher::record_position(InodeId inode, std::optional<DirectoryPosition> position,
                                       Txid txid) {
  Directory& directory = directories_[inode];
  if (txid < directory.txid) return;
  const std::optional<DirectoryPosition> previous = std::exchange(directory.position, position);
  directory.txid = txid;
  if (!position || inode == root_) return;
  if (!previous || previous->parent != position->parent || previous->name != position->name) {
    cache_->record_position(inode);
  }
}

// Returns true if a lagging client did not watch the directory yet.
bool DirectoryWatcher::start_watch(const Attributes& attributes, Txid txid) {
  Directory& directory = directories_.at(attributes.inode);
  if (!router_.is_lagging() || attributes.inode == root_ || directory.reader) {
    return false;
  }
  directory.reader = readers_.add_reader(attributes.inode);
  view_.watch_directory(*directory.reader, {txid, attributes});
  return true;
}

bool DirectoryWatcher::needs_lease(InodeId inode) const {
  const auto entry = directories_.find(inode);
  if (router_.is_lagging() || inode == root_ || entry == directories_.end() ||
      runtime_.get_time() < refusal_end_time_) {
    return false;
  }
  Session& session = *sessions_.get_session();
  return session.get_id() == SessionId{} || entry->second.lease_session != session.get_id() ||
         entry->second.lease_epoch < session.get_leases()->get_epoch();
}

// Also succeeds if the cluster's semantics or the credential allow no such lease.
Task<Status> DirectoryWatcher::acquire_leases(std::vector<InodeId> directories) {
  const auto is_releasing = [&](InodeId inode) { return releasing_directories_.contains(inode); };
  WaitTimer timer(runtime_);
  while (true) {
    std::erase_if(directories, [&](InodeId inode) { return !needs_lease(inode); });
    if (directories.empty()) co_return {};
    if (timer.update_elapsed() >= router_.get_timeout()) {
      co_return make_error(ErrorCode::timeout, "no lease on the position was granted: inode={}",
                           directories.front());
    }
    const auto session = co_await sessions_.confirm_session();
    Status status = session ? Status() : session.error();
    if (status && std::ranges::any_of(directories, is_releasing)) status = ErrorCode::retry;
    if (status) {
      const size_t batch_size = std::min(directories.size(), kMaxRestoredLeaseCount);
      status = co_await acquire_batch({directories.begin(), directories.begin() + batch_size});
    }
    if (status.has_error(ErrorCode::version_mismatch) || status.has_error(ErrorCode::read_only)) {
      refusal_end_time_ = runtime_.get_time() + kRefusalDuration;
    } else if (!status) {
      timer.update_elapsed();
      co_await timer.wait_until(release_finished_, runtime_.get_time() + kRetryInterval);
    }
  }
}

Task<Status> DirectoryWatcher::acquire_batch(std::vector<InodeId> batch) {
  for (const InodeId inode : batch) ++directories_[inode].request_count;
  const absl::Cleanup finish_request = [&] {
    for (const InodeId inode : batch) --directories_.at(inode).request_count;
  };
  const std::shared_ptr<Session> session = sessions_.get_session();
  sessions_.start_lease_maintenance();
  const MutationResult result = QFS_CO_TRY(
      co_await session->submit({.operation = operation::RestoreLeases{to_position_ids(batch)}}));
  if (result.lease_scope != LeaseScope::contents) co_return ErrorCode::retry;
  for (const InodeId inode : batch) {
    Directory& directory = directories_.at(inode);
    directory.lease_session = session->get_id();
    directory.lease_epoch = result.lease_epoch;
    directory.lease_txid = result.txid;
  }
  co_return {};
}

Task<> DirectoryWatcher::release_leases(std::vector<InodeId> directories) {
  std::erase_if(directories,
                [&](InodeId inode) { return !releasing_directories_.insert(inode).second; });
  const std::shared_ptr<Session> session = sessions_.get_session();
  while (!directories.empty()) {
    const std::vector<InodeId> batch = take_batch(directories, kMaxReleaseCount);
    // Without a timeout, it fails only if the session has ended.
    const MutateRequest release{.operation = operation::ReleaseLeases{to_position_ids(batch)}};
    std::ignore = co_await session->submit(release, /*has_timeout=*/false);
    for (const InodeId inode : batch) releasing_directories_.erase(inode);
    release_finished_.notify_all();
  }
}

void DirectoryWatcher::remove_unused_directories() {
  absl::btree_set<InodeId> used_directories;
  for (InodeId inode : added_directories_) {
    while (used_directories.insert(inode).second && find_position(inode) != nullptr) {
      inode = find_position(inode)->parent;
    }
  }
  std::vector<InodeId> leased_directories;
  absl::erase_if(directories_, [&](const auto& entry) {
    const auto& [inode, directory] = entry;
    if (used_directories.contains(inode) || directory.request_count > 0) return false;
    if (directory.lease_session != SessionId{}) leased_directories.push_back(inode);
    return true;
  });
  if (!leased_directories.empty()) tasks_.spawn(release_leases(std::move(leased_directories)));
}

void DirectoryWatcher::record_recall(InodeId directory, Txid txid) {
  if (cache_ == nullptr) return;
  recalls_[directory] = txid;
  if (!std::exchange(is_answering_, true)) tasks_.spawn(answer_recalls());
}

Task<> DirectoryWatcher::answer_recalls() {
  while (!recalls_.empty()) {
    const auto recalls = std::exchange(recalls_, {});
    const std::shared_ptr<Session> session = sessions_.get_session();
    const Result<Txid> txid = co_await reload_positions();
    if (!txid) {
      recalls_.insert(recalls.begin(), recalls.end());
      co_await runtime_.sleep_for(kRetryInterval);
      continue;
    }
    co_await cache_->wait_until_shown();
    remove_unused_directories();
    for (const auto& [inode, recall_txid] : recalls) {
      if (!is_watched(inode)) {
        co_await release_leases({inode});
        continue;
      }
      // A directory that was added meanwhile loads its own position, which is newer.
      const Txid shown_txid = *txid == UINT64_MAX ? recall_txid : *txid;
      const MutateRequest confirmation{
          .operation = operation::ConfirmContents{to_position_id(inode), shown_txid}};
      std::ignore = co_await session->submit(confirmation, /*has_timeout=*/false);
    }
    absl::erase_if(recalls_, [&](const auto& recall) {
      return recalls.contains(recall.first) && recall.second <= *txid;
    });
  }
  is_answering_ = false;
}

// A lagging view is about to show `versions`.
Task<> DirectoryWatcher::follow_changes(std::span<const FileVersion> versions) {
  bool has_directory = false;
  bool has_move = false;
  for (const auto& [txid, attributes] : versions) {
    const DirectoryPosition* position = find_position(attributes.inode);
    has_directory |= position != nullptr;
    has_move |= position != nullptr && attributes.move_count > position->attributes.move_count;
  }
  if (!has_directory || cache_ == nullptr) co_return;
  // The view's task can outlive the cache, so it must not wait inside it.
  const Future<Status> outcome;
  tasks_.spawn(show_changes(has_move, outcome));
  std::ignore = co_await outcome;
}

Task<> DirectoryWatcher::show_changes(bool has_move, Future<Status> outcome) {
  if (has_move) std::ignore = co_await reload_positions();
  co_await cache_->wait_until_shown();
  outcome.set_value({});
}

// Keeps the leases renewed, and replaces those that were revoked or ended with their session.
Task<> DirectoryWatcher::maintain_positions() {
  while (!directories_.empty()) {
    if (!router_.is_lagging() && runtime_.get_time() >= refusal_end_time_) {
      const std::shared_ptr<Session> session = sessions_.get_session();
      sessions_.start_lease_maintenance();
      co_await runtime_.wait_for(session->get_state_notifier(), kMaintenanceInterval);
    } else {
      co_await runtime_.sleep_for(kMaintenanceInterval);
    }
    remove_unused_directories();
    needs_reload_ |= std::ranges::any_of(directories_, [&](const auto& entry) {
      return entry.second.request_count == 0 && needs_lease(entry.first);
    });
    if (std::exchange(needs_reload_, false)) std::ignore = co_await reload_positions();
  }
  is_maintaining_ = false;
}

}  // namespace quorumfs::client
