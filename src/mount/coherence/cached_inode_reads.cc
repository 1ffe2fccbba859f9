// How a CachedInode fills the kernel's pages.
#include "mount/coherence/cached_inode.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

// For this long, a READ that a change has overtaken may delay the next change.
constexpr Duration kShownReadTimeout = 100ms;
constexpr Duration kCallerTimeout = 1s;
constexpr Duration kLaterReadTimeout = 20ms;
constexpr Duration kBlockedReductionTimeout = 500ms;
constexpr Duration kRetryInterval = 2ms;

// For this long, an own write that a read has overtaken may still report the range that it changed.
constexpr Duration kResultTimeout = 20ms;
constexpr Duration kResultCheckInterval = 250us;

Task<> sleep_for(Runtime& runtime, Duration duration) { co_await runtime.sleep_for(duration); }

bool includes_version(const client::FileVersion& version, const client::FileVersion& other) {
  return version.txid >= other.txid || version.attributes == other.attributes;
}

bool has_newer_contents(const client::FileVersion& version, const client::FileVersion& other) {
  return is_newer(version, other) && version.attributes.modify_time != other.attributes.modify_time;
}

}  // namespace

bool CachedInode::may_show_older_pages(const client::FileVersion& version) const {
  if (has_uncompared_pages_) return true;
  // A READ that begins later gets the newest version, unless a reply holds an older one.
  return is_readable() &&
         (has_pages_ || is_updating_ || !page_reads_.empty() || deferred_version_) &&
         has_newer_contents(version, get_oldest_version());
}

Task<Status> CachedInode::drop_older_pages(client::FileVersion version) {
  const MonotonicTime deadline = context_.runtime.get_time() + kResultTimeout;
  while (!deferred_version_ && has_newer_contents(version, version_) &&
         context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(kResultCheckInterval);
  }
  if (has_newer_contents(version, version_)) record_version(version, kWholeFile);
  if (has_uncompared_pages_) record_stale_pages(kWholeFile);
  co_return co_await update_under_lock();
}

Task<Result<BufferChain>> CachedInode::read_pages(client::FileHandle& file, ByteRange range,
                                                  pid_t thread_id, bool checks_space) {
  // The kernel shortens a READ that would end at 2^63 by one byte, but locks the whole page.
  PageRead read{.range = {range.begin, align_up(range.end, context_.kernel.get_page_size())}};
  page_reads_.push_back(read);
  has_had_page_reads_ = true;
  // If all handles are readers, the open of this one has dropped the pages or kept current ones.
  if (handle_count_ == reader_count_) may_have_unleased_pages_ = false;
  state_changed_.notify_all();
  const auto needs_memory = [this] {
    return is_mappable() && !is_awaiting_callers() &&
           context_.served_pages.get_memory_size() >= context_.max_served_size;
  };
  // The fence covers a late write. A SETATTR may have been answered with the inflated size.
  const auto may_raise_size = [this](const LateReply& reply) {
    const bool is_unfenced = reply.kind == LateReply::Kind::write
                                 ? !context_.fence.is_available()
                                 : reply.kind == LateReply::Kind::attributes;
    return is_unfenced && reply.size > get_target_size() && is_conflicting(reply);
  };

  const auto may_zero_pages = [&](const LateReply& reply) {
    return reply.is_blocked() && is_conflicting(reply) && reply.cleared_offset < range.end;
  };

  if (is_mappable()) co_await wait_for_mapping_lease();
  const bool may_fill_hole =
      checks_space && version_.attributes.allocated_size < version_.attributes.size;
  if (may_fill_hole) co_await context_.space.update_estimate(read.range.end - range.begin);
  const MonotonicTime start_time = context_.runtime.get_time();
  MonotonicTime deadline = context_.get_call_deadline();
  std::optional<MonotonicTime> reduction_deadline;
  for (bool reads_newest = true; context_.runtime.get_time() < deadline;) {
    // A program whose pages were dropped must survive the outage, so this has no timeout.
    while (context_.is_suspended || needs_memory()) {
      start_update();
      if (is_awaiting_callers()) {
        QFS_CO_TRY(co_await wait_briefly_for_callers(start_time));
      } else {
        co_await context_.state_changed.wait();
      }
      deadline = context_.get_call_deadline();
    }
    const bool is_held = is_awaiting_callers();
    std::optional<ReadAttempt> attempt;
    if (is_held) {
      // The truncation that blocks the round may wait for a caller that waits for this READ.
      attempt = co_await run_until(read_held_version(file, range), wait_for_blocked_drop({}));
      if (!attempt) QFS_CO_TRY(co_await wait_briefly_for_callers(start_time));
    } else {
      attempt = co_await run_until(read_current_version(file, range, reads_newest),
                                   wait_until_awaiting_callers());
    }
    if (context_.is_suspended) deadline = MonotonicTime::max();
    if (context_.is_suspended || !attempt) continue;
    std::optional<client::FileData> data = QFS_CO_TRY(std::move(*attempt));
    reads_newest = data || !reads_newest;
    // A round that has begun since goes around this READ.
    if (data && data->version.attributes != shown_version_.attributes) data.reset();

    // The kernel pads a short READ with zeros, which are visible up to its size.
    const bool is_padded = data && is_readable() && data->version.attributes.size < range.end;
    // The caller of a truncation sets the size before it can wait for this READ.
    if (is_padded && std::ranges::any_of(late_replies_, &LateReply::reduces_size)) {
      const FileUser user{thread_id, to_underlying(file.get_inode())};
      const Result<uint64_t> size = co_await context_.kernel.read_size(node_id_, user);
      if (size && *size > max_size_) {
        co_await sleep_for(context_.runtime, kRetryInterval);
      } else {
        for (LateReply& reply : late_replies_) reply.reduces_size = false;
      }
      continue;
    }
    const bool awaits_reply = (is_padded && std::ranges::any_of(late_replies_, may_raise_size)) ||
                              std::ranges::any_of(late_replies_, may_zero_pages);
    if (is_padded && !awaits_reply && max_size_ > data->version.attributes.size) {
      QFS_CO_TRY(co_await reduce_size(data->version.attributes.size, thread_id));
      if (max_size_ <= data->version.attributes.size) continue;
      data.reset();
      // The kernel ignores each reduction until a truncation ends, which may wait for these pages.
      const MonotonicTime now = context_.runtime.get_time();
      if (!has_reply(LateReply::Kind::blocked_change)) {
        reduction_deadline.reset();
      } else if (!reduction_deadline) {
        reduction_deadline = now + kBlockedReductionTimeout;
      } else if (now >= *reduction_deadline) {
        co_return ErrorCode::interrupted;
      }
    }
    if (data && !awaits_reply) {
      const Buffer bytes = is_mappable() ? flatten_chain(data->bytes) : Buffer();
      if (may_fill_hole) {
        QFS_CO_TRY(context_.space.take_space(context_.served_pages.count_zero_size(bytes.view())));
      }
      has_pages_ = true;
      page_origin_.record_read(data->version.attributes);
      if (is_mappable()) {
        context_.served_pages.record_read(
            node_id_, range, bytes.view(),
            {data->version.txid, data->version.attributes.change_time});
        page_reader_ = std::make_unique<Caller>(file.get_caller());
        context_.pages_served.notify_all();
      }
      co_return std::move(data->bytes);
    }
    if (awaits_reply && is_awaited_readahead(thread_id)) co_return ErrorCode::interrupted;
    if (awaits_reply || is_held) QFS_CO_TRY(co_await wait_briefly_for_callers(start_time));
  }
  co_return make_error(ErrorCode::timeout, "the file kept changing during a read: inode={}",
                       file.get_inode());
}

// True if the READ of `thread_id` waits for that thread, which waits for its page. After a failure
// the thread repeats it synchronously, which shows that it has finished.
bool CachedInode::is_awaited_readahead(pid_t thread_id) {
  return std::ranges::any_of(late_replies_, [&](LateReply& reply) {
    return reply.is_blocked() && reply.progress.thread_id == thread_id &&
           context_.replies.check_reply(reply) == ReplyState::blocked;
  });
}

// The caller may itself wait for the READ's pages. A failure unlocks them, and the kernel then
// reads the page that it needs once more. Later READs fail sooner, or they would keep the pages
// locked.
Task<Status> CachedInode::wait_briefly_for_callers(MonotonicTime start_time) {
  // The end of a suspension can make a reply conflict.
  if (!is_watching_replies_) check_conflicting_replies();
  if (!is_awaiting_callers() && !has_late_write() &&
      std::ranges::none_of(late_replies_, &LateReply::is_blocked))
    co_return {};
  if (!read_deadline_) read_deadline_ = context_.runtime.get_time() + kCallerTimeout;
  if (context_.runtime.get_time() >= std::max(*read_deadline_, start_time + kLaterReadTimeout)) {
    co_return ErrorCode::interrupted;
  }
  co_await context_.runtime.wait_for(conflicts_changed_, kRetryInterval);
  co_return {};
}

// If it `reads_newest`, returns nullopt unless the kernel's size and pages are of that version.
Task<CachedInode::ReadAttempt> CachedInode::read_current_version(client::FileHandle& file,
                                                                 ByteRange range,
                                                                 bool reads_newest) {
  co_await context_.write_buffers.flush_buffer(file.get_inode());
  if (page_writer_) co_await page_writer_->wait_for_commits();
  if (!reads_newest) co_return co_await read_shown_version(file, range);
  client::FileData data = QFS_CO_TRY(
      co_await context_.client.read_file_data(file, range.begin, range.end - range.begin));
  record_version(data.version);
  start_update();
  if (is_updating_ || deferred_version_ || !includes_version(data.version, version_)) {
    co_return {std::nullopt};
  }
  co_return {std::move(data)};
}

// Reads between two rounds, so that continuous changes cannot starve the READ. The next round drops
// its pages. That would be too late for a view that is advancing.
Task<std::optional<client::FileData>> CachedInode::read_shown_version(client::FileHandle& file,
                                                                      ByteRange range) {
  if (!co_await context_.client.wait_for_view()) co_return std::nullopt;
  co_await update_kernel();
  const Semaphore::Permit permit = co_await round_mutex_.acquire();
  if (!context_.client.is_view_current() || has_unapplied_extension_) co_return std::nullopt;
  const client::FileVersion version = shown_version_;
  std::optional<Result<client::FileData>> data = co_await run_until(
      context_.client.read_version(file, version, range.begin, range.end - range.begin),
      sleep_for(context_.runtime, kShownReadTimeout));
  if (!data || !*data || (*data)->version.attributes != version.attributes) co_return std::nullopt;
  co_return data->take_value();
}

// The awaited caller may wait for this READ, which therefore waits for no other host. Instead it
// adds the own stores that the held version lacks.
Task<CachedInode::ReadAttempt> CachedInode::read_held_version(client::FileHandle& file,
                                                              ByteRange range) {
  co_await finish_round();
  const client::FileVersion version = version_;
  if (range.begin >= version.attributes.size && context_.is_lease_valid()) {
    co_return {client::FileData{.version = version}};
  }
  client::FileData data = QFS_CO_TRY(
      co_await context_.client.read_version(file, version, range.begin, range.end - range.begin));
  if (data.version.attributes != version.attributes || version_.attributes != version.attributes ||
      is_updating_) {
    co_return {std::nullopt};
  }
  if (page_writer_) {
    Buffer bytes = Buffer::copy_from(flatten_chain(data.bytes).view());
    page_writer_->apply_changes(range.begin, {bytes.mutable_data(), bytes.size()});
    data.bytes = {std::move(bytes)};
  }
  co_return {std::move(data)};
}

}  // namespace quorumfs::mount
