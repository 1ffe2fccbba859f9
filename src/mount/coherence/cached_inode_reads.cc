// How a CachedInode fills the kernel's pages.
#include "mount/coherence/cached_inode.h"

namespace quorumfs::mount {
namespace {

// For this long, a READ that a change has overtaken may delay the next change.
constexpr Duration kShownReadTimeout = 100ms;
// From a reply that lowers the size until it is written. A caller that /proc does not show is
// assumed to wait for the last page by then.
constexpr Duration kMinShrinkTime = 100ms;

Task<> forward_data(Task<Result<client::FileData>> read, Future<Result<client::FileData>> outcome) {
  outcome.set_value(co_await read);
}

bool includes_version(const client::FileVersion& version, const client::FileVersion& other) {
  return version.txid >= other.txid || version.attributes == other.attributes;
}

}  // namespace

Task<Result<BufferChain>> CachedInode::read_pages(client::FileHandle& file, ByteRange range,
                                                  pid_t thread_id) {
  PageRead read{.range = range, .start_time = context_.runtime.get_time()};
  retire_shrinks(thread_id);
  page_reads_.push_back(read);
  state_changed_.notify_all();
  co_await context_.write_buffers.flush_buffer(file.get_inode());
  if (page_writer_) co_await page_writer_->wait_for_commits();

  MonotonicTime deadline = context_.get_call_deadline();
  bool can_refresh = true;
  for (bool reads_newest = true; context_.runtime.get_time() < deadline;) {
    // A program whose pages were dropped must survive the outage, so this has no timeout.
    while (context_.is_suspended || (mapper_count_ > 0 && context_.served_pages.get_memory_size() >=
                                                              context_.max_served_size)) {
      co_await context_.state_changed.wait();
      deadline = context_.get_call_deadline();
    }
    std::optional<client::FileData> data;
    if (reads_newest) {
      auto result = co_await read_newest_version(file, range);
      if (!context_.is_suspended) data = QFS_CO_TRY(std::move(result));
    } else {
      data = co_await read_shown_version(file, range);
    }
    if (context_.is_suspended) {
      deadline = MonotonicTime::max();
      continue;
    }
    // A reply may yet give the kernel the size of another version. The fence holds back no store to
    // a mapping, which is lost if it lies beyond that size.
    if (is_awaiting_replies() && (mapper_count_ > 0 || !context_.fence.is_available())) {
      co_await context_.runtime.wait_until(state_changed_, reply_deadline_);
      continue;
    }
    reads_newest = data || !reads_newest;
    if (!data) continue;

    // The kernel pads a short READ with zeros, which are visible up to its size.
    const uint64_t file_size = data->version.attributes.size;
    if (file_size < range.end && max_size_ > file_size) {
      if (can_refresh) {
        const Status status = co_await reduce_size(file_size, thread_id);
        can_refresh = !status.has_error(ErrorCode::not_supported);
        if (can_refresh) QFS_CO_TRY(status);
        continue;
      }
      QFS_CO_TRY(prepare_short_read(range, file_size));
    }
    has_pages_ = true;
    if (mapper_count_ > 0) {
      context_.served_pages.record_read(node_id_, range, flatten_chain(data->bytes).view());
      context_.pages_served.notify_all();
      retire_shrinks();
      for (const Shrink& shrink : shrinks_) {
        if (shrink.size >= range.begin && shrink.size < range.end) distrust_zeros(shrink.size);
      }
    }
    co_return std::move(data->bytes);
  }
  co_return make_error(ErrorCode::timeout, "the file kept changing during a read: inode={}",
                       file.get_inode());
}

// After it has lowered the size, the caller zeroes the rest of the last page. If it has to wait for
// a READ of that page, the file may have grown again by then.
void CachedInode::record_shrink(uint64_t size, pid_t thread_id) {
  retire_shrinks(thread_id);
  const SentReply progress{thread_id, std::make_shared<WriteFlag>(true)};
  shrinks_.push_back({size, progress, context_.runtime.get_time()});
  distrust_zeros(size);
}

// Forgets those whose callers have finished, as `thread_id` has if it makes a new request.
void CachedInode::retire_shrinks(pid_t thread_id) {
  const MonotonicTime now = context_.runtime.get_time();
  const MonotonicTime read_time = page_reads_.empty() ? now : page_reads_.front().start_time;
  const auto has_finished = [&](Shrink& shrink) {
    if (thread_id != kAnonymousThreadId && shrink.progress.thread_id == thread_id) return true;
    if (now < shrink.send_time + kMinShrinkTime) return false;
    const ReplyState state = context_.kernel.check_reply(shrink.progress);
    if (state != ReplyState::unobservable) return state == ReplyState::applied;
    return read_time >= shrink.send_time + kMinShrinkTime;
  };
  shrinks_.erase(std::remove_if(shrinks_.begin(), shrinks_.end(), has_finished), shrinks_.end());
}

// The page is dropped at once, so that a real store of zeros soon counts again.
void CachedInode::distrust_zeros(uint64_t offset) {
  if (!context_.served_pages.ignore_zeros(node_id_, offset)) return;
  record_stale_pages({offset, offset + 1});
  start_update();
}

// Returns nullopt if the kernel's size or other pages are not of the version that was read.
Task<Result<std::optional<client::FileData>>> CachedInode::read_newest_version(
    client::FileHandle& file, ByteRange range) {
  client::FileData data = QFS_CO_TRY(
      co_await context_.client.read_file_data(file, range.begin, range.end - range.begin));
  record_version(data.version);
  start_update();
  if (is_updating_ || !includes_version(data.version, version_)) co_return {std::nullopt};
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
  const Future<Result<client::FileData>> outcome;
  TaskScope scope;
  scope.spawn(forward_data(
      context_.client.read_version(file, version, range.begin, range.end - range.begin), outcome));
  co_await context_.runtime.wait_for(outcome.get_notifier(), kShownReadTimeout);
  if (!outcome.is_ready()) co_return std::nullopt;
  Result<client::FileData> data = co_await outcome;
  if (!data || data->version.attributes != version.attributes ||
      shown_version_.attributes != version.attributes) {
    co_return std::nullopt;
  }
  co_return data.take_value();
}

// Without a refresh, the short READ itself must reduce the size. The kernel ignores it if anything
// else has touched the size since it began, as the READs of one readahead do to each other. After a
// failed readahead or fault, the kernel reads the one page that it needs again.
Status CachedInode::prepare_short_read(ByteRange range, uint64_t file_size) {
  const bool is_readahead = range.end - range.begin > context_.kernel.get_page_size();
  if (std::exchange(may_discard_read_, false) || is_readahead) {
    has_pages_ = true;  // Without data. They would make the next first attempt the last.
    return ErrorCode::interrupted;
  }
  may_discard_read_ = range.begin > file_size;
  if (!may_discard_read_) max_size_ = file_size;
  min_size_ = std::min(min_size_, file_size);
  return {};
}

}  // namespace quorumfs::mount
