// The updates of a CachedInode.
#include "mount/coherence/cached_inode.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxRefreshCount = 8;
// An own truncation makes the kernel ignore a refresh, and may itself wait for another host.
constexpr Duration kReductionTimeout = 100ms;
// A drop that takes longer during a truncation is probably waiting for it.
constexpr Duration kUnblockedDropTime = 10ms;
// A running daemon learns within this time of a call that waits at the fence.
constexpr Duration kMaxFenceQueueTime = 500ms;

// A file can change several times in one transaction.
bool is_newer(const client::FileVersion& version, const client::FileVersion& other) {
  return std::tie(version.txid, version.attributes.change_time) >
         std::tie(other.txid, other.attributes.change_time);
}

}  // namespace

void CachedInode::add_handle(uint32_t access_mask) {
  ++handle_count_;
  if ((access_mask & R_OK) != 0) ++reader_count_;
  if (access_mask == X_OK) ++executor_count_;
  if (access_mask == (R_OK | W_OK)) ++mapper_count_;
}

void CachedInode::remove_handle(uint32_t access_mask) {
  --handle_count_;
  if ((access_mask & R_OK) != 0) --reader_count_;
  if (access_mask == X_OK) --executor_count_;
  if (reader_count_ + executor_count_ == 0) has_pages_ = false;  // The next open drops them.
  if (access_mask == (R_OK | W_OK) && --mapper_count_ == 0) {
    context_.served_pages.remove_span({node_id_, kWholeFile});
    context_.state_changed.notify_all();
  }
  state_changed_.notify_all();
}

// The kernel's size comes from a lookup, which is older than the open.
void CachedInode::initialize_size() {
  context_.kernel.discard_replies(node_id_);
  if (executor_count_ > 0) return distrust_size();
  context_.kernel.raise_size_without_readers(node_id_, version_.attributes.size);
  widen_bounds(version_.attributes.size);
  min_size_ = version_.attributes.size;
}

void CachedInode::record_invalidation(const client::FileVersion& version) {
  discard_replies();
  // The lower bound counts own writes before the kernel does.
  distrust_size();
  record_version(version, kWholeFile);
}

void CachedInode::record_version(const client::FileVersion& version, ByteRange changed_range) {
  if (is_newer(version, version_)) {
    if (version.attributes.size > version_.attributes.size && !context_.is_lease_valid()) {
      grown_lapse_number_ = context_.ended_lapse_count + 1;
    }
    version_ = version;
    requested_size_ = std::min(requested_size_, version.attributes.size);
  }
  record_stale_pages(changed_range);
  start_watching_replies();
  if (!needs_update()) shown_version_ = version_;
}

void CachedInode::record_stale_pages(ByteRange range) {
  if (has_pages_ || !page_reads_.empty()) stale_range_ = stale_range_.join_range(range);
}

void CachedInode::expect_size(uint64_t end_offset) {
  has_unapplied_extension_ |= end_offset > min_size_;
  raise_max_size(end_offset);
  min_size_ = std::max(min_size_, end_offset);
  may_discard_read_ = true;
}

void CachedInode::record_size_reply(uint64_t size, pid_t thread_id) {
  // The kernel would raise its size before it drops the zeros that pad the last page.
  const bool exposes_padding =
      min_size_ == max_size_ && size > max_size_ && may_expose_padding(size);
  // After any change of its size, the kernel zeroes the end of the last page, which may be mapped
  // and longer by then. So only a reply that is needed to lower the size may change it. An
  // invalidation follows if the file has another size than the newest version.
  const bool lowers_size = size >= version_.attributes.size && size < max_size_;
  const bool keeps_size = size == min_size_ && size == max_size_ && !has_unapplied_extension_;
  const bool cuts_mapping = mapper_count_ > 0 && !lowers_size && !keeps_size;
  if (is_readable() && (context_.is_suspended || exposes_padding || cuts_mapping)) {
    return discard_replies();
  }
  if (mapper_count_ > 0 && lowers_size) record_shrink(size, thread_id);
  widen_bounds(size);
}

uint64_t CachedInode::get_reply_size() const {
  return is_readable() ? get_target_size() : version_.attributes.size;
}

uint64_t CachedInode::get_target_size() const {
  if (!is_readable()) return 0;
  return std::max(version_.attributes.size, context_.is_suspended ? kInflatedSize : 0);
}

bool CachedInode::needs_update() const {
  return !stale_range_.is_empty() || min_size_ < std::max(get_target_size(), requested_size_) ||
         (has_unapplied_extension_ && !page_reads_.empty());
}

void CachedInode::widen_bounds(uint64_t size) {
  min_size_ = std::min(min_size_, size);
  raise_max_size(size);
}

void CachedInode::raise_max_size(uint64_t size) {
  max_size_ = std::max(max_size_, size);
  max_size_in_refresh_ = std::max(max_size_in_refresh_, size);
}

void CachedInode::discard_replies() {
  context_.kernel.discard_replies(node_id_);
  may_discard_read_ = true;
}

void CachedInode::start_update() {
  if (needs_update() && !std::exchange(is_updating_, true)) {
    context_.tasks.spawn(run_updates(shared_from_this()));
  }
}

Task<> CachedInode::update_kernel() {
  const uint64_t round_count = started_round_count_ + (needs_update() ? 1 : 0);
  start_update();
  while (is_updating_ && finished_round_count_ < round_count) co_await state_changed_.wait();
  co_await wait_for_unfenced_replies();
}

Task<> CachedInode::update_or_fence() {
  const uint64_t round_count = started_round_count_ + (needs_update() ? 1 : 0);
  start_update();
  while (is_updating_ && finished_round_count_ < round_count) {
    if (!is_truncating_ || !is_dropping_ || mapper_count_ == 0) {
      co_await state_changed_.wait();
    } else if (!co_await context_.runtime.wait_for(state_changed_, kUnblockedDropTime)) {
      context_.add_fence_holder();
      undersized_time_ = MonotonicTime::max();
      context_.tasks.spawn(lower_fence_after_update(shared_from_this()));
      co_return;
    }
  }
  co_await wait_for_unfenced_replies();
}

Task<> CachedInode::lower_fence_after_update(std::shared_ptr<CachedInode> /*self*/) {
  co_await update_kernel();
  if (!is_watching_replies_) undersized_time_ = context_.runtime.get_time();
  context_.remove_fence_holder();
}

void CachedInode::set_truncating(bool is_truncating) {
  is_truncating_ = is_truncating;
  set_dropping(is_dropping_);
}

// A truncation waits for the PageWriter, which therefore must not wait for the end of the drop.
void CachedInode::set_dropping(bool is_dropping) {
  is_dropping_ = is_dropping;
  if (page_writer_) page_writer_->set_dropping(is_dropping_ && !is_truncating_);
  state_changed_.notify_all();
}

Task<> CachedInode::run_updates(std::shared_ptr<CachedInode> /*self*/) {
  while (needs_update()) {
    const Semaphore::Permit permit = co_await round_mutex_.acquire();
    ++started_round_count_;
    shown_version_ = version_;
    const uint64_t size = std::max(get_target_size(), std::exchange(requested_size_, 0));
    const bool raises_size =
        (std::exchange(has_unapplied_extension_, false) && size > 0) || min_size_ < size;
    // The pages go first, or the last one would show its padding.
    if (min_size_ < size) record_stale_pages(kWholeFile);
    co_await drop_pages(std::exchange(stale_range_, {}));
    if (raises_size) {
      discard_replies();
      raise_max_size(size);
      min_size_ = std::max(min_size_, size);
      is_raising_ = true;
      co_await context_.kernel.raise_size(node_id_, size);
      is_raising_ = false;
      raise_max_size(size);  // Again, because a truncation may have reset the bounds.
      if (is_newer(version_, shown_version_) && version_.attributes.size < size) start_reduction();
    }
    ++finished_round_count_;
    state_changed_.notify_all();
  }
  shown_version_ = version_;
  is_updating_ = false;
  state_changed_.notify_all();
}

// An unanswered READ waits for this round, and its pages hold no data yet. So the drop goes around
// each, also around one that arrives only while the kernel already waits for it.
Task<> CachedInode::drop_pages(ByteRange range) {
  if (range.is_empty()) co_return;
  if (range == kWholeFile) has_pages_ = false;
  may_discard_read_ = true;
  set_dropping(true);
  for (ByteRange part; !(part = find_unlocked_range(range)).is_empty();) {
    const auto is_finished = std::make_shared<bool>(false);
    context_.kernel.start_page_drop(node_id_, part, [self = weak_from_this(), is_finished] {
      *is_finished = true;
      if (const auto inode = self.lock()) inode->state_changed_.notify_all();
    });
    while (!*is_finished && find_unlocked_range(part) == part) co_await state_changed_.wait();
    if (*is_finished) range.begin = part.end;
  }
  set_dropping(false);
}

// Returns the first part of `range` that no unanswered READ covers.
ByteRange CachedInode::find_unlocked_range(ByteRange range) const {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const PageRead& read : page_reads_) {
      if (read.range.begin > range.begin || read.range.end <= range.begin) continue;
      range.begin = read.range.end;
      has_moved = true;
    }
  }
  for (const PageRead& read : page_reads_) {
    if (read.range.begin > range.begin) range.end = std::min(range.end, read.range.begin);
  }
  return range;
}

void CachedInode::set_page_writer(std::unique_ptr<PageWriter> writer) {
  page_writer_ = std::move(writer);
  set_dropping(is_dropping_);
}

Task<Status> CachedInode::reduce_size(uint64_t size, pid_t thread_id) {
  const FileUser user{thread_id, to_underlying(version_.attributes.inode)};
  co_await wait_for_refresh();
  is_refreshing_ = true;
  const absl::Cleanup finish_refresh = [this] {
    is_refreshing_ = false;
    state_changed_.notify_all();
  };
  for (size_t count = 0; max_size_ > size && count < kMaxRefreshCount; ++count) {
    max_size_in_refresh_ = 0;
    const uint64_t kernel_size = QFS_CO_TRY(co_await context_.kernel.refresh_size(node_id_, user));
    max_size_ = std::max(kernel_size, max_size_in_refresh_);
    if (kernel_size <= max_size_in_refresh_) break;  // The kernel has applied a recent reply.
    start_seek(thread_id);
  }
  co_return {};
}

// Its hold of the inode's lock proves that earlier replies were applied. It also ends a series of
// fallocate calls, during each of which the kernel ignores a refresh.
void CachedInode::start_seek(pid_t thread_id) {
  if (std::exchange(is_seeking_, true)) return;
  const FileUser user{thread_id, to_underlying(version_.attributes.inode)};
  context_.kernel.start_seek(node_id_, user, [self = weak_from_this()] {
    if (const auto inode = self.lock()) inode->is_seeking_ = false;
  });
}

void CachedInode::restore_append_offset(pid_t thread_id) {
  if (thread_id != kAnonymousThreadId && max_size_ >= kInflatedSize &&
      version_.attributes.size < kInflatedSize) {
    start_seek(thread_id);
  }
}

// After a lapse, an unknown call counts as a copy. In normal operation it does not, or containers
// could not read.
bool CachedInode::must_deny_call(ReadCall kind, MonotonicTime arrival_time) const {
  const MonotonicTime start_time = arrival_time - kMaxFenceQueueTime;
  if (kind == ReadCall::copy && start_time <= undersized_time_) return true;
  return kind != ReadCall::cached && grown_lapse_number_ == context_.ended_lapse_count &&
         start_time <= context_.lapse_end_time;
}

Task<> CachedInode::wait_for_refresh() {
  while (is_refreshing_) co_await state_changed_.wait();
}

void CachedInode::start_reduction() {
  if (is_readable() && max_size_ > get_target_size() && !std::exchange(is_reducing_, true)) {
    context_.tasks.spawn(run_reduction(shared_from_this()));
  }
}

Task<> CachedInode::wait_for_reduction() {
  const MonotonicTime deadline = context_.runtime.get_time() + kReductionTimeout;
  while (is_reducing_ && co_await context_.runtime.wait_until(state_changed_, deadline)) {
  }
}

// A smaller size shows the new version, which a lagging mount must not do ahead of its view.
Task<> CachedInode::run_reduction(std::shared_ptr<CachedInode> /*self*/) {
  Status status = co_await context_.client.wait_for_view();
  for (uint64_t size = UINT64_MAX; status && is_readable() && get_target_size() < size;) {
    size = get_target_size();
    status = co_await reduce_size(size);
  }
  is_reducing_ = false;
  state_changed_.notify_all();
}

}  // namespace quorumfs::mount
