#include "mount/coherence/page_writer.h"

#include "client/view/view.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxCollectedBlockCount = 8;
constexpr size_t kMaxMergeAttemptCount = 4;
constexpr size_t kMaxConcurrentRunCount = 64;

// Returns those of `runs` that begin within one of `ranges`. Both are sorted.
std::vector<ByteRange> select_covered_runs(std::vector<ByteRange> runs,
                                           const std::vector<ByteRange>& ranges) {
  std::erase_if(runs, [&](ByteRange run) {
    const auto range = std::ranges::upper_bound(ranges, run.begin, {}, &ByteRange::end);
    return range == ranges.end() || range->begin > run.begin;
  });
  return runs;
}

}  // namespace

std::vector<ByteRange> PageWriter::Block::list_runs() const {
  std::vector<ByteRange> runs;
  for (const auto& [offset, page] : pages) {
    for (const ByteRange run : page.list_runs()) {
      if (runs.empty() || runs.back().end != run.begin) runs.push_back(run);
      runs.back().end = run.end;
    }
  }
  return runs;
}

void PageWriter::Block::apply_changes(uint64_t bytes_offset, std::span<char> bytes) const {
  for (const auto& [offset, page] : pages) page.apply_stores(bytes_offset, bytes);
}

void PageWriter::add_page(client::FileHandle& file, DirtyPage page, bool is_overdue,
                          bool follows_confirmation) {
  const client::ContentsLease lease = client_.get_contents_lease(file.get_inode());
  if (page.data == page.served_data) {
    equal_store_ = {&file, page.offset};
    if (lease.is_valid) return start_commits();
  }
  Block& block = blocks_[page.offset / kMaxChunkSize];
  block.file = &file;
  if (block.pages.empty()) block.queue_time = client_.get_runtime().get_time();
  // Its earlier stores will take the version of `page`.
  if (const auto earlier = block.pages.find(page.offset);
      earlier != block.pages.end() &&
      earlier->second.version.change_time != page.version.change_time) {
    apply_replacements(block);
  }
  block.is_overdue |= is_overdue;
  block.follows_confirmation |= follows_confirmation;
  if (block.pages.empty() || block.lease.is_valid) block.lease = lease;
  const auto [entry, is_new] = block.pages.try_emplace(page.offset);
  if (!is_new) page.add_earlier_stores(entry->second);
  entry->second = std::move(page);
  start_commits();
}

void PageWriter::start_commits() {
  if (!std::exchange(is_running_, true)) tasks_.spawn(commit_batches());
  state_changed_.notify_all();
}

std::optional<MonotonicTime> PageWriter::get_oldest_queue_time() const {
  std::optional<MonotonicTime> time;
  for (const auto& [index, block] : batch_.empty() ? blocks_ : batch_) {
    time = std::min(time.value_or(block.queue_time), block.queue_time);
  }
  return time;
}

void PageWriter::set_mode(Mode mode) {
  if (std::exchange(mode_, mode) != mode) state_changed_.notify_all();
}

void PageWriter::apply_changes(uint64_t offset, std::span<char> bytes) const {
  for (const Block& block : committed_blocks_) block.apply_changes(offset, bytes);
  for (const auto& [index, block] : batch_) block.apply_changes(offset, bytes);
  for (const auto& [index, block] : blocks_) block.apply_changes(offset, bytes);
}

void PageWriter::set_base_version(const client::FileVersion& version) {
  base_version_ = version;
  chain_.remove_versions_before(version.attributes);
  std::erase_if(committed_blocks_,
                [&](const Block& block) { return !is_newer(block.version, version); });
}

Task<> PageWriter::wait_for_commits() {
  const uint64_t batch_count = started_batch_count_ + (has_next_batch() ? 1 : 0);
  while (finished_batch_count_ < batch_count) co_await state_changed_.wait();
}

// The change feed can overtake the result. A write-back changes no size.
Task<> PageWriter::wait_for_result(Attributes from, Attributes to, MonotonicTime deadline) {
  if (is_extending_chain_ && from.size == to.size && chain_.has_version(from) &&
      !chain_.has_version(to)) {
    co_await client_.get_runtime().wait_until(chain_extended_, deadline);
  }
}

Task<> PageWriter::wait_before_reply() {
  const uint64_t batch_count = started_batch_count_ + (has_next_batch() ? 1 : 0);
  while (finished_batch_count_ < batch_count && mode_ == Mode::commit)
    co_await state_changed_.wait();
}

// The last block goes first, because programs tend to publish their changes in a header.
Task<> PageWriter::commit_batches() {
  while (has_next_batch()) {
    while (mode_ == Mode::collect && blocks_.size() < kMaxCollectedBlockCount) {
      co_await state_changed_.wait();
    }
    ++started_batch_count_;
    std::optional<EqualStore> equal_store = std::exchange(equal_store_, std::nullopt);
    for (batch_ = std::exchange(blocks_, {}); !batch_.empty(); batch_.erase(batch_.begin())) {
      Block& block = batch_.begin()->second;
      const Status status = co_await commit_block(block);
      if (!status) {
        on_failure_(block.get_range(), status.error());
      } else if (block.may_have_lost_store) {
        on_failure_(block.get_range(),
                    make_error(ErrorCode::io_error,
                               "a mapped page was stale during a store: inode={} offset={}",
                               block.file->get_inode(), block.get_range().begin));
      }
      if (block.version.txid != 0) equal_store.reset();
      if (is_newer(block.version, base_version_)) committed_blocks_.push_back(std::move(block));
    }
    if (equal_store) co_await update_times(*equal_store);
    ++finished_batch_count_;
    state_changed_.notify_all();
  }
  is_running_ = false;
}

// Writes one byte again, which any writer of the file may. A failure loses no store.
Task<> PageWriter::update_times(EqualStore store) {
  for (size_t count = 0; count < kMaxMergeAttemptCount; ++count) {
    if (count > 0 && client_.is_lagging() && !co_await client_.require_newest_txid()) co_return;
    const auto data = co_await client_.read_version(*store.file, {}, store.offset, 1);
    const Buffer byte = data ? flatten_chain(data->bytes) : Buffer();
    if (byte.empty()) co_return;
    const auto result =
        co_await write_bytes(*store.file, store.offset, byte, data->version.txid, &data->version);
    if (!result.has_error(ErrorCode::would_block)) co_return;
  }
}

Task<Status> PageWriter::commit_block(Block& block) {
  co_await write_buffers_.flush_buffer(block.file->get_inode());
  std::vector<ByteRange> runs;
  Buffer merged;
  for (size_t count = 0;; ++count) {
    const client::FileData data = QFS_CO_TRY(co_await merge_block(block, /*is_retry=*/count > 0));
    merged = data.bytes.front();
    runs = block.list_runs();
    if (runs.empty() || count == kMaxMergeAttemptCount) break;
    const Status status = co_await commit_run(block, merged, {runs.front().begin, runs.back().end},
                                              data.version.txid, &data.version);
    if (status && block.has_all_replacements)
      logged_change_time_ = block.version.attributes.change_time;
    if (status.has_error(ErrorCode::version_mismatch))
      co_return co_await commit_runs(block, merged, 0);
    if (!status.has_error(ErrorCode::would_block)) co_return status;
  }
  if (runs.empty()) co_return {};
  // This condition always holds, and keeps the writes from counting as Replacements.
  co_return co_await commit_runs(block, merged, UINT64_MAX);
}

// Writes each run by itself, so that only a Replacement of its own bytes is a conflict.
Task<Status> PageWriter::commit_runs(Block& block, const Buffer& merged,
                                     Txid unchanged_since_txid) {
  const InodeId file = block.file->get_inode();
  std::vector<ByteRange> runs = block.list_runs();
  while (!runs.empty()) {
    const Txid txid = QFS_CO_TRY(co_await replacements_.fetch_replacements(client_, file));
    apply_replacements(block);
    co_await check_lease(block);
    runs = select_covered_runs(block.list_runs(), runs);
    std::vector<ByteRange> failed_runs;
    const auto commit_unreplaced_run = [&](ByteRange run) -> Task<Status> {
      Preconditions preconditions{precondition::RangeUnreplaced{file, run.begin, run.end, txid}};
      const Status status = co_await commit_run(block, merged, run, unchanged_since_txid, nullptr,
                                                std::move(preconditions));
      if (!status.has_error(ErrorCode::would_block)) co_return status;
      failed_runs.push_back(run);
      co_return {};
    };
    while (!runs.empty() && failed_runs.empty()) {
      std::vector<Task<Status>> writes;
      for (; !runs.empty() && writes.size() < kMaxConcurrentRunCount; runs.pop_back()) {
        writes.push_back(commit_unreplaced_run(runs.back()));
      }
      QFS_CO_TRY(co_await run_concurrently(std::move(writes)));
    }
    std::ranges::sort(failed_runs, {}, &ByteRange::begin);
    runs.insert(runs.end(), failed_runs.begin(), failed_runs.end());
  }
  co_return {};
}

bool PageWriter::was_replaced(const DirtyPage& page) const {
  return std::ranges::any_of(replacements_.get_entries(), [&](const Replacement& change) {
    return page.version.precedes_change(change) && change.begin < page.get_end() &&
           page.offset < change.end;
  });
}

void PageWriter::Block::apply_replacement(const Replacement& change) {
  auto page = pages.upper_bound(change.begin);
  if (page != pages.begin()) --page;
  for (; page != pages.end() && page->first < change.end; ++page) {
    if (!page->second.apply_replacement(change)) continue;
    has_conflict = true;
    may_have_lost_store |= is_overdue || !change.is_exact;
  }
}

void PageWriter::apply_replacements(Block& block) const {
  for (const Replacement& change : replacements_.get_entries()) block.apply_replacement(change);
}

// Without the lease, a store may have followed the change that conflicts with it.
Task<> PageWriter::check_lease(Block& block) {
  if (!block.has_conflict || block.lease.is_valid || block.may_have_lost_store) co_return;
  block.lease.is_valid =
      co_await client_.confirm_contents_lease(block.file->get_inode(), block.lease);
  block.may_have_lost_store = !block.lease.is_valid;
}

// Removes the stores that later changes have replaced. Returns the file's bytes in the block's
// range, with the other stores applied.
Task<Result<client::FileData>> PageWriter::merge_block(Block& block, bool is_retry) {
  const ByteRange range = block.get_range();
  if (client_.is_lagging() && (is_retry || !block.lease.is_valid)) {
    QFS_CO_TRY(co_await client_.require_newest_txid());
  }
  client::FileData data = QFS_CO_TRY(
      co_await client_.read_version(*block.file, {}, range.begin, range.end - range.begin));
  Buffer bytes = Buffer::copy_from(flatten_chain(data.bytes).view());
  std::vector<const DirtyPage*> ambiguous_pages;
  bool has_replaced_store = false;
  for (auto& [offset, page] : block.pages) {
    const DirtyPage::Conflicts conflicts = page.remove_replaced_stores(
        bytes.view().substr(std::min(offset - range.begin, bytes.size())));
    block.has_conflict |= conflicts.has_stored_byte || conflicts.has_other_byte;
    has_replaced_store |= conflicts.has_stored_byte;
    if (block.follows_confirmation && conflicts.has_other_byte) ambiguous_pages.push_back(&page);
  }
  block.may_have_lost_store |= block.is_overdue && has_replaced_store;
  const bool has_changed = std::ranges::any_of(block.pages, [&](const auto& entry) {
    return entry.second.version.change_time != data.version.attributes.change_time;
  });
  block.has_all_replacements = logged_change_time_ == data.version.attributes.change_time;
  if (has_changed && !block.has_all_replacements) {
    QFS_CO_TRY(co_await replacements_.fetch_replacements(client_, block.file->get_inode()));
    block.has_all_replacements = true;
  }
  if ((has_changed || has_replaced_store) &&
      !co_await client_.confirm_contents_lease(block.file->get_inode(), block.lease)) {
    // The end of the session removes all Replacements, so the change may have replaced any other
    // store too.
    if (has_replaced_store) {
      co_return make_error(ErrorCode::io_error,
                           "stored bytes were overwritten without a lease: inode={} offset={}",
                           block.file->get_inode(), range.begin);
    }
    const client::ReplacementList list =
        QFS_CO_TRY(co_await client_.get_view().get_sender().list_replacements(
            {.file = block.file->get_inode(), .is_revoked = true}));
    for (const Replacement& change : list.replacements) block.apply_replacement(change);
  }
  apply_replacements(block);
  for (const DirtyPage* page : ambiguous_pages) block.may_have_lost_store |= was_replaced(*page);
  co_await check_lease(block);
  block.apply_changes(range.begin, {bytes.mutable_data(), bytes.size()});
  data.bytes = {std::move(bytes)};
  co_return data;
}

Task<Status> PageWriter::commit_run(Block& block, const Buffer& merged, ByteRange run,
                                    Txid unchanged_since_txid, const client::FileVersion* base,
                                    Preconditions preconditions) {
  Buffer bytes = merged.slice(run.begin - block.get_range().begin, run.end - run.begin);
  const MutationResult result =
      QFS_CO_TRY(co_await write_bytes(*block.file, run.begin, std::move(bytes),
                                      unchanged_since_txid, base, std::move(preconditions)));
  const client::FileVersion version{result.txid, result.attributes.value_or(Attributes())};
  if (is_newer(version, block.version)) block.version = version;
  co_return {};
}

// Unless `base` is null, it is the version at `unchanged_since_txid`.
Task<Result<MutationResult>> PageWriter::write_bytes(client::FileHandle& file, uint64_t offset,
                                                     Buffer bytes, Txid unchanged_since_txid,
                                                     const client::FileVersion* base,
                                                     Preconditions preconditions) {
  const operation::Write write{.location = file.get_location(),
                               .offset = offset,
                               .is_open = true,
                               .unchanged_since_txid = unchanged_since_txid};
  is_extending_chain_ = base != nullptr && client_.is_lagging();
  if (is_extending_chain_) chain_.start_commit(base->attributes);
  const Result<MutationResult> result =
      co_await client_.write_back(file, write, std::move(bytes), std::move(preconditions));
  if (std::exchange(is_extending_chain_, false)) {
    if (result && result->attributes) chain_.finish_commit(*result->attributes);
    chain_extended_.notify_all();
  }
  if (result) on_commit_(*result);
  co_return result;
}

}  // namespace quorumfs::mount
