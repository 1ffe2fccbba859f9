// How a CachedInode learns that the kernel has applied its binding replies.
#include <absl/algorithm/container.h>

#include "mount/coherence/cached_inode.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kMinCheckInterval = 1ms;
constexpr Duration kMaxCheckInterval = 16ms;
constexpr Duration kMaxFencedCheckInterval = 1s;
// A reply cannot be awaited for ever: /proc may not show its caller, and that may
// itself wait for a READ that waits for the reply.
constexpr Duration kMaxApplyTime = 1s;
constexpr Duration kBriefWaitTime = 100ms;

}  // namespace

void CachedInode::record_binding_reply(BindingReply reply, bool truncates) {
  if (truncates) {
    // The kernel drops the pages itself, and discards the replies to earlier requests.
    min_size_ = max_size_ = reply.size;
    requested_size_ = 0;
    shown_version_ = version_;
  }
  if (reply.kind != BindingReply::Kind::write) widen_bounds(reply.size);
  const bool is_outdated = reply.kind == BindingReply::Kind::open && is_conflicting(reply);
  binding_replies_.push_back(std::move(reply));
  start_watching_replies();
  if (is_outdated) record_acknowledgement();
}

bool CachedInode::is_conflicting(const BindingReply& reply) const {
  if (!is_readable()) return false;
  const uint64_t size = get_target_size();
  return reply.kind == BindingReply::Kind::write ? reply.size > size : reply.size != size;
}

bool CachedInode::has_conflicting_reply() const {
  return absl::c_any_of(binding_replies_, [this](auto& reply) { return is_conflicting(reply); });
}

bool CachedInode::has_conflicting_open() const {
  return absl::c_any_of(binding_replies_, [this](const BindingReply& reply) {
    return reply.kind == BindingReply::Kind::open && is_conflicting(reply);
  });
}

void CachedInode::record_seek_reply(SentReply reply) {
  seek_reply_ = std::move(reply);
  seek_reply_time_ = context_.runtime.get_time();
}

// The reply has the kernel's own size, so its caller waits for no page before it returns.
void CachedInode::check_seek_reply() {
  if (!seek_reply_) return;
  const ReplyState state = context_.kernel.check_reply(*seek_reply_);
  if (state == ReplyState::pending) return;
  if (!*seek_reply_->is_written) seek_reply_time_ = context_.runtime.get_time();
  if (state != ReplyState::unobservable ||
      context_.runtime.get_time() >= seek_reply_time_ + kBriefWaitTime) {
    seek_reply_.reset();
  }
}

void CachedInode::record_lock_holder() {
  seek_reply_.reset();
  has_unapplied_extension_ = false;
  retire_replies([](const BindingReply& reply) { return reply.kind != BindingReply::Kind::open; });
}

void CachedInode::record_handle_use(uint64_t handle) {
  retire_replies([handle](const BindingReply& reply) { return reply.handle == handle; });
}

std::shared_ptr<WriteFlag> CachedInode::prolong_open(pid_t thread_id) {
  for (BindingReply& reply : binding_replies_) {
    if (reply.kind != BindingReply::Kind::open || reply.progress.thread_id != thread_id) continue;
    return reply.progress.is_written = std::make_shared<WriteFlag>();
  }
  return nullptr;
}

// A conflicting reply may have undone an update.
void CachedInode::retire_replies(absl::FunctionRef<bool(BindingReply&)> is_applied) {
  bool has_conflict = false;
  const auto retire_reply = [&](BindingReply& reply) {
    if (!is_applied(reply)) return false;
    if (!is_conflicting(reply)) return true;
    has_conflict = true;
    widen_bounds(reply.size);
    if (reply.size > get_target_size()) record_stale_pages(kWholeFile);
    return true;
  };
  binding_replies_.erase(
      std::remove_if(binding_replies_.begin(), binding_replies_.end(), retire_reply),
      binding_replies_.end());
  if (!has_conflict) return;
  start_update();
  state_changed_.notify_all();
}

void CachedInode::check_conflicting_replies() {
  retire_replies([this](BindingReply& reply) {
    if (!is_conflicting(reply)) return false;
    const ReplyState state = context_.kernel.check_reply(reply.progress);
    // Only these callers set the size before they can sleep.
    if (state == ReplyState::blocked) return reply.kind == BindingReply::Kind::attributes;
    if (state != ReplyState::unobservable) return state == ReplyState::applied;
    if (context_.fence.is_available() && reply.kind != BindingReply::Kind::open) {
      start_seek(kAnonymousThreadId);
    }
    return !context_.fence.is_available() &&
           context_.runtime.get_time() >= reply.send_time + kMaxApplyTime;
  });
}

void CachedInode::start_watching_replies() {
  check_conflicting_replies();
  if (!has_conflicting_reply()) return;
  reply_deadline_ = binding_replies_.back().send_time + kMaxApplyTime;
  if (std::exchange(is_watching_replies_, true)) return;
  context_.add_fence_holder();
  context_.tasks.spawn(watch_replies(shared_from_this()));
}

bool CachedInode::is_awaiting_replies() const {
  return is_watching_replies_ && context_.runtime.get_time() < reply_deadline_;
}

Task<> CachedInode::wait_for_unfenced_replies() {
  while (is_awaiting_replies() && !context_.fence.is_available()) {
    co_await context_.runtime.wait_until(state_changed_, reply_deadline_);
  }
}

Task<> CachedInode::wait_briefly_for_replies() {
  const MonotonicTime deadline =
      std::min(reply_deadline_, context_.runtime.get_time() + kBriefWaitTime);
  while (is_watching_replies_ && context_.runtime.get_time() < deadline) {
    co_await context_.runtime.wait_until(state_changed_, deadline);
  }
}

// The fence cannot do that repair in time for a copy_file_range that it does not recognize.
Task<> CachedInode::update_after_replies() {
  if (!is_awaiting_replies()) co_return;
  co_await wait_briefly_for_replies();
  if (!has_conflicting_reply()) co_return;
  distrust_size();
  co_await update_or_fence();
}

void CachedInode::record_acknowledgement() {
  if (is_watching_replies_) undersized_time_ = MonotonicTime::max();
}

Task<> CachedInode::watch_replies(std::shared_ptr<CachedInode> /*self*/) {
  const Duration max_interval =
      context_.fence.is_available() ? kMaxFencedCheckInterval : kMaxCheckInterval;
  Duration interval = kMinCheckInterval;
  // The round that repairs the effect of the last retired reply.
  for (uint64_t round_count = 0;;) {
    if (has_conflicting_reply()) {
      co_await context_.runtime.wait_for(state_changed_, interval);
      interval = std::min(2 * interval, max_interval);
      check_conflicting_replies();
      round_count = 0;
      continue;
    }
    if (round_count == 0) round_count = started_round_count_ + 1;
    start_update();
    if (!is_updating_ || finished_round_count_ >= round_count) break;
    co_await state_changed_.wait();
  }
  is_watching_replies_ = false;
  if (undersized_time_ == MonotonicTime::max()) undersized_time_ = context_.runtime.get_time();
  context_.remove_fence_holder();
  state_changed_.notify_all();
  start_reduction();
}

}  // namespace quorumfs::mount
