#include "mount/coherence/page_writer.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxCollectedBlockCount = 8;
constexpr size_t kMaxMergeAttemptCount = 4;
constexpr size_t kMaxConcurrentRunCount = 64;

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

void PageWriter::add_page(client::FileHandle& file, DirtyPage page, bool is_overdue) {
  const client::ContentsLease lease = client_.get_contents_lease(file.get_inode());
  if (lease.is_valid && page.data == page.served_data) return;
  Block& block = blocks_[page.offset / kMaxChunkSize];
  block.file = &file;
  block.is_overdue |= is_overdue;
  if (block.pages.empty() || block.lease.is_valid) block.lease = lease;
  const auto [entry, is_new] = block.pages.try_emplace(page.offset);
  if (!is_new) page.add_earlier_stores(entry->second);
  entry->second = std::move(page);
  if (!std::exchange(is_running_, true)) tasks_.spawn(commit_batches());
  state_changed_.notify_all();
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
  std::erase_if(committed_blocks_,
                [&](const Block& block) { return !is_newer(block.version, version); });
}

Task<> PageWriter::wait_for_commits() {
  const uint64_t batch_count = started_batch_count_ + (blocks_.empty() ? 0 : 1);
  while (finished_batch_count_ < batch_count) co_await state_changed_.wait();
}

Task<> PageWriter::wait_before_reply() {
  const uint64_t batch_count = started_batch_count_ + (blocks_.empty() ? 0 : 1);
  while (finished_batch_count_ < batch_count && mode_ == Mode::commit)
    co_await state_changed_.wait();
}

// The last block goes first, because programs tend to publish their changes in a header.
Task<> PageWriter::commit_batches() {
  while (!blocks_.empty()) {
    while (mode_ == Mode::collect && blocks_.size() < kMaxCollectedBlockCount) {
      co_await state_changed_.wait();
    }
    ++started_batch_count_;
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
      if (is_newer(block.version, base_version_)) committed_blocks_.push_back(std::move(block));
    }
    ++finished_batch_count_;
    state_changed_.notify_all();
  }
  is_running_ = false;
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
                                              data.version.txid);
    if (status.has_error(ErrorCode::version_mismatch)) break;
    if (!status.has_error(ErrorCode::would_block)) co_return status;
  }
  while (!runs.empty()) {
    std::vector<Task<Status>> writes;
    for (; !runs.empty() && writes.size() < kMaxConcurrentRunCount; runs.pop_back()) {
      writes.push_back(commit_run(block, merged, runs.back()));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(writes)));
  }
  co_return {};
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
  bool has_conflict = false;
  for (auto& [offset, page] : block.pages) {
    const DirtyPage::Conflicts conflicts = page.remove_replaced_stores(
        bytes.view().substr(std::min(offset - range.begin, bytes.size())));
    has_conflict |= conflicts.has_stored_byte || conflicts.has_other_byte;
    block.may_have_lost_store |= block.is_overdue && conflicts.has_stored_byte;
  }
  if (has_conflict && !block.lease.is_valid && !block.may_have_lost_store) {
    block.lease.is_valid =
        co_await client_.confirm_contents_lease(block.file->get_inode(), block.lease);
    block.may_have_lost_store = !block.lease.is_valid;
  }
  block.apply_changes(range.begin, {bytes.mutable_data(), bytes.size()});
  data.bytes = {std::move(bytes)};
  co_return data;
}

Task<Status> PageWriter::commit_run(Block& block, const Buffer& merged, ByteRange run,
                                    Txid unchanged_since_txid) {
  const operation::Write write{.location = block.file->get_location(),
                               .offset = run.begin,
                               .is_open = true,
                               .unchanged_since_txid = unchanged_since_txid};
  Buffer bytes = merged.slice(run.begin - block.get_range().begin, run.end - run.begin);
  const MutationResult result =
      QFS_CO_TRY(co_await client_.write_back(*block.file, write, std::move(bytes)));
  const client::FileVersion version{result.txid, result.attributes.value_or(Attributes())};
  if (is_newer(version, block.version)) block.version = version;
  on_commit_(result);
  co_return {};
}

}  // namespace quorumfs::mount
