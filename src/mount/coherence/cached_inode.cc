// The versions and updates of a CachedInode.
#include "mount/coherence/cached_inode.h"

#include <unistd.h>

namespace quorumfs::mount {
namespace {

// A drop that takes longer during a truncation is probably waiting for it.
constexpr Duration kUnblockedDropTime = 10ms;

}  // namespace

// The calls that the other replies answered have used a handle.
ClosedFile CachedInode::make_closed_file() const {
  ClosedFile file{.min_size = is_updating_ ? 0 : min_size_,
                  .max_size = max_size_,
                  .has_anonymous_callers = has_anonymous_callers_,
                  .page_origin = page_origin_};
  for (const LateReply& reply : late_replies_) {
    if ((reply.is_fetch() || reply.is_blocked() || reply.kind == LateReply::Kind::attributes) &&
        !context_.replies.is_superseded(reply)) {
      file.late_replies.push_back(reply);
    }
  }
  return file;
}

bool CachedInode::has_other_mapper(uint32_t access_mask) const {
  return mapper_count_ > (access_mask == (R_OK | W_OK) ? 1U : 0U);
}

void CachedInode::add_handle(uint32_t access_mask) {
  ++handle_count_;
  if ((access_mask & R_OK) != 0 && reader_count_++ == 0) may_have_unleased_pages_ = true;
  if ((access_mask & W_OK) != 0) ++writer_count_;
  if (access_mask == X_OK) ++executor_count_;
  if (!is_mappable()) has_unrecorded_pages_ = has_pages_;
  // No earlier SETATTR was answered so as to spare the stores to a mapping.
  if (access_mask == (R_OK | W_OK) && mapper_count_++ == 0 && !deferred_version_ &&
      has_reply(LateReply::Kind::attributes)) {
    deferred_version_ = std::make_unique<client::FileVersion>(version_);
  }
  if (is_mappable()) context_.mappable_node_ids.insert(node_id_);
  check_conflicting_replies();
}

void CachedInode::remove_handle(uint32_t access_mask) {
  --handle_count_;
  if ((access_mask & R_OK) != 0) --reader_count_;
  if ((access_mask & W_OK) != 0) --writer_count_;
  if (access_mask == X_OK) --executor_count_;
  if (reader_count_ + executor_count_ == 0) has_pages_ = false;  // The next open drops them.
  if (!is_readable()) {
    is_lease_lost_ = false;
    context_.late_copies.remove_node(node_id_);
  }
  if (access_mask == (R_OK | W_OK) && --mapper_count_ == 0) {
    context_.mappable_node_ids.erase(node_id_);
    context_.served_pages.remove_span({node_id_, kWholeFile});
    context_.state_changed.notify_all();
  }
  check_conflicting_replies();
  state_changed_.notify_all();
}

// The opener drops the pages whenever it next runs, so a READ of another handle may come first.
void CachedInode::record_dropping_open() {
  if (handle_count_ == 1) page_origin_.record_drop();
}

// Only an open of a file that may be mapped for writing keeps pages of an unknown version.
void CachedInode::request_unleased_page_drop() {
  if (may_have_unleased_pages_ && is_mappable() && handle_count_ > 1) stale_range_ = kWholeFile;
}

// The kernel's size comes from a lookup, which is older than the open.
void CachedInode::initialize_size(std::optional<uint64_t> only_sent_size) {
  // Both notifications would end the kernel's caching of the attributes.
  const bool is_current = only_sent_size == version_.attributes.size && handle_count_ == 0;
  if (!is_current) context_.kernel.discard_replies(node_id_);
  if (executor_count_ > 0) {
    min_size_ = 0;
    return;
  }
  // posix_fadvise sends READs through a write-only handle too.
  if (handle_count_ > 0) {
    min_size_ = 0;
    return request_size(version_.attributes.size);
  }
  if (!is_current) context_.kernel.raise_size_without_readers(node_id_, version_.attributes.size);
  widen_bounds(version_.attributes.size);
  min_size_ = version_.attributes.size;
  if (handle_count_ == 0) min_append_offset_ = min_size_;
}

void CachedInode::record_invalidation(const client::FileVersion& version) {
  context_.kernel.discard_replies(node_id_);
  min_size_ = min_size_in_refresh_ = 0;  // It counts own writes before the kernel does.
  record_version(version, kWholeFile);
}

void CachedInode::record_version(const client::FileVersion& version, ByteRange changed_range) {
  if (!is_newer(version, deferred_version_ ? *deferred_version_ : version_)) {
    record_stale_pages(changed_range);
  } else if (deferred_version_ || is_held_against(version)) {
    deferred_version_ = std::make_unique<client::FileVersion>(version);
  } else {
    adopt_version(version);
    record_stale_pages(changed_range);
  }
  check_conflicting_replies();
  if (!needs_update()) shown_version_ = version_;
}

void CachedInode::adopt_version(const client::FileVersion& version) {
  const uint64_t size = version.attributes.size;
  if (size > version_.attributes.size && !growth_lapse_count_ &&
      (may_have_smaller_size(size) || !context_.is_lease_valid())) {
    growth_lapse_count_ = context_.ended_lapse_count;
  }
  version_ = version;
  requested_size_ = std::min(requested_size_, size);
  if (page_writer_) page_writer_->set_base_version(version_);
}

void CachedInode::record_stale_pages(ByteRange range) {
  if (has_pages_ || !page_reads_.empty()) stale_range_ = stale_range_.join_range(range);
}

void CachedInode::request_size(uint64_t size) {
  if (size <= std::max(requested_size_, get_target_size())) return;
  requested_size_ = size;
  check_conflicting_replies();
}

// The file may have grown before it was deleted.
void CachedInode::set_lease_lost(bool is_lost) {
  is_lease_lost_ = is_lost;
  if (is_lost && !growth_lapse_count_) growth_lapse_count_ = context_.ended_lapse_count;
}

uint64_t CachedInode::get_target_size() const {
  if (!is_readable()) return 0;
  const bool is_inflated = context_.is_suspended || is_lease_lost_;
  return std::max(version_.attributes.size, is_inflated ? kInflatedSize : 0);
}

// An lseek must not return the inflated size.
uint64_t CachedInode::get_round_size() const {
  const bool has_seek = is_readable() && has_reply(LateReply::Kind::seek);
  return std::max(has_seek ? version_.attributes.size : get_target_size(),
                  is_readable() && has_hold() ? 0 : requested_size_);
}

bool CachedInode::needs_update() const {
  return !stale_range_.is_empty() || min_size_ < get_round_size() ||
         (has_unapplied_extension_ && !page_reads_.empty());
}

void CachedInode::start_update() {
  if (needs_update() && !std::exchange(is_updating_, true)) {
    context_.tasks.spawn(run_updates(shared_from_this()));
  }
}

Task<> CachedInode::update_kernel() {
  start_update();
  if (is_awaiting_callers()) std::ignore = co_await wait_for_callers(MonotonicTime::max());
  co_await finish_round();
}

Task<Status> CachedInode::update_under_lock() {
  start_update();
  if (is_awaiting_callers()) QFS_CO_TRY(co_await wait_for_callers(context_.get_call_deadline()));
  co_await finish_round();
  co_return {};
}

Task<> CachedInode::finish_round() {
  const uint64_t round_count = started_round_count_ + (needs_update() ? 1 : 0);
  start_update();
  while (is_updating_ && finished_round_count_ < round_count) co_await state_changed_.wait();
}

// copy_file_range consults the size before the fence.
Task<> CachedInode::update_or_fence() {
  if (is_awaiting_callers()) std::ignore = co_await wait_for_callers(MonotonicTime::max());
  const uint64_t round_count = started_round_count_ + (needs_update() ? 1 : 0);
  start_update();
  while (is_updating_ && finished_round_count_ < round_count) {
    const bool may_be_blocked = is_drop_blocked() || (is_dropping_ && context_.has_many_writes());
    if (!may_be_blocked || !context_.fence.is_available()) {
      co_await state_changed_.wait();
    } else if (!co_await context_.runtime.wait_for(state_changed_, kUnblockedDropTime)) {
      context_.add_fence_holder();
      record_overdue_update();
      context_.tasks.spawn(lower_fence_after_update(shared_from_this()));
      co_return co_await raise_size(get_target_size());
    }
  }
}

Task<> CachedInode::lower_fence_after_update(std::shared_ptr<CachedInode> /*self*/) {
  co_await finish_round();
  context_.remove_fence_holder();
}

// A dirty page or an unanswered READ would block the drop.
bool CachedInode::prepare_suspension() {
  check_conflicting_replies();
  if (is_readable() && !is_updating_ && !is_awaiting_callers() && page_reads_.empty() &&
      !(is_mappable() && has_pages_)) {
    raise_max_size(kInflatedSize);
    return true;
  }
  start_update();
  return false;
}

void CachedInode::finish_suspension() {
  raise_max_size(kInflatedSize);
  if (!prepare_suspension()) return;
  has_pages_ = false;
  min_size_ = std::max(min_size_, kInflatedSize);
}

void CachedInode::set_truncating(bool is_truncating) {
  is_truncating_ = is_truncating;
  update_page_writer();
}

Task<> CachedInode::wait_for_blocked_drop(Duration duration) {
  while (true) {
    while (!is_drop_blocked()) co_await state_changed_.wait();
    const uint64_t round_count = finished_round_count_;
    const MonotonicTime deadline = context_.runtime.get_time() + duration;
    do {
      co_await context_.runtime.sleep_for(kUnblockedDropTime);
    } while (context_.runtime.get_time() < deadline && !context_.is_suspended &&
             finished_round_count_ == round_count);
    if (is_drop_blocked() && finished_round_count_ == round_count) co_return;
  }
}

void CachedInode::set_page_writer(std::unique_ptr<PageWriter> writer) {
  page_writer_ = std::move(writer);
  page_writer_->set_base_version(version_);
  update_page_writer();
}

void CachedInode::record_write_back_failure(uint64_t failure_number, ByteRange range,
                                            const Error& error) {
  write_back_status_ = error;
  write_back_failure_number_ = failure_number;
  record_stale_pages(range);
  start_update();
}

// A truncation waits for the PageWriter, which therefore must not wait for the end of the drop. An
// awaited caller may wait for a write-back, which therefore must not wait for another host.
void CachedInode::update_page_writer() {
  if (page_writer_) {
    const bool collects = is_dropping_ && !is_truncating_;
    const bool answers_early = collects || is_awaiting_callers();
    page_writer_->set_mode(collects && !context_.has_many_writes() ? PageWriter::Mode::collect
                           : answers_early                         ? PageWriter::Mode::answer_early
                                                                   : PageWriter::Mode::commit);
  }
  state_changed_.notify_all();
}

Task<> CachedInode::run_updates(std::shared_ptr<CachedInode> /*self*/) {
  while (needs_update()) {
    const Semaphore::Permit permit = co_await round_mutex_.acquire();
    ++started_round_count_;
    replaced_version_ = std::exchange(shown_version_, version_);
    const std::optional<uint64_t> lapse_count = std::exchange(growth_lapse_count_, std::nullopt);
    uint64_t size = get_round_size();
    const uint64_t truncation_count = truncation_count_;
    if (size >= requested_size_) requested_size_ = 0;
    const bool raises_size =
        (std::exchange(has_unapplied_extension_, false) && size > 0) || min_size_ < size;
    if (raises_size) ++pending_raise_count_;
    // The pages go first, or the last one would show its padding.
    if (min_size_ < size) record_stale_pages(kWholeFile);
    co_await drop_pages(std::exchange(stale_range_, {}));
    if (raises_size) {
      // The kernel ignores each reduction until that truncation ends, which may need a READ.
      if (truncation_count_ != truncation_count) size = std::min(size, get_round_size());
      min_size_ = std::max(min_size_, size);
      co_await raise_size(size);
      --pending_raise_count_;
      if (is_newer(version_, shown_version_) && version_.attributes.size < size) start_reduction();
    }
    if (lapse_count && (*lapse_count != context_.ended_lapse_count || !context_.is_lease_valid())) {
      if (is_readable()) context_.late_copies.add_node(node_id_);
    }
    ++finished_round_count_;
    state_changed_.notify_all();
  }
  shown_version_ = version_;
  is_updating_ = is_update_overdue_ = false;
  state_changed_.notify_all();
}

Task<> CachedInode::drop_pages(ByteRange range) {
  if (range.is_empty()) co_return;
  const bool is_whole_file = range == kWholeFile;
  if (is_whole_file) has_pages_ = has_unrecorded_pages_ = false;
  is_dropping_ = true;
  context_.dropping_node_ids.insert(node_id_);
  update_page_writer();
  co_await remove_pages(range);
  is_dropping_ = false;
  context_.dropping_node_ids.erase(node_id_);
  if (is_whole_file && !has_pages_) record_complete_drop();
  update_page_writer();
}

// An unanswered READ may wait for this drop, and its pages hold no data yet. So the drop goes
// around each, also around one that arrives only while the kernel already waits for it.
Task<> CachedInode::remove_pages(ByteRange range) {
  context_.readahead.add_drop();
  for (ByteRange part; !(part = find_unlocked_range(range)).is_empty();) {
    const auto is_finished = std::make_shared<bool>(false);
    context_.kernel.start_page_drop(node_id_, part, [self = weak_from_this(), is_finished] {
      *is_finished = true;
      if (const auto inode = self.lock()) inode->state_changed_.notify_all();
    });
    while (!*is_finished && find_unlocked_range(part) == part) co_await state_changed_.wait();
    if (*is_finished) range.begin = part.end;
  }
  context_.readahead.remove_drop();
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

}  // namespace quorumfs::mount
