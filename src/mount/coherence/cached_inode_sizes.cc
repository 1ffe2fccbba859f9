// How a CachedInode bounds the kernel's size, and reduces it.
#include <absl/cleanup/cleanup.h>

#include "client/routing/query_answer.h"
#include "mount/coherence/cached_inode.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxRefreshCount = 8;
constexpr Duration kSeekCheckInterval = 1ms;
// An own truncation makes the kernel ignore a refresh, and may itself wait for another host.
constexpr Duration kReductionTimeout = 100ms;

}  // namespace

void CachedInode::widen_bounds(uint64_t size) {
  min_size_ = std::min(min_size_, size);
  min_append_offset_ = std::min(min_append_offset_, size);
  min_size_in_refresh_ = std::min(min_size_in_refresh_, size);
  if (min_rollback_size_) min_rollback_size_ = std::min(*min_rollback_size_, size);
  raise_max_size(size);
}

void CachedInode::raise_max_size(uint64_t size) {
  max_rollback_size_ = std::max(max_rollback_size_, size);
  max_size_ = std::max(max_size_, size);
  max_size_in_refresh_ = std::max(max_size_in_refresh_, size);
  was_inflated_ |= size >= kInflatedSize;
}

void CachedInode::expect_size(uint64_t end_offset) {
  has_unapplied_extension_ |= end_offset > min_size_;
  raise_max_size(end_offset);
  min_size_ = std::max(min_size_, end_offset);
}

bool CachedInode::may_miss_extension(ReductionCounts sample) {
  reduction_counts_.passed = std::max(reduction_counts_.passed, sample.total);
  return sample.passed < reduction_counts_.total;
}

// A write with RWF_APPEND looks like one at a chosen offset. It holds the inode's lock, so only the
// first write after the reduction can have begun before it.
bool CachedInode::take_inflated_offset(uint64_t offset, bool appends) {
  const bool may_be_inflated = appends || was_inflated_ || max_size_ == kInflatedSize;
  if (max_size_ < kInflatedSize) was_inflated_ = false;
  return may_be_inflated && offset >= kInflatedSize;
}

// `min_size_` counts the other requests of the same call, which the kernel does not apply.
Task<> CachedInode::expect_rollback(pid_t thread_id) {
  const FileUser user{thread_id, to_underlying(version_.attributes.inode)};
  const bool is_first_failure = !min_rollback_size_;
  if (is_first_failure) max_rollback_size_ = max_size_;
  min_rollback_size_ = std::min(min_rollback_size_.value_or(UINT64_MAX), min_size_);
  const Result<uint64_t> size = co_await context_.kernel.read_size(node_id_, user);
  widen_bounds(size ? *size : 0);
  // Its GETATTR follows any rollback.
  if (is_first_failure) context_.kernel.start_seek(node_id_, user, [] {});
}

void CachedInode::end_rollback() {
  if (!min_rollback_size_) return;
  min_append_offset_ = std::min(min_append_offset_, *min_rollback_size_);
  min_size_ = std::min(min_size_, *std::exchange(min_rollback_size_, std::nullopt));
  start_update();
}

bool CachedInode::has_exact_size(uint64_t size) {
  if (!has_stable_size(size)) return false;
  if (!has_unapplied_extension_) return true;
  const auto write = std::ranges::find_if(late_replies_, [&](const LateReply& reply) {
    return reply.kind == LateReply::Kind::write && reply.size == size;
  });
  has_unapplied_extension_ = write == late_replies_.end() || !context_.replies.has_finished(*write);
  return !has_unapplied_extension_;
}

bool CachedInode::may_set_size(uint64_t size) const {
  // The kernel's size includes the buffered writes, and its next append begins there.
  if (context_.write_buffers.has_buffer(version_.attributes.inode)) return false;
  if (!is_readable()) return true;
  // The kernel would raise its size before the zeros that pad the last page are dropped.
  const bool exposes_padding =
      (may_have_smaller_size(size) || has_unapplied_extension_) && (has_pages_ || is_dropping_);
  return size == version_.attributes.size && size == std::max(get_target_size(), requested_size_) &&
         !exposes_padding && !is_truncating_;
}

uint64_t CachedInode::record_size_reply(uint64_t size, SentReply progress, bool returns_entry) {
  for (LateReply& reply : late_replies_) {
    if (reply.kind != LateReply::Kind::create || !returns_entry) continue;
    if (reply.entry_count == 0 || !context_.kernel.discard_replies(node_id_)) ++reply.entry_count;
  }
  // No caller sees the size in an entry, and the kernel needs its mode to allow another open.
  if (is_lease_lost_ && returns_entry && has_exact_size(kInflatedSize)) return kInflatedSize;
  const bool is_anonymous = progress.thread_id == kAnonymousThreadId;
  has_anonymous_callers_ |= is_anonymous;
  if (has_exact_size(size)) return size;
  if (is_anonymous || is_awaiting_callers() || !may_set_size(size)) {
    context_.kernel.discard_replies(node_id_);
  } else {
    record_late_reply({LateReply::Kind::status, size, std::move(progress)});
  }
  return size;
}

// An awaited caller may wait for a READ that waits for this reply, which then has the held size.
Task<Result<Attributes>> CachedInode::answer_refresh(pid_t thread_id) {
  const bool is_refresher = context_.kernel.get_thread_role(thread_id) == ThreadRole::refresher;
  const bool is_needed = max_size_ > get_target_size() || is_refreshing_under_lock_ || is_refresher;
  std::optional<Result<Attributes>> newest;
  if (is_needed) newest = co_await run_until(fetch_newest_version(), wait_until_awaiting_callers());
  Attributes attributes = (deferred_version_ ? *deferred_version_ : version_).attributes;
  if (newest) QFS_CO_TRY(*newest);
  if (newest) attributes = **newest;
  if (is_readable()) attributes.size = version_.attributes.size;
  if (is_refresher && newest && is_lease_lost_ && has_exact_size(kInflatedSize)) {
    attributes.size = kInflatedSize;  // As in record_size_reply.
    co_return attributes;
  }
  const bool is_useful = is_awaiting_callers() ? max_size_ > attributes.size : newest.has_value();
  if (is_useful && may_set_size(attributes.size)) {
    record_late_reply({LateReply::Kind::refresh, attributes.size, {thread_id}});
  } else {
    context_.kernel.discard_replies(node_id_);
  }
  co_return attributes;
}

// The kernel also takes the mode and the owner from the reply, which no lease covers.
Task<Result<Attributes>> CachedInode::fetch_newest_version() {
  const InodeId file = version_.attributes.inode;
  co_await context_.write_buffers.flush_buffer(file);
  if (context_.client.is_lagging()) co_return co_await context_.client.get_attributes({}, file);
  auto response = co_await context_.client.send_query({.query = query::GetAttributes{{file}}});
  const Txid txid = response ? response->txid : 0;
  const Attributes attributes = QFS_CO_TRY(client::take_answer<Attributes>(std::move(response)));
  record_version({txid, attributes});
  start_update();
  co_return attributes;
}

// A caller that raises the size itself goes on to remove the pages between the two sizes.
// Until it has, Linux 7.3 also limits the size that stat returns to the cached one.
Task<Result<uint64_t>> CachedInode::prepare_attribute_reply() {
  const MonotonicTime deadline = context_.get_call_deadline();
  for (uint64_t raised_size = 0; is_readable();) {
    const uint64_t size = get_target_size();
    // A raise that followed a truncation's reply would undo it.
    if (deferred_version_ || (is_truncating_ && sent_raise_count_ > 0)) {
      if (co_await context_.runtime.wait_until(state_changed_, deadline)) continue;
      co_return make_error(ErrorCode::timeout, "the change ran, but an earlier call has not ended");
    }
    if (size <= raised_size || !may_have_smaller_size(size)) co_return size;
    co_await raise_size(raised_size = size);
  }
  co_return version_.attributes.size;
}

Task<> CachedInode::raise_size(uint64_t size) {
  if (size == 0) co_return;
  context_.kernel.discard_replies(node_id_);
  raise_max_size(size);
  ++pending_raise_count_;
  ++sent_raise_count_;
  const absl::Cleanup finish_raise = [this] {
    --sent_raise_count_;
    --pending_raise_count_;
    state_changed_.notify_all();
  };
  co_await context_.kernel.raise_size(node_id_, size);
  raise_max_size(size);  // Again, because a truncation may have reset the bounds.
}

Task<> CachedInode::wait_for_raises() {
  while (is_raising()) co_await state_changed_.wait();
}

Task<Status> CachedInode::reduce_size(uint64_t size, pid_t thread_id) {
  for (size_t count = 0; count < kMaxRefreshCount; ++count) {
    co_await wait_for_refresh();
    if (max_size_ <= size) break;
    QFS_CO_TRY(co_await run_refresh(thread_id));
    // The kernel has applied a recent reply, or would be given none.
    if (max_size_ <= std::max(max_size_in_refresh_, get_target_size())) break;
    // Its hold of the inode's lock ends a series of fallocate calls, during each of which the
    // kernel ignores a refresh.
    start_seek(thread_id);
  }
  co_return {};
}

Task<> CachedInode::refresh_attributes() {
  has_anonymous_callers_ = true;
  co_await wait_for_refresh();
  std::ignore = co_await run_refresh(kAnonymousThreadId);
}

Task<> CachedInode::refresh_under_lock(Duration timeout) {
  is_refreshing_under_lock_ = true;
  const absl::Cleanup finish_refresh = [this] { is_refreshing_under_lock_ = false; };
  // The commit of a buffer discards replies, so no write is buffered from now on.
  co_await context_.write_buffers.flush_buffer(version_.attributes.inode);
  const MonotonicTime deadline = context_.runtime.get_time() + timeout;
  start_seek(kAnonymousThreadId);
  while (is_seeking_ && context_.runtime.get_time() < deadline)
    co_await context_.runtime.sleep_for(kSeekCheckInterval);
}

Task<Status> CachedInode::run_refresh(pid_t thread_id) {
  is_refreshing_ = true;
  const absl::Cleanup finish_refresh = [this] {
    is_refreshing_ = false;
    state_changed_.notify_all();
  };
  min_size_in_refresh_ = UINT64_MAX;
  max_size_in_refresh_ = 0;
  const FileUser user{thread_id, to_underlying(version_.attributes.inode)};
  const uint64_t kernel_size = QFS_CO_TRY(co_await context_.kernel.refresh_size(node_id_, user));
  max_size_ = std::max(kernel_size, max_size_in_refresh_);
  // A thread's descriptors may be of several aliases, so that their largest size is no lower bound.
  if (const uint64_t size = std::min(kernel_size, min_size_in_refresh_);
      thread_id == kAnonymousThreadId && size >= min_size_) {
    min_size_ = size;
    has_unapplied_extension_ = false;
  }
  co_return {};
}

Task<> CachedInode::wait_for_refresh() {
  while (is_refreshing_) co_await state_changed_.wait();
}

void CachedInode::start_reduction(pid_t thread_id) {
  if (is_readable() && max_size_ > get_target_size() && !std::exchange(is_reducing_, true)) {
    context_.tasks.spawn(run_reduction(shared_from_this(), thread_id));
  }
}

Task<> CachedInode::wait_for_reduction() {
  const MonotonicTime deadline = context_.runtime.get_time() + kReductionTimeout;
  while (is_reducing_ && co_await context_.runtime.wait_until(state_changed_, deadline)) {
  }
}

// A smaller size shows the new version, which a lagging mount must not do ahead of its view.
Task<> CachedInode::run_reduction(std::shared_ptr<CachedInode> /*self*/, pid_t thread_id) {
  Status status = co_await context_.client.wait_for_view();
  for (uint64_t size = UINT64_MAX; status && is_readable() && get_target_size() < size;) {
    size = get_target_size();
    status = co_await reduce_size(size, thread_id);
  }
  is_reducing_ = false;
  state_changed_.notify_all();
}

}  // namespace quorumfs::mount
