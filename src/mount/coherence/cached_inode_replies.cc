// How a CachedInode learns that the callers of its late replies have finished.
#include <absl/algorithm/container.h>

#include "mount/coherence/cached_inode.h"

namespace quorumfs::mount {
namespace {

using Kind = LateReply::Kind;

constexpr Duration kMinCheckInterval = 250us;
constexpr Duration kMaxCheckInterval = 16ms;
// For this long, a blocked caller may wait for the page of a READ: one that the daemon has yet to
// receive, or one that it is answering.
constexpr Duration kReadArrivalTime = 10ms;
constexpr Duration kReadAnswerTime = 250ms;
constexpr Duration kLockProbeTime = 50ms;  // For start_seek, whose proof delays no READ.
// Beyond it, the replies to writes are no longer told apart by their threads.
constexpr size_t kMaxReplyCount = 32;

}  // namespace

void CachedInode::record_late_reply(LateReply reply, bool truncates) {
  if (reply.kind == Kind::attributes && !is_raising())
    reply.cleared_offset = std::min(min_size_, reply.size);
  if (reply.kind != Kind::write && reply.kind != Kind::create && reply.size < max_size_ &&
      is_writable()) {
    ++reduction_counts_.total;
  }
  if (truncates) {
    reply.reduces_size = reply.kind == Kind::attributes && max_size_ > reply.size;
    // The kernel drops the pages itself, and discards the replies to earlier requests.
    min_size_ = max_size_ = min_append_offset_ = reply.size;
    requested_size_ = 0;
    ++truncation_count_;
    shown_version_ = version_;
  }
  if (reply.kind != Kind::write && reply.kind != Kind::seek) widen_bounds(reply.size);
  // A reply that conflicts is left to the check below, which may adopt another version.
  const bool has_many_replies = late_replies_.size() >= kMaxReplyCount;
  retire_replies([&](LateReply& other) {
    return !is_conflicting(other) &&
           (context_.replies.is_superseded(other) ||
            (has_many_replies && other.is_fetch() && context_.replies.has_finished(other)));
  });
  pid_t& thread_id = reply.progress.thread_id;
  has_anonymous_callers_ |= thread_id == kAnonymousThreadId;
  if (reply.kind == Kind::write && late_replies_.size() >= kMaxReplyCount) {
    thread_id = kAnonymousThreadId;
  }
  const auto same = absl::c_find_if(late_replies_, [&](const LateReply& other) {
    return reply.kind == Kind::write && other.kind == Kind::write &&
           thread_id == kAnonymousThreadId && other.progress.thread_id == thread_id;
  });
  if (same == late_replies_.end()) {
    late_replies_.push_back(std::move(reply));
  } else {
    same->size = std::max(same->size, reply.size);
  }
  check_conflicting_replies();
}

void CachedInode::record_lock_holder(bool is_exclusive) {
  has_unapplied_extension_ = false;
  retire_replies([&](const LateReply& reply) {
    if (reply.kind == Kind::create) return reply.entry_count == 1;
    return reply.kind == Kind::write ? is_exclusive : !reply.is_fetch();
  });
}

void CachedInode::record_handle_use(uint64_t handle) {
  retire_replies([handle](const LateReply& reply) { return reply.handle == handle; });
}

void CachedInode::retire_finished_replies() {
  retire_replies([this](LateReply& reply) { return context_.replies.has_finished(reply); });
}

bool CachedInode::has_hold() const {
  return absl::c_any_of(late_replies_, [](auto& reply) {
    return reply.holds_version() && !reply.accepts_newer_size;
  });
}

bool CachedInode::has_reply(Kind kind) const {
  return std::ranges::count(late_replies_, kind, &LateReply::kind) > 0;
}

bool CachedInode::is_held_against(const client::FileVersion& version) const {
  return is_readable() && absl::c_any_of(late_replies_, [&](const LateReply& reply) {
           return reply.kind == Kind::pages ||
                  (reply.holds_version() && !reply.accepts_newer_size &&
                   reply.size != version.attributes.size);
         });
}

bool CachedInode::is_conflicting(const LateReply& reply) const {
  if (!is_readable()) return false;
  if (reply.kind == Kind::write) return reply.size > get_target_size();
  if (reply.is_blocked()) return true;
  if (reply.accepts_newer_size) return get_target_size() != version_.attributes.size;
  return deferred_version_ || reply.size != std::max(get_target_size(), requested_size_);
}

bool CachedInode::is_awaiting_callers() const {
  return absl::c_any_of(late_replies_, [this](const LateReply& reply) {
    return reply.holds_version() && is_conflicting(reply);
  });
}

bool CachedInode::has_late_write() const {
  return absl::c_any_of(late_replies_, [this](const LateReply& reply) {
    return reply.kind == Kind::write && is_conflicting(reply);
  });
}

bool CachedInode::needs_proof() const {
  return absl::c_any_of(late_replies_, [this](const LateReply& reply) {
    return reply.kind != Kind::blocked_status && is_conflicting(reply);
  });
}

Task<Status> CachedInode::wait_for_callers(MonotonicTime deadline) {
  const uint64_t release_count = release_count_;
  check_conflicting_replies();
  while (release_count_ == release_count && is_awaiting_callers()) {
    if (deadline == MonotonicTime::max()) {
      co_await state_changed_.wait();
    } else if (!co_await context_.runtime.wait_until(state_changed_, deadline)) {
      co_return make_error(ErrorCode::timeout, "an earlier call has not ended: inode={}",
                           version_.attributes.inode);
    }
  }
  co_return {};
}

Task<> CachedInode::wait_until_awaiting_callers() {
  while (!is_awaiting_callers()) co_await conflicts_changed_.wait();
}

Task<bool> CachedInode::wait_for_late_writes(MonotonicTime deadline) {
  while (has_late_write()) {
    if (!co_await context_.runtime.wait_until(state_changed_, deadline)) co_return false;
  }
  co_return true;
}

Task<> CachedInode::wait_for_fetches(uint64_t size) {
  const auto is_in_conflict = [&](const LateReply& reply) {
    return is_readable() && reply.is_fetch() && reply.holds_version() && reply.size < size;
  };
  for (bool has_dropped_pages = false;;) {
    retire_replies([&](LateReply& reply) { return is_in_conflict(reply) && check_caller(reply); });
    if (absl::c_any_of(late_replies_, is_in_conflict)) {
      has_dropped_pages = false;
      co_await context_.runtime.sleep_for(kMinCheckInterval);
    } else if (has_reply(Kind::blocked_status) && !std::exchange(has_dropped_pages, true)) {
      co_await finish_round();
    } else {
      co_return;
    }
  }
}

void CachedInode::retire_replies(absl::FunctionRef<bool(LateReply&)> has_finished) {
  if (late_replies_.empty() && !deferred_version_) return;
  bool has_changed = false;
  const auto retire_reply = [&](LateReply& reply) {
    const Kind kind = reply.kind;
    if (!has_finished(reply)) {
      has_changed |= reply.kind != kind;
      return false;
    }
    // A reply that was not sent for this version may have undone an update.
    if (reply.kind == Kind::attributes || reply.kind == Kind::create) widen_bounds(reply.size);
    if (!is_conflicting(reply)) return true;
    has_changed = true;
    if (reply.kind == Kind::write) raise_max_size(reply.size);
    if (reply.size > get_target_size()) record_stale_pages(kWholeFile);
    return true;
  };
  late_replies_.erase(std::remove_if(late_replies_.begin(), late_replies_.end(), retire_reply),
                      late_replies_.end());
  if (!is_awaiting_callers()) {
    ++release_count_;
    if (deferred_version_) {
      has_changed = true;
      adopt_version(*std::exchange(deferred_version_, nullptr));
      record_stale_pages(kWholeFile);
    }
  }
  if (!has_changed) return;
  read_deadline_.reset();
  start_update();
  update_page_writer();
  conflicts_changed_.notify_all();
  check_conflicting_replies();
}

// Returns true if the caller has finished. A caller that is blocked or running in the kernel may be
// in a later call, and wait for a lock whose holder waits for this proof. So its hold ends. A READ
// whose page it waits for must then fail, so the held version answers the READs first.
bool CachedInode::check_caller(LateReply& reply) {
  const ReplyState state = context_.replies.check_reply(reply);
  const bool has_resumed = state == ReplyState::blocked || state == ReplyState::running;
  // An lseek takes no further lock. Without pages, no caller has work left that takes long.
  if (state == ReplyState::applied || (has_resumed && reply.kind == Kind::seek) ||
      (state == ReplyState::running && reply.has_dropped_pages)) {
    return true;
  }
  // A refresher may wait for a write-back that a truncation holds back. A creator may block before
  // it sets the size.
  const bool may_be_blocked = reply.kind == Kind::refresh ? is_truncating_
                                                          : has_resumed && reply.holds_version() &&
                                                                reply.kind != Kind::create;
  if (!may_be_blocked) {
    reply.blocked_time.reset();
    return false;
  }
  const MonotonicTime now = context_.runtime.get_time();
  if (!reply.blocked_time) reply.blocked_time = now;
  const Duration delay = !page_reads_.empty() ? kReadAnswerTime
                         : reply.is_fetch()   ? kReadArrivalTime
                                              : kLockProbeTime;
  if (!has_had_page_reads_ || now >= *reply.blocked_time + delay) end_hold(reply);
  return false;
}

void CachedInode::end_hold(LateReply& reply) {
  if (reply.kind == Kind::attributes) widen_bounds(reply.size);
  if (reply.is_fetch()) reply.cleared_offset = reply.size;
  reply.kind = reply.is_fetch() ? Kind::blocked_status : Kind::blocked_change;
  context_.kernel.discard_replies(node_id_);
  stale_range_ = kWholeFile;  // Also the pages from before the file was opened.
}

// From now on, CPU time of a caller is not that of a removal of pages.
void CachedInode::record_complete_drop() {
  page_origin_.record_drop();
  may_have_unleased_pages_ = false;
  for (LateReply& reply : late_replies_) {
    if (reply.is_blocked() && !std::exchange(reply.has_dropped_pages, true)) {
      reply.progress.initial_user_ticks.reset();
    }
  }
}

void CachedInode::check_conflicting_replies() {
  retire_replies([this](LateReply& reply) { return is_conflicting(reply) && check_caller(reply); });
  if (has_late_write() && !std::exchange(is_fencing_writes_, true)) {
    context_.add_fence_holder();
    context_.tasks.spawn(fence_late_writes(shared_from_this()));
  }
  if (is_awaiting_callers()) {
    update_page_writer();
    conflicts_changed_.notify_all();
    if (!page_reads_.empty()) context_.state_changed.notify_all();
  }
  if (needs_proof() && !std::exchange(is_watching_replies_, true)) {
    context_.tasks.spawn(watch_replies(shared_from_this()));
  }
}

void CachedInode::start_seek(pid_t thread_id) {
  if (std::exchange(is_seeking_, true)) return;
  const FileUser user{thread_id, to_underlying(version_.attributes.inode)};
  context_.kernel.start_seek(node_id_, user, [self = weak_from_this()] {
    if (const auto inode = self.lock()) inode->is_seeking_ = false;
  });
}

// /proc cannot tell whether a running thread has finished, and does not show every thread. The
// GETATTR of an lseek holds the inode's lock, and so is a proof for all that hold it too.
Task<> CachedInode::watch_replies(std::shared_ptr<CachedInode> /*self*/) {
  for (Duration interval = kMinCheckInterval; needs_proof();
       interval = std::min(2 * interval, kMaxCheckInterval)) {
    const auto reply = absl::c_find_if(late_replies_, [this](const LateReply& each) {
      return !each.is_fetch() && is_conflicting(each);
    });
    if (reply != late_replies_.end()) start_seek(reply->progress.thread_id);
    // The caller may have undone the inflation, and then wait for a READ until the outage ends.
    if (context_.is_suspended && is_awaiting_callers()) {
      min_size_ = 0;
      start_update();
    }
    co_await context_.runtime.wait_for(conflicts_changed_, interval);
    check_conflicting_replies();
  }
  is_watching_replies_ = false;
  update_page_writer();
}

Task<> CachedInode::fence_late_writes(std::shared_ptr<CachedInode> /*self*/) {
  do {
    while (has_late_write()) co_await state_changed_.wait();
    co_await finish_round();
  } while (has_late_write());
  is_fencing_writes_ = false;
  context_.remove_fence_holder();
  start_reduction();
}

}  // namespace quorumfs::mount
