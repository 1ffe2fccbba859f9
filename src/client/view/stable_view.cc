#include "client/view/stable_view.h"

#include <sys/stat.h>

#include "protocol/plain_name.h"

namespace quorumfs::client {
namespace {

// A subscription leaves a node that has stopped much sooner.
constexpr Duration kMaxUpdateWait = 500ms;

// Two changes need no claim: the deletion of an unlinked inode, and the rest of a large punch,
// which lowers the allocated size.
bool may_be_stable(const Attributes& file) {
  return file.link_count > 0 && (!S_ISREG(file.mode) || file.allocated_size == file.size);
}

// Returns the widest foreign claim under which the data of `file`, or a path through it, is stable.
ClaimScope get_tolerable_scope(const Attributes& file) {
  if (S_ISDIR(file.mode)) return ClaimScope::contents;
  return file.was_renamed ? ClaimScope::all : ClaimScope::none;
}

}  // namespace

StableView::Mutation::Mutation(StableView& view, const MutateRequest& request)
    : view_(view),
      id_(request.id),
      change_(view.pending_changes_, request.operation, [&](const Location& location) {
        return view.find_child(location.base, location.path);
      }) {}

StableView::Mutation::~Mutation() {
  if (is_outcome_known_ || change_.is_inert()) return;
  std::optional<RequestId>& unknown = view_.unknown_request_;
  if (!unknown ||
      std::tie(unknown->session, unknown->sequence) < std::tie(id_.session, id_.sequence)) {
    unknown = id_;
  }
  view_.pending_changes_.distrust_all_names();
  view_.drop_all_own_versions();
}

void StableView::Mutation::record_result(const Result<MutationResult>& result) {
  is_outcome_known_ = !result.has_error(ErrorCode::timeout);
  if (result) view_.record_result(id_, *result, change_.is_inert());
}

StableView::StableView(Router& router, InodeCache& cache, Subscription& subscription)
    : runtime_(router.get_runtime()), cache_(cache), subscription_(subscription) {
  subscription.set_loss_handler([this](InodeId inode) {
    pending_changes_.distrust_names(inode);
    revoke_inode(inode, ClaimScope::all);
  });
  // A query may watch another version of the inode before its answer is cached.
  if (router.is_lagging()) return;
  subscription.set_drop_handler([this](InodeId inode) { cache_.remove_watched_version(inode); });
}

const Attributes* StableView::find_version(InodeId inode, ClaimScope scope) {
  CachedInode* cached = cache_.find_inode(inode);
  if (cached == nullptr) return nullptr;
  cached->usage.unused_change_count = 0;
  const Attributes& file = cached->attributes;
  if (!check_window() || !may_be_stable(file)) return nullptr;
  const bool is_current = find_own_version(file) != nullptr ? !may_be_changing(file, scope)
                                                            : has_current_watch(*cached, scope);
  if (!is_current && is_claimed(inode, scope)) subscription_.record_contention(inode);
  return is_current ? &file : nullptr;
}

std::optional<FileVersion> StableView::find_renamed_file(InodeId inode) {
  const Attributes* file = cache_.find_watched_version(inode);
  if (file == nullptr || !file->was_renamed || !may_be_stable(*file) ||
      own_versions_.contains(inode) || !is_unclaimed(inode, ClaimScope::all) || !check_window()) {
    return std::nullopt;
  }
  return FileVersion{subscription_.get_txid(), *file};
}

// A name belongs to the inode that it leads to, so it stays stable in a directory that changes.
std::optional<InodeId> StableView::find_child(InodeId directory, std::string_view name) {
  const Attributes* parent = find_version(directory, ClaimScope::contents);
  const DirectoryNames* names =
      parent != nullptr && is_plain_name(name) ? cache_.find_directory_names(*parent) : nullptr;
  if (names == nullptr) return std::nullopt;
  const std::optional<InodeId> child = names->find_child({name, parent->is_case_insensitive()});
  if (!child || (!is_claimed(directory, ClaimScope::none) &&
                 find_version(directory, ClaimScope::none) != nullptr)) {
    return child;
  }
  if (*child == InodeId{}) subscription_.record_contention(directory);
  const CachedInode* cached = cache_.peek_inode(*child);
  if (cached == nullptr) return std::nullopt;
  // The names of a directory that others change are those of the last update, which may lack the
  // own change that made the child's version.
  const bool is_stable =
      is_claimed(directory, ClaimScope::none)
          ? has_current_watch(*cached, ClaimScope::contents) &&
                subscription_.get_last_valid_txid(*child) <= subscription_.get_txid()
          : find_version(*child, ClaimScope::contents) != nullptr;
  return is_stable ? child : std::nullopt;
}

bool StableView::is_unclaimed(InodeId inode, ClaimScope scope) const {
  const Subscription::Claim* claim = subscription_.find_claim(inode);
  return claim != nullptr && claim->scope <= scope;
}

StableView::Protection StableView::protect_version(const FileVersion& version) {
  const Attributes& file = version.attributes;
  check_window();
  if (!is_supported() || !may_be_stable(file)) return Protection::none;
  if (find_own_version(file) != nullptr) return Protection::complete;
  if (own_versions_.contains(file.inode)) return Protection::none;
  if (subscription_.get_last_valid_txid(file.inode) == 0) {
    // The version may be from the middle of its transaction.
    subscription_.raise_minimum_txid(version.txid);
    subscription_.watch_version(file, std::max<Txid>(version.txid, 2) - 1, version.txid);
  }
  if (!subscription_.is_watching(file)) return Protection::none;
  if (subscription_.find_claim(file.inode) == nullptr) {
    subscription_.expedite_watch(file.inode);
    return Protection::pending;
  }
  return is_claimed(file.inode, get_tolerable_scope(file)) ? Protection::none
                                                           : Protection::complete;
}

bool StableView::is_claimed(InodeId inode, ClaimScope scope) const {
  const Subscription::Claim* claim = subscription_.find_claim(inode);
  return claim != nullptr && !claim->is_own && claim->scope > scope &&
         !own_versions_.contains(inode);
}

bool StableView::is_claimed(InodeId inode) {
  const CachedInode* cached = cache_.peek_inode(inode);
  return is_claimed(inode,
                    cached != nullptr ? get_tolerable_scope(cached->attributes) : ClaimScope::none);
}

bool StableView::is_tracked(InodeId inode) {
  const CachedInode* cached = cache_.peek_inode(inode);
  return cached != nullptr &&
         (find_own_version(cached->attributes) != nullptr ||
          (cached->is_watched && subscription_.get_last_valid_txid(inode) != 0));
}

bool StableView::is_pending(InodeId inode) {
  if (!is_supported() || !is_tracked(inode)) return false;
  const Attributes& file = cache_.peek_inode(inode)->attributes;
  if (!may_be_stable(file) || is_claimed(inode)) return false;
  return !check_window() ||
         (find_own_version(file) == nullptr && subscription_.find_claim(inode) == nullptr);
}

// One update serves all calls, so they wait for a slow node instead of adding queries to its load.
// Once the update is overdue or the node has failed, none waits until the next window.
Task<> StableView::wait_until_current(InodeId inode) {
  while (is_pending(inode) && !subscription_.get_window().is_refused()) {
    if (!update_deadline_) update_deadline_ = runtime_.get_time() + kMaxUpdateWait;
    if (runtime_.get_time() >= *update_deadline_) break;
    subscription_.expedite_watch(inode);
    co_await runtime_.wait_until(update_recorded_, *update_deadline_);
  }
}

void StableView::add_cache(WindowCache& cache) {
  caches_.push_back(&cache);
  subscription_.set_window_margin(
      std::max(subscription_.get_window().get_margin(), cache.get_margin()));
  if (caches_.size() == 1) tasks_.spawn(acknowledge_revocations());
}

// The task may be waiting inside `cache`.
void StableView::remove_cache(WindowCache& cache) {
  std::erase(caches_, &cache);
  tasks_.cancel_all();
  has_new_revocations_ = true;
  if (caches_.empty()) return subscription_.release_acknowledgement();
  tasks_.spawn(acknowledge_revocations());
}

// A watch that the node has confirmed is not replaced, since its next update brings the same
// change.
void StableView::record_version(const Attributes& attributes, Txid txid) {
  const InodeId inode = attributes.inode;
  if (own_versions_.contains(inode)) {
    if (find_own_version(attributes) != nullptr) cache_.add_current_version(attributes);
    return;
  }
  if (!subscription_.is_watching(attributes)) {
    const CachedInode* cached = cache_.peek_inode(inode);
    const bool is_followed =
        cached != nullptr && cached->is_watched && subscription_.find_claim(inode) != nullptr;
    if (is_followed || subscription_.get_last_valid_txid(inode) > txid) return;
    subscription_.raise_minimum_txid(txid);
  }
  subscription_.watch_version(attributes, txid);
  cache_.add_watched_version(attributes);
}

// The answers about a busy directory are always ahead of its watch. Their entries can join the
// watched version, since later updates replace those that differ, and only the names of stable
// inodes are shown meanwhile.
void StableView::record_entries(const FetchedInode& directory, Txid txid) {
  const InodeId inode = directory.attributes.inode;
  if (!directory.entries || txid <= subscription_.get_last_valid_txid(inode) ||
      !is_claimed(inode, ClaimScope::none)) {
    return;
  }
  const Attributes* watched = cache_.find_watched_version(inode);
  if (watched == nullptr || *watched == directory.attributes) return;
  const FetchedInode entries{
      .attributes = *watched, .parent = directory.parent, .entries = directory.entries};
  cache_.add_details({&entries, 1});
}

void StableView::record_batches(Txid txid) {
  own_txid_ = std::max(own_txid_, txid);
  pending_changes_.distrust_all_names();
  drop_all_own_versions();
}

Txid StableView::find_own_txid(InodeId inode) {
  const CachedInode* cached = cache_.peek_inode(inode);
  const OwnVersion* version = cached != nullptr ? find_own_version(cached->attributes) : nullptr;
  return version != nullptr ? version->txid : 0;
}

void StableView::record_update(const SubscriptionUpdate& update) {
  for (const InodeChange& change : update.changes) {
    for (WindowCache* cache : caches_) cache->record_change(change.inode);
  }
  if (update.report) record_report(*update.report);
  if (subscription_.get_window().is_open(runtime_.get_time())) update_deadline_.reset();
  const MonotonicTime end_time = get_window_end();
  for (WindowCache* cache : caches_) {
    cache->set_window_end(end_time == MonotonicTime() ? end_time : end_time - kWindowAllowance);
  }
  update_recorded_.notify_all();
}

void StableView::record_reset() {
  update_deadline_ = runtime_.get_time();
  session_ = {};
  pending_changes_.distrust_all_names();
  drop_all_own_versions();
  for (WindowCache* cache : caches_) cache->set_window_end({});
  update_recorded_.notify_all();
}

const StableView::OwnVersion* StableView::find_own_version(const Attributes& attributes) const {
  const auto version = own_versions_.find(attributes.inode);
  return version != own_versions_.end() && version->second.change_time == attributes.change_time
             ? &version->second
             : nullptr;
}

bool StableView::has_current_watch(const CachedInode& cached, ClaimScope scope) const {
  const Attributes& file = cached.attributes;
  const Subscription::Claim* claim = subscription_.find_claim(file.inode);
  if (!cached.is_watched || claim == nullptr) return false;
  const auto version = own_versions_.find(file.inode);
  if (version != own_versions_.end() && subscription_.get_txid() < version->second.txid) {
    return false;
  }
  if (!claim->is_own) return claim->scope <= scope;
  return subscription_.get_txid() >= own_txid_ && !may_be_changing(file, scope);
}

bool StableView::may_be_changing(const Attributes& file, ClaimScope scope) const {
  return unknown_request_ || pending_changes_.may_change(file, scope);
}

void StableView::record_result(const RequestId& id, const MutationResult& result, bool is_inert) {
  // A mutation cannot run after a request whose floor is above it, or after its session has ended.
  if (unknown_request_ && std::tie(id.session, id.sequence_floor) >
                              std::tie(unknown_request_->session, unknown_request_->sequence)) {
    unknown_request_.reset();
    own_txid_ = std::max(own_txid_, result.txid);
  }
  if (is_inert) return;
  if (!result.owned_changes) {
    own_txid_ = std::max(own_txid_, result.txid);
    return drop_all_own_versions();
  }
  const bool is_trusted = id.session == session_ && !unknown_request_ &&
                          result.txid > std::max({report_txid_, loss_txid_, own_txid_});
  for (const OwnedChange& change : *result.owned_changes) {
    const InodeId inode = change.attributes.inode;
    for (WindowCache* cache : caches_) cache->record_change(inode);
    if (is_trusted) {
      record_own_change(change, result.txid);
    } else {
      own_txid_ = std::max(own_txid_, result.txid);
      drop_own_versions({to_underlying(inode), to_underlying(inode) + 1});
    }
  }
}

// Results may arrive in any order, and several may be of one transaction.
void StableView::record_own_change(const OwnedChange& change, Txid txid) {
  const Attributes& file = change.attributes;
  OwnVersion& version = own_versions_[file.inode];
  if (txid < version.txid || (txid == version.txid && file.change_time < version.change_time))
    return;
  version = {txid, file.change_time};
  const bool is_reported = txid <= subscription_.get_txid() &&
                           subscription_.find_claim(file.inode) != nullptr &&
                           cache_.find_watched_version(file.inode) != nullptr;
  if (!is_reported) cache_.apply_own_change(change);
}

void StableView::record_report(const ClaimReport& report) {
  if (report.session != session_ || report.first_txid != report_txid_) {
    session_ = report.session;
    report_txid_ = report.first_txid;
    pending_changes_.distrust_all_names();
    drop_all_own_versions();
  }
  for (const InodeRange& range : report.lost_claims) {
    loss_txid_ = subscription_.get_txid();
    drop_own_versions(range);
  }
  for (const InodeClaim& claim : report.claims) {
    if (claim.scope == ClaimScope::none) continue;
    if (!claim.is_own) pending_changes_.distrust_names(claim.inode);
    revoke_inode(claim.inode, std::min(claim.scope, ClaimScope::all));
  }
  if (report.is_awaited && subscription_.get_window().is_open(runtime_.get_time())) {
    subscription_.expedite_acknowledgement();
  }
}

// A watch takes over, so that the versions stay usable without a query.
void StableView::drop_own_versions(InodeRange range) {
  for (auto entry = own_versions_.lower_bound(InodeId{range.begin});
       entry != own_versions_.end() && entry->first < InodeId{range.end};
       entry = own_versions_.erase(entry)) {
    const auto& [inode, version] = *entry;
    own_txid_ = std::max(own_txid_, version.txid);
    if (subscription_.find_claim(inode) != nullptr) continue;
    pending_changes_.distrust_names(inode);
    revoke_inode(inode, ClaimScope::all);
    if (find_own_txid(inode) == 0) continue;
    const Attributes file = cache_.peek_inode(inode)->attributes;
    if (!may_be_stable(file)) continue;
    subscription_.raise_minimum_txid(version.txid);
    subscription_.watch_version(file, version.txid - 1, /*first_txid=*/version.txid);
    cache_.add_watched_version(file);
  }
}

void StableView::drop_all_own_versions() { drop_own_versions({0, UINT64_MAX}); }

void StableView::revoke_inode(InodeId inode, ClaimScope scope) {
  if (caches_.empty()) return;
  for (WindowCache* cache : caches_) cache->revoke_inode(inode, scope);
  subscription_.hold_acknowledgement();
  if (!std::exchange(has_new_revocations_, true)) revocation_added_.notify_all();
}

Task<> StableView::acknowledge_revocations() {
  while (true) {
    while (!std::exchange(has_new_revocations_, false)) co_await revocation_added_.wait();
    const Txid txid = subscription_.get_txid();
    for (WindowCache* cache : std::vector(caches_)) co_await cache->wait_until_revoked();
    if (has_new_revocations_) {
      subscription_.advance_acknowledgement(txid);
    } else {
      subscription_.release_acknowledgement();
    }
  }
}

}  // namespace quorumfs::client
