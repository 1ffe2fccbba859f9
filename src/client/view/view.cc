#include "client/view/view.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/routing/wait_timer.h"

namespace quorumfs::client {
namespace {

// A writer waits for the slowest node that grants windows. So a strict client that names no node
// uses directory leases if it has more read nodes than this. See journal/claims-and-windows.md.
constexpr size_t kMaxWindowReadNodeCount = 4;
constexpr Duration kMaxWatchWait = 25ms;
// An inode that is neither open nor used is watched for this many more updates with its changes, so
// an idle client soon gets none. A directory's names take more queries to restore.
constexpr uint8_t kMaxUnusedFileChangeCount = 2;
constexpr uint8_t kMaxUnusedDirectoryChangeCount = 100;

}  // namespace

View::View(Router& router, const ClientOptions& options, ReaderTable& readers)
    : router_(router),
      runtime_(router.get_runtime()),
      readers_(readers),
      sender_(router),
      cache_(options.memory_limit / 4, [this](InodeId inode) { release_inode(inode); }),
      txid_(options.minimum_txid),
      required_txid_(options.minimum_txid),
      minimum_txid_(options.minimum_txid) {
  const size_t read_node_count = std::ranges::count_if(
      options.nodes, [](const NodeDescriptor& node) { return node.role != NodeRole::master; });
  const bool uses_windows = router.has_read_nodes() && (!options.preferred_node.empty() ||
                                                        read_node_count <= kMaxWindowReadNodeCount);
  if (!options.uses_leases || (!router.is_lagging() && !uses_windows)) return;
  stable_.emplace(router, cache_, subscription_.emplace(router, readers, txid_));
}

// A lagging client counts its own claims as foreign.
void View::set_session_source(const std::function<SessionId()>& source) {
  sender_.set_session_source(source);
  if (is_strict_with_windows()) subscription_->set_session_source(source);
}

// The cache shows a change before a lagging view, and with it the open files, have moved there.
bool View::shows_stable_view() const {
  if (!is_caching()) return is_strict_with_windows();
  return has_reached(subscription_->get_txid()) && (is_current() || !is_held_by_readers());
}

const Attributes* View::find_stable_version(InodeId inode, ClaimScope scope) {
  const Attributes* file = shows_stable_view() ? stable_->find_version(inode, scope) : nullptr;
  return file != nullptr && stable_->is_unclaimed(inode, scope) ? file : nullptr;
}

std::optional<InodeId> View::find_stable_child(InodeId directory, std::string_view name) {
  if (find_stable_version(directory, ClaimScope::contents) == nullptr) return std::nullopt;
  const std::optional<InodeId> child = stable_->find_child(directory, name);
  const bool is_stable = child && (stable_->is_unclaimed(directory, ClaimScope::none) ||
                                   stable_->is_unclaimed(*child, ClaimScope::contents));
  return is_stable ? child : std::nullopt;
}

void View::set_window_cache(WindowCache* cache) {
  if (!stable_) return;
  if (window_cache_ != nullptr) stable_->remove_cache(*window_cache_);
  window_cache_ = cache;
  if (cache != nullptr) stable_->add_cache(*cache);
}

void View::require_txid(Txid txid) {
  minimum_txid_ = std::max(minimum_txid_, txid);
  raise_required_txid(txid);
}

void View::raise_required_txid(Txid txid) {
  if (txid <= required_txid_) return;
  required_txid_ = txid;
  if (router_.is_lagging() && readers_.get_cache() != nullptr) {
    readers_.get_cache()->record_view(txid);
  }
  if (!is_caching()) txid_ = txid;
}

void View::record_own_change(Txid txid, InodeId inode) {
  if (!is_caching() || !is_held_by_readers() || txid <= txid_) return require_txid(txid);
  raise_required_txid(txid);
  unawaited_txids_.insert(txid);
  own_changes_[inode] = std::max(own_changes_[inode], txid);
}

Task<Status> View::wait_for_own_change(Txid txid) {
  if (!is_held_by_readers()) co_return {};
  unawaited_txids_.extract(txid);
  // The caller may acknowledge the change even if this fails or is cancelled.
  const absl::Cleanup require_change = [&] { require_txid(txid); };
  co_return co_await wait_for_txid(txid);
}

Txid View::get_minimum_txid() const {
  if (!is_held_by_readers()) return required_txid_;
  return std::max(minimum_txid_, unawaited_txids_.empty() ? 0 : *unawaited_txids_.rbegin());
}

Txid View::get_minimum_txid(InodeId inode) const {
  const auto change = own_changes_.find(inode);
  return std::max(get_minimum_txid(), change != own_changes_.end() ? change->second : 0);
}

// The transaction may have changed the file again, which the next update tells.
void View::record_new_file(const Attributes& file, InodeId parent, Txid txid) {
  if (!is_caching() || subscription_->get_last_valid_txid(file.inode) != 0) return;
  const CachedInode* cached = cache_.peek_inode(file.inode);
  if (cached != nullptr && cached->attributes.mode != 0 && cached->attributes != file) return;
  start_following();
  subscription_->raise_minimum_txid(txid);
  subscription_->watch_version(file, txid - 1, /*first_txid=*/txid);
  cache_.add_watched_version(file);
  if (!S_ISDIR(file.mode) || parent == InodeId{}) return;
  const FetchedInode directory{
      .attributes = file, .parent = parent, .entries = EntryRange{0, kEndOfDirectory}};
  cache_.add_details({&directory, 1});
}

Task<Result<QueryResponse>> View::send_query(QueryRequest request, Destination destination) {
  const bool is_live = request.view_txid == 0;
  const Txid minimum_txid = is_live ? get_minimum_txid() : 0;
  const bool is_stored =
      is_live && (is_caching() || (request.includes_inodes && stable_ && stable_->is_supported()));
  request.includes_inodes |= is_stored;
  QueryResponse response = QFS_CO_TRY(co_await fetch_answer(std::move(request), destination));
  if (!is_caching()) {
    require_txid(response.txid);
    if (is_stored) record_answer(response);
    co_return response;
  }
  const Txid txid =
      std::max(minimum_txid, response.change_txid != 0 ? response.change_txid : response.txid);
  if (txid > txid_) QFS_CO_TRY(co_await advance_to(txid, /*may_skip_updates=*/true));
  if (is_live) record_answer(response);
  co_return response;
}

Task<Result<QueryResponse>> View::fetch_answer(QueryRequest request, Destination destination) {
  if (is_caching()) start_following();
  request.minimum_txid = std::max({request.minimum_txid, request.view_txid, required_txid_});
  request.is_lagging = router_.is_lagging() && destination == Destination::reader;
  if (!request.is_lagging && destination == Destination::reader) {
    destination = Destination::strict_reader;
  }
  const bool is_watched = is_strict_with_windows() && request.includes_inodes &&
                          request.view_txid == 0 &&
                          std::holds_alternative<query::GetAttributes>(request.query);
  auto response = co_await sender_.send_query(std::move(request), destination,
                                              is_watched ? &*subscription_ : nullptr);
  if (!response) co_return response;
  cache_.set_root_allowed(response->is_root_allowed);
  co_return response;
}

const Attributes* View::find_version(InodeId inode, Txid minimum_txid) {
  if (!is_caching() || !has_reached(minimum_txid) || own_changes_.contains(inode)) return nullptr;
  const Attributes* attributes = cache_.find_watched_version(inode);
  if (attributes == nullptr) return nullptr;
  cache_.peek_inode(inode)->usage.unused_change_count = 0;
  if (subscription_->is_valid_at(inode, txid_)) {
    return subscription_->check_liveness() ? attributes : nullptr;
  }
  if (subscription_->get_last_valid_txid(inode) != 0) subscription_->request_update();
  return nullptr;
}

bool View::is_watched(InodeId inode) {
  if (is_strict_with_windows()) return stable_->is_tracked(inode);
  const CachedInode* cached = is_caching() ? cache_.peek_inode(inode) : nullptr;
  return cached != nullptr && cached->is_watched && subscription_->get_last_valid_txid(inode) != 0;
}

bool View::is_watch_pending(InodeId inode) {
  if (is_strict_with_windows()) return stable_->is_pending(inode);
  return is_watched(inode) &&
         (!subscription_->is_valid_at(inode, txid_) || own_changes_.contains(inode));
}

// Once an update is overdue, no call waits for it.
Task<> View::wait_for_watch(InodeId inode) {
  if (is_strict_with_windows()) co_return co_await stable_->wait_until_current(inode);
  if (!is_watch_pending(inode)) co_return;
  if (!update_deadline_) update_deadline_ = runtime_.get_time() + kMaxWatchWait;
  const MonotonicTime deadline = *update_deadline_;
  while (is_watch_pending(inode) && runtime_.get_time() < deadline) {
    subscription_->request_update();
    co_await runtime_.wait_until(view_changed_, deadline);
  }
}

Task<Result<FileVersion>> View::expose_file(ReaderTable::File& file, FileVersion version) {
  const InodeId inode = file.get_inode();
  QFS_ASSERT(is_caching() && version.attributes.inode == inode, "inode={}", inode);
  const Txid required_txid = get_minimum_txid(inode);
  subscription_->raise_minimum_txid(required_txid_);
  start_following();
  if (file.attributes.inode != inode) {
    file.attributes = version.attributes;
    const Attributes* cached = cache_.find_watched_version(inode);
    if (cached != nullptr && *cached != file.attributes) cache_.remove_watched_version(inode);
  }
  if (file.attributes == version.attributes) {
    subscription_->watch_version(file.attributes, version.txid);
  }
  const auto is_at_view = [&] {
    return txid_ >= required_txid && !is_invalidating_ && !changed_files_.contains(inode) &&
           subscription_->get_last_valid_txid(inode) >= txid_ &&
           (!is_blocked_ || subscription_->is_confirmed(inode));
  };
  requested_txid_ = std::max(requested_txid_, required_txid);
  if (!is_at_view()) QFS_CO_TRY(co_await wait_for_view(is_at_view));
  if (file.attributes.mode == 0) co_return ErrorCode::stale_inode;
  file.mark_exposed();
  co_return FileVersion{txid_, file.attributes};
}

void View::watch_directory(ReaderTable::File& directory, const FileVersion& version) {
  if (directory.is_exposed()) return;  // Its holder must still learn of each change.
  directory.attributes = version.attributes;
  const Attributes* cached = cache_.find_watched_version(directory.get_inode());
  if (cached != nullptr && *cached != version.attributes)
    cache_.remove_watched_version(cached->inode);
  subscription_->raise_minimum_txid(version.txid);
  subscription_->watch_version(version.attributes, version.txid);
  directory.mark_exposed();
}

std::shared_ptr<ReaderTable::File> View::hold_version(const Attributes& attributes,
                                                      bool is_leased) {
  const InodeId inode = attributes.inode;
  if (!is_caching() || is_invalidating_ || changed_files_.contains(inode) ||
      own_changes_.contains(inode))
    return nullptr;
  std::shared_ptr<ReaderTable::File> file = readers_.find_file(inode);
  const Attributes* watched = file && file->attributes.inode == inode
                                  ? &file->attributes
                                  : cache_.find_watched_version(inode);
  if (watched != nullptr ? *watched != attributes : !is_leased) return nullptr;
  // New watches could keep a blocked view from ever moving.
  const bool is_held = file && file->is_exposed();
  if (!is_held && is_blocked_ && !subscription_->is_confirmed(inode)) return nullptr;
  if (watched == nullptr) subscription_->watch_version(attributes, txid_);
  if (!subscription_->is_valid_at(inode, txid_)) return nullptr;
  if (is_held) return file;
  start_following();
  file = readers_.add_reader(inode);
  file->attributes = attributes;
  file->mark_exposed();
  return file;
}

void View::release_inode(InodeId inode) {
  if (!subscription_ || readers_.find_file(inode)) return;
  changed_files_.erase(inode);
  if (cache_.find_watched_version(inode) == nullptr) subscription_->remove_watch(inode);
  if (readers_.is_empty()) view_changed_.notify_all();
}

void View::record_answer(const QueryResponse& response) {
  const QueryAnswer* answer = response.answer ? &*response.answer : nullptr;
  if (const auto* contents = std::get_if<FileContents>(answer)) {
    record_version(contents->attributes, response);
  }
  const auto* batch = std::get_if<query::FetchInodes::Answer>(answer);
  const std::vector<FetchedInode>& inodes = batch != nullptr ? *batch : response.inodes;
  for (const FetchedInode& inode : inodes) record_version(inode.attributes, response);
  cache_.add_details(inodes);
  if (is_caching()) return;
  for (const FetchedInode& inode : inodes) stable_->record_entries(inode, response.txid);
}

// The version began at or before the view, and is valid up to the txid of `response`.
void View::record_version(const Attributes& attributes, const QueryResponse& response) {
  if (!is_caching()) {
    start_following();
    stable_->check_window();
    return stable_->record_version(attributes, response.txid);
  }
  const InodeId inode = attributes.inode;
  if (const auto file = readers_.find_file(inode); file && file->attributes.inode == inode) {
    if (file->attributes != attributes || changed_files_.contains(inode)) return;
  } else if (subscription_->get_last_valid_txid(inode) > response.txid) {
    return;  // The answer was delayed, and the cache has that version or a later one.
  }
  subscription_->watch_version(attributes, response.txid);
  cache_.add_watched_version(attributes);
}

Task<Status> View::wait_for_view(absl::FunctionRef<bool()> is_satisfied) {
  start_following();
  WaitTimer timer(runtime_);
  while (!is_satisfied()) {
    if (timer.update_elapsed() >= router_.get_timeout()) {
      co_return make_error(ErrorCode::timeout,
                           "the view cannot move, because {}: txid={} requested_txid={}",
                           is_invalidating_ ? "open files are still being invalidated"
                                            : "no node reports the changes",
                           txid_, requested_txid_);
    }
    subscription_->request_update();
    co_await timer.wait_until(view_changed_);
  }
  co_return {};
}

// Only open files need an update before the view moves. The cached inodes become invalid without
// one, until it arrives.
Task<Status> View::advance_to(Txid txid, bool may_skip_updates) {
  if (txid <= txid_) co_return {};
  requested_txid_ = std::max(requested_txid_, txid);
  subscription_->raise_minimum_txid(txid);
  co_return co_await wait_for_view([&] {
    if (!is_held_by_readers() && (may_skip_updates || !subscription_->check_liveness())) {
      move_to(txid);
    }
    return txid_ >= txid;
  });
}

void View::move_to(Txid txid) {
  if (txid <= txid_) return;
  QFS_ASSERT(!is_invalidating_ && changed_files_.empty(),
             "the view passes a change of an open file: txid={} view_txid={}", txid, txid_);
  require_txid(txid);
  txid_ = txid;
  unawaited_txids_.erase(unawaited_txids_.begin(), unawaited_txids_.upper_bound(txid));
  absl::erase_if(own_changes_, [&](const auto& change) { return change.second <= txid; });
  subscription_->raise_minimum_txid(txid);
  view_changed_.notify_all();
}

void View::start_following() {
  if (!subscription_ || std::exchange(is_following_, true)) return;
  tasks_.spawn(follow_changes());
  if (is_caching()) tasks_.spawn(leave_stalled_nodes());
}

// A node that lacks the masters' txid refuses the subscription, which then moves. Without a quorum
// the masters do not answer, so it stays.
Task<> View::leave_stalled_nodes() {
  while (!router_.is_offline()) {
    co_await subscription_->wait_until_node_stalls();
    const QueryRequest request{.query = query::GetAttributes{}};
    if (const auto response = co_await sender_.send_query(request, Destination::master)) {
      subscription_->raise_minimum_txid(response->txid);
    }
  }
}

Task<> View::follow_changes() {
  while (true) {
    const auto update = co_await subscription_->receive_update();
    if (!update) {
      stable_->record_reset();
      view_changed_.notify_all();
      continue;
    }
    update_deadline_.reset();
    for (const InodeChange& change : update->changes) record_change(change);
    if (!is_caching()) require_txid(update->txid);
    stable_->record_update(*update);
    if (!is_caching()) continue;

    const Txid txid = get_last_valid_txid_of_readers(update->txid);
    is_blocked_ = txid < update->txid && (!changed_files_.empty() || txid < requested_txid_);
    if (is_blocked_) {
      subscription_->request_update();
    } else {
      if (!changed_files_.empty()) co_await invalidate_changed_files(txid);
      move_to(txid);
    }
    view_changed_.notify_all();
  }
}

void View::record_change(const InodeChange& change) {
  // An eviction that an earlier change of this update has caused may have removed the watch.
  if (!subscription_->is_confirmed(change.inode)) return;
  const Checksum previous_fingerprint = subscription_->accept_change(change);
  const auto file = is_caching() ? readers_.find_file(change.inode) : nullptr;
  const bool is_open = file && file->attributes.inode == change.inode;
  if (!cache_new_version(change, previous_fingerprint, is_open)) {
    cache_.remove_watched_version(change.inode);
    // FileCoverage learns from the watch that the version of an open file is outdated.
    const bool keeps_watch = is_caching() ? is_open : readers_.find_file(change.inode) != nullptr;
    if (!keeps_watch) subscription_->remove_watch(change.inode);
  }
  if (!is_open) return;
  file->attributes = change.attributes.value_or(Attributes{.inode = change.inode});
  changed_files_.insert(change.inode);
}

// No call finds the version before the view has moved. Returns false if it is not worth keeping.
bool View::cache_new_version(const InodeChange& change, Checksum previous_fingerprint,
                             bool is_open) {
  const Txid own_txid = stable_->find_own_txid(change.inode);
  if (own_txid > subscription_->get_txid()) return true;  // The cache has a later version.
  if (!change.attributes || (!is_open && change.attributes->link_count == 0)) return false;
  CachedInode* cached = cache_.peek_inode(change.inode);
  // A lease may vouch for a later version, which an own change has made.
  if (cached != nullptr && !cached->is_watched && own_txid == 0 &&
      cached->attributes != *change.attributes) {
    return false;
  }
  const uint8_t max_change_count =
      S_ISDIR(change.attributes->mode) ? kMaxUnusedDirectoryChangeCount : kMaxUnusedFileChangeCount;
  if (!is_open && own_txid == 0 &&
      (cached == nullptr || ++cached->usage.unused_change_count > max_change_count)) {
    return false;
  }
  if (change.changed_entries && cached != nullptr &&
      compute_fingerprint(cached->attributes) == previous_fingerprint) {
    cache_.update_directory(Attributes(cached->attributes), *change.attributes,
                            *change.changed_entries);
  }
  cache_.add_watched_version(*change.attributes);
  return true;
}

// An update says nothing of the files that were opened after it was requested.
Txid View::get_last_valid_txid_of_readers(Txid update_txid) const {
  Txid txid = update_txid;
  for (const InodeId inode : subscription_->get_unsent_watches()) {
    const auto file = readers_.find_file(inode);
    if (file && file->is_exposed())
      txid = std::min(txid, subscription_->get_last_valid_txid(inode));
  }
  return txid;
}

// The ExternalCache may show `txid` from the start, so later reads must wait for the end.
Task<> View::invalidate_changed_files(Txid txid) {
  std::vector<FileVersion> versions;
  std::vector<Attributes> changes;
  for (const InodeId inode : changed_files_) {
    const auto file = readers_.find_file(inode);
    QFS_ASSERT(file, "a closed file is listed as changed: inode={}", inode);
    if (change_handler_) changes.push_back(file->attributes);
    // A file is deleted while it is open only after the session has expired.
    if (file->is_exposed() && file->attributes.mode != 0)
      versions.push_back({txid, file->attributes});
  }
  require_txid(txid);
  is_invalidating_ = true;
  if (change_handler_) co_await change_handler_(std::move(changes));
  if (directory_handler_) co_await directory_handler_(versions);
  co_await readers_.invalidate_files(std::move(versions));
  is_invalidating_ = false;
  changed_files_.clear();
}

}  // namespace quorumfs::client
