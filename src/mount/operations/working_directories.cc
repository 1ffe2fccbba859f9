#include "mount/operations/working_directories.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include "base/log.h"

namespace quorumfs::mount {
namespace {

// Below the time after which the cluster revokes the leases of a holder that confirms nothing.
constexpr Duration kMaxStrictMoveWait = 2s;
// No rename waits for a lagging mount, but its calls do. This is below their default timeout.
constexpr Duration kMaxLaggingMoveWait = 5s;
constexpr Duration kMaxCallWait = 20s;  // See is_moving.
// An obstructed walk is checked or repeated at this interval, up to a number of times. The caller
// that obstructs it on a lagging mount is usually waiting for the view, and so for the walk.
constexpr Duration kObstructionInterval = 2ms;
constexpr size_t kMaxStrictObstructionCount = 200;
constexpr size_t kMaxLaggingObstructionCount = 15;
constexpr Duration kBackgroundRetryInterval = 20ms;

constexpr Duration kScanInterval = 5s;
constexpr Duration kMinScanInterval = 200ms;
// A directory is kept for this long after its last use, so that repeated visits need no commit.
constexpr Duration kRetention = 10s;
// Above this number the retention ends early. Twice as many are never exceeded.
constexpr size_t kMaxRetainedCount = 2048;
constexpr size_t kMaxAncestorCount = 32;    // Of those whose attributes outlast their removal.
constexpr size_t kMaxWatchedCount = 16384;  // With their ancestors.

}  // namespace

WorkingDirectories::WorkingDirectories(client::Client& client, MetadataGrants* grants,
                                       PathWalker& walker, DirectoryTable& cached_directories,
                                       EntryTable& assigned_entries, LookupHistory& lookups,
                                       MoveBarriers& move_barriers)
    : runtime_(client.get_runtime()),
      watcher_(client.get_directory_watcher()),
      grants_(grants),
      walker_(walker),
      cached_directories_(cached_directories),
      assigned_entries_(assigned_entries),
      lookups_(lookups),
      move_barriers_(move_barriers),
      max_move_wait_(client.is_lagging() ? kMaxLaggingMoveWait : kMaxStrictMoveWait),
      max_obstruction_count_(client.is_lagging() ? kMaxLaggingObstructionCount
                                                 : kMaxStrictObstructionCount) {
  watcher_.start_watching(*this);
  if (grants != nullptr) grants->set_follower(this);
  tasks_.spawn(run_walks());
  tasks_.spawn(run_scans());
  tasks_.spawn(run_mount_scans());
}

WorkingDirectories::~WorkingDirectories() {
  if (grants_ != nullptr) grants_->remove_follower();
  watcher_.stop_watching();
}

bool WorkingDirectories::refresh_directory(InodeId directory) {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) return directory == watcher_.get_root();
  entry->second.use_time = runtime_.get_time();
  return entry->second.is_shown;
}

Task<Status> WorkingDirectories::add_directory(InodeId directory) {
  if (refresh_directory(directory)) co_return {};
  request_scan();
  if (!has_room()) co_return {};
  directories_[directory].use_time = runtime_.get_time();
  const auto loading = loading_directories_.insert(directory);
  const absl::Cleanup finish_loading = [&] { loading_directories_.erase(loading); };
  QFS_CO_TRY(co_await watcher_.add_directories({directory}));
  co_await wait_until_shown();
  if (const auto entry = directories_.find(directory); entry != directories_.end()) {
    entry->second.use_time = runtime_.get_time();
    entry->second.is_shown = true;
    record_ancestors(directory, entry->second);
  } else {
    request_scan();  // The wait outlasted the retention.
  }
  co_return {};
}

void WorkingDirectories::record_attributes(const Attributes& directory) {
  const auto entry = directories_.find(directory.inode);
  if (entry != directories_.end()) entry->second.last_attributes = directory;
}

// The watcher forgets the ancestors of a directory that was removed.
void WorkingDirectories::record_ancestors(InodeId inode, WorkingDirectory& directory) const {
  std::vector<Attributes> ancestors;
  for (const DirectoryPosition* position = watcher_.find_position(inode);
       position != nullptr && position->parent != watcher_.get_root() &&
       ancestors.size() < kMaxAncestorCount;) {
    position = watcher_.find_position(position->parent);
    if (position != nullptr) ancestors.push_back(position->attributes);
  }
  if (!ancestors.empty()) directory.last_ancestors = std::move(ancestors);
}

std::optional<Attributes> WorkingDirectories::find_reclaimed_directory(InodeId directory) const {
  std::optional<Attributes> attributes;
  if (const auto entry = removed_directories_.find(directory);
      entry != removed_directories_.end()) {
    attributes = entry->second.last_attributes;
  } else if (directories_.contains(directory)) {
    attributes = directories_.at(directory).last_attributes;
  }
  for (auto entry = directories_.begin(); !attributes && entry != directories_.end(); ++entry) {
    const std::vector<Attributes>& ancestors = entry->second.last_ancestors;
    const auto ancestor = std::ranges::find(ancestors, directory, &Attributes::inode);
    if (ancestor != ancestors.end()) attributes = *ancestor;
  }
  if (attributes) attributes->link_count = 0;
  return attributes;
}

void WorkingDirectories::record_removal(const Attributes& directory) {
  if (removed_directories_.size() >= 2 * kMaxRetainedCount) return;
  removed_directories_[directory.inode] = {directory, runtime_.get_time()};
  request_scan();
}

bool WorkingDirectories::hold_path(InodeId directory) {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end() || !entry->second.is_shown) return false;
  entry->second.use_time = runtime_.get_time();
  entry->second.has_grants = true;
  return true;
}

bool WorkingDirectories::is_scan_urgent() const {
  return directories_.size() > kMaxRetainedCount ||
         (grants_ != nullptr && grants_->get_unscanned_count() > kMaxRetainedCount);
}

bool WorkingDirectories::has_room() const {
  return directories_.size() < 2 * kMaxRetainedCount &&
         watcher_.get_directory_count() < kMaxWatchedCount;
}

bool WorkingDirectories::has_pending_move(InodeId parent) const {
  const auto is_in_parent = [&](InodeId directory) {
    return std::ranges::count(cached_directories_.list_parents(directory), parent) > 0;
  };
  return std::ranges::any_of(loading_directories_, is_in_parent) ||
         std::ranges::any_of(pending_moves_, [&](auto& move) { return is_in_parent(move.first); });
}

bool WorkingDirectories::is_moving(MoveFilter is_selected) const {
  for (const auto& [inode, move] : pending_moves_) {
    const DirectoryPosition* position = watcher_.find_position(inode);
    if (position == nullptr || move.start_time + kMaxCallWait <= runtime_.get_time()) continue;
    for (const InodeId parent : cached_directories_.list_parents(inode)) {
      if (parent != InodeId{} && parent != position->parent && is_selected(inode, parent))
        return true;
    }
  }
  return false;
}

Task<> WorkingDirectories::wait_for_moves(MoveFilter is_selected) {
  const MonotonicTime deadline = runtime_.get_time() + kMaxCallWait;
  while (is_moving(is_selected) && runtime_.get_time() < deadline) {
    co_await runtime_.wait_for(move_finished_, kBackgroundRetryInterval);
  }
}

void WorkingDirectories::record_lookup() {
  last_lookup_time_ = runtime_.get_time();
  lookup_received_.notify_all();
}

// After the invalidation, the kernel looks the same name up again. Only a walk that starts later
// restores the entry for getcwd.
InodeId WorkingDirectories::start_lookup(pid_t thread_id, const EntryTable::Entry& entry) {
  if (const auto last = invalidations_.extract(thread_id)) {
    const auto& [old_entry, directory] = last.mapped();
    if (has_other_position(directory, old_entry)) record_position(directory);
    if (old_entry == entry) return {};
  }
  const auto shown = shown_entries_.find(entry);
  return shown != shown_entries_.end() ? shown->second : InodeId{};
}

void WorkingDirectories::record_invalidation(pid_t thread_id, EntryTable::Entry entry,
                                             InodeId directory) {
  if (invalidations_.size() >= kMaxWatchedCount) invalidations_.clear();
  invalidations_[thread_id] = {std::move(entry), directory};
}

void WorkingDirectories::request_scan() {
  if (!std::exchange(is_scan_requested_, true) || is_scan_urgent()) {
    scan_requested_.notify_all();
  }
}

// The new ancestors must be watched before the rename returns. The caller holds the locks that a
// walk would need, so nobody may wait for one.
Task<Result<MutationResult>> WorkingDirectories::run_rename(Task<Result<MutationResult>> mutation) {
  absl::Cleanup handle_unknown_outcome = [this] { watcher_.request_reload(); };
  const Result<MutationResult> result = co_await mutation;
  if (!result.has_error(ErrorCode::timeout)) std::move(handle_unknown_outcome).Cancel();
  const Attributes source = QFS_CO_TRY(client::get_result_attributes(result));
  if (S_ISDIR(source.mode) && source.inode == result->replaced_inode) {
    co_return ErrorCode::stale_inode;
  }
  const InodeId files[] = {source.inode, result->replaced_inode};
  if (!watcher_.is_watched(files[0]) && !watcher_.is_watched(files[1])) co_return result;

  std::ignore = co_await watcher_.reload_positions();  // The rename has run.
  for (auto& [directory, move] : pending_moves_) {
    if (std::ranges::count(files, directory) > 0) move.deadline = {};
  }
  move_finished_.notify_all();
  co_return result;
}

void WorkingDirectories::record_rename(InodeId directory, InodeId old_parent,
                                       EntryTable::Entry destination) {
  if (!watcher_.is_watched(directory)) return;
  if (has_other_position(directory, destination)) record_position(directory);
  tasks_.spawn(verify_rename(directory, old_parent, std::move(destination)));
}

// Until the kernel has applied the reply, a walk of the old name resolves without a move.
Task<> WorkingDirectories::verify_rename(InodeId directory, InodeId old_parent,
                                         EntryTable::Entry destination) {
  co_await move_barriers_.wait_for_barriers(old_parent);
  if (has_other_position(directory, destination)) record_position(directory);
}

bool WorkingDirectories::has_other_position(InodeId directory,
                                            const EntryTable::Entry& entry) const {
  const DirectoryPosition* position = watcher_.find_position(directory);
  return position != nullptr && (position->parent != entry.parent || position->name != entry.name);
}

std::optional<WorkingDirectories::Entry> WorkingDirectories::look_up_entry(
    const Node& parent, const std::string& name) {
  const auto entry = walked_entries_.find({parent.inode, name});
  const DirectoryPosition* position =
      entry != walked_entries_.end() ? watcher_.find_position(entry->second) : nullptr;
  if (position == nullptr || position->parent != parent.inode || position->name != name) {
    return std::nullopt;
  }
  const Node node = choose_node(entry->first, entry->second);
  if (node.alias_number == 0) {
    DirectoryTable::Move* move = cached_directories_.record_lookup(node.inode, parent);
    if (move != nullptr) move->thread_id = walker_.get_thread_id();
  }
  return Entry{node, position->attributes};
}

std::optional<Attributes> WorkingDirectories::find_attributes(InodeId directory) const {
  const DirectoryPosition* position = watcher_.find_position(directory);
  return position != nullptr ? std::optional(position->attributes) : std::nullopt;
}

// A working directory that is an alias is always in the EntryTable.
Node WorkingDirectories::choose_node(const EntryTable::Entry& entry, InodeId directory) const {
  return assigned_entries_.find_node(entry, directory)
      .value_or(assigned_entries_.find_any_node(directory).value_or(Node{directory}));
}

void WorkingDirectories::record_position(InodeId directory) {
  const MonotonicTime now = runtime_.get_time();
  pending_moves_[directory] = {++last_move_number_, now + max_move_wait_, now};
  if (const auto attributes = find_attributes(directory)) record_attributes(*attributes);
  move_added_.notify_all();
}

Task<> WorkingDirectories::wait_until_shown() {
  const uint64_t last_number = last_move_number_;
  while (true) {
    const MonotonicTime deadline = get_last_deadline(last_number);
    if (deadline <= runtime_.get_time()) co_return;
    co_await runtime_.wait_until(move_finished_, deadline);
  }
}

MonotonicTime WorkingDirectories::get_last_deadline(uint64_t last_number) const {
  MonotonicTime deadline;
  for (const auto& [directory, move] : pending_moves_) {
    if (move.number <= last_number) deadline = std::max(deadline, move.deadline);
  }
  return deadline;
}

Task<> WorkingDirectories::run_walks() {
  while (true) {
    while (pending_moves_.empty()) co_await move_added_.wait();
    const uint64_t last_number = last_move_number_;
    const bool was_locked = co_await walk_pending_paths();
    move_finished_.notify_all();
    if (pending_moves_.empty() || last_move_number_ != last_number) continue;
    record_obstruction(was_locked);
    const bool is_awaited = get_last_deadline(last_number) > runtime_.get_time();
    co_await runtime_.wait_for(move_added_,
                               is_awaited ? kObstructionInterval : kBackgroundRetryInterval);
  }
}

// Each path starts at the root, so the ancestors move first and no move can form a loop.
Task<bool> WorkingDirectories::walk_pending_paths() {
  const uint64_t last_number = last_move_number_;
  const std::vector<std::vector<DirectoryPosition>> paths = list_pending_paths();
  if (paths.empty()) co_return false;
  std::vector<PathWalker::Path> names(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    for (const DirectoryPosition& position : paths[index]) {
      names[index].push_back(position.name);
      walked_entries_[{position.parent, position.name}] = position.attributes.inode;
    }
  }
  const uint64_t walk_number = lookups_.start_walk();
  const auto walk = walker_.start_walk(std::move(names));
  while (!walk.is_ready()) {
    const bool has_finished = co_await runtime_.wait_for(walk.get_notifier(), kObstructionInterval);
    if (!has_finished && walker_.is_blocked()) record_obstruction(/*is_walk_blocked=*/true);
  }
  walked_entries_.clear();

  const std::vector<PathWalker::Outcome> outcomes = co_await walk;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (outcomes[index] == PathWalker::Outcome::busy ||
        outcomes[index] == PathWalker::Outcome::locked)
      continue;
    if (outcomes[index] == PathWalker::Outcome::resolved) {
      record_resolved_path(paths[index], walk_number);
    } else {
      QFS_LOG(debug, "cannot reach a working directory: inode={}",
              paths[index].back().attributes.inode);
    }
    for (const DirectoryPosition& position : paths[index]) {
      const auto move = pending_moves_.find(position.attributes.inode);
      if (move != pending_moves_.end() && move->second.number <= last_number) {
        pending_moves_.erase(move);
      }
    }
  }
  absl::erase_if(shown_entries_, [&](const auto& shown) {
    const auto& [entry, directory] = shown;
    return watcher_.find_position(directory) == nullptr ||
           (has_other_position(directory, entry) && !pending_moves_.contains(directory));
  });
  co_return std::ranges::count(outcomes, PathWalker::Outcome::locked) > 0;
}

// Returns paths that together contain all pending moves. Forgets the moves that have no path.
std::vector<std::vector<DirectoryPosition>> WorkingDirectories::list_pending_paths() {
  absl::flat_hash_set<InodeId> parents;
  for (const auto& [directory, move] : pending_moves_) {
    if (const auto* position = watcher_.find_position(directory)) parents.insert(position->parent);
  }
  std::vector<std::vector<DirectoryPosition>> paths;
  absl::erase_if(pending_moves_, [&](const auto& entry) {
    if (parents.contains(entry.first)) return false;
    std::vector<DirectoryPosition> path = watcher_.get_path(entry.first);
    if (path.empty()) return true;
    paths.push_back(std::move(path));
    return false;
  });
  return paths;
}

// The kernel moves an entry only while no rename holds its parents, so that is like an own rename.
void WorkingDirectories::record_resolved_path(std::span<const DirectoryPosition> path,
                                              uint64_t walk_number) {
  Node parent{watcher_.get_root()};
  for (const DirectoryPosition& position : path) {
    const EntryTable::Entry entry{position.parent, position.name};
    const Node node = choose_node(entry, position.attributes.inode);
    cached_directories_.confirm_move(node, walker_.get_thread_id());
    lookups_.record_walked_entry(node.inode, entry, walk_number);
    shown_entries_[entry] = node.inode;
    for (const EntryTable::Entry& old_entry : assigned_entries_.list_other_entries(node, entry)) {
      if (assigned_entries_.find_node(old_entry, node.inode) != node) continue;
      assigned_entries_.record_rename({old_entry.parent}, old_entry.name, parent, entry.name,
                                      /*exchanges=*/false);
    }
    parent = node;
  }
}

// On a read-only mount, a caller only shares the lock of the directory that its request reads. Any
// other obstruction is a thread that waits for a processor, which needs no later view.
bool WorkingDirectories::may_wait_for_caller(InodeId directory, bool is_walk_blocked) const {
  if (grants_ == nullptr) return true;
  const EntryBarriers& barriers = grants_->get_barriers();
  const auto is_locked = [&](InodeId parent) {
    return barriers.has_reader(parent) && (is_walk_blocked || barriers.is_expiry_blocked(parent));
  };
  return std::ranges::any_of(cached_directories_.list_parents(directory), is_locked) ||
         std::ranges::any_of(watcher_.get_path(directory), is_locked, &DirectoryPosition::parent);
}

void WorkingDirectories::record_obstruction(bool is_walk_blocked) {
  // One blocked path delays all that follow it in the walk.
  const bool is_explained = std::ranges::any_of(pending_moves_, [&](const auto& entry) {
    return may_wait_for_caller(entry.first, is_walk_blocked);
  });
  if (!is_explained) return;
  for (auto& [directory, move] : pending_moves_) {
    if (++move.obstruction_count >= max_obstruction_count_) move.deadline = {};
  }
  move_finished_.notify_all();
}

// No request says that a process has left a directory.
Task<> WorkingDirectories::run_scans() {
  while (true) {
    while (!is_scan_requested_ && directories_.empty() && removed_directories_.empty()) {
      co_await scan_requested_.wait();
    }
    is_scan_requested_ = false;
    co_await scan_processes();
    const MonotonicTime next_time = runtime_.get_time() + kScanInterval;
    co_await runtime_.sleep_for(kMinScanInterval);
    while (!is_scan_urgent() && runtime_.get_time() < next_time) {
      co_await runtime_.wait_until(scan_requested_, next_time);
    }
  }
}

// No request says that a filesystem has been mounted, but a lookup precedes that.
Task<> WorkingDirectories::run_mount_scans() {
  while (true) {
    const MonotonicTime start_time = runtime_.get_time();
    const std::vector<PathWalker::Path> paths = co_await walker_.start_mount_scan();
    mount_points_ = cached_directories_.resolve_paths(watcher_.get_root(), paths);
    if (!mount_points_.empty()) request_scan();
    co_await runtime_.sleep_for(kScanInterval);
    if (paths.empty() && last_lookup_time_ + kScanInterval < start_time)
      co_await lookup_received_.wait();
  }
}

Task<> WorkingDirectories::scan_processes() {
  const Semaphore::Permit permit = co_await scan_mutex_.acquire();
  const MonotonicTime start_time = runtime_.get_time();
  std::vector<InodeId> new_directories;
  std::vector<uint64_t> inode_numbers = co_await walker_.start_process_scan();
  for (const InodeId inode : mount_points_) inode_numbers.push_back(to_underlying(inode));
  for (const uint64_t inode_number : inode_numbers) {
    const InodeId directory{inode_number};
    if (removed_directories_.contains(directory)) {
      removed_directories_.at(directory).use_time = start_time;
      continue;
    }
    if (!is_live_inode_number(inode_number) || refresh_directory(directory) || !has_room())
      continue;
    if (directories_.try_emplace(directory, runtime_.get_time()).second) {
      new_directories.push_back(directory);
    }
  }

  absl::erase_if(removed_directories_,
                 [&](const auto& entry) { return entry.second.use_time < start_time; });

  const Duration retention =
      directories_.size() > kMaxRetainedCount ? kMinScanInterval : kRetention;
  std::vector<InodeId> unused_directories;
  for (auto& [inode, directory] : directories_) {
    if (directory.use_time + retention >= start_time) continue;
    if (directory.has_grants) {
      directory.has_grants = !grants_->try_release_path(inode);
    } else {
      unused_directories.push_back(inode);
    }
  }
  for (const InodeId inode : unused_directories) directories_.erase(inode);
  watcher_.remove_directories(unused_directories);
  if (!new_directories.empty()) std::ignore = co_await watcher_.add_directories(new_directories);
  for (auto& [inode, directory] : directories_) record_ancestors(inode, directory);
  if (grants_ != nullptr) grants_->record_scan(start_time);
  if (!new_directories.empty()) scan_requested_.notify_all();
}

}  // namespace quorumfs::mount
