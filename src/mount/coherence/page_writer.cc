#include "mount/coherence/page_writer.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxCollectedBlockCount = 8;
constexpr size_t kMaxMergeAttemptCount = 4;
constexpr size_t kMaxConcurrentRunCount = 64;

}  // namespace

void PageWriter::Block::add_change(uint64_t change_offset, std::string_view bytes) {
  if (data.empty()) offset = change_offset;
  if (change_offset < offset) {
    data.insert(0, offset - change_offset, '\0');
    is_changed.insert(is_changed.begin(), offset - change_offset, false);
    offset = change_offset;
  }
  const size_t index = change_offset - offset;
  data.resize(std::max(data.size(), index + bytes.size()));
  is_changed.resize(data.size());
  data.replace(index, bytes.size(), bytes);
  std::fill_n(is_changed.begin() + static_cast<ptrdiff_t>(index), bytes.size(), true);
}

std::vector<ByteRange> PageWriter::Block::list_runs() const {
  std::vector<ByteRange> runs;
  for (size_t index = 0; index < data.size(); ++index) {
    if (!is_changed[index]) continue;
    if (runs.empty() || runs.back().end != index) runs.push_back({index, index});
    ++runs.back().end;
  }
  return runs;
}

void PageWriter::Block::apply_changes(uint64_t bytes_offset, std::span<char> bytes) const {
  const uint64_t end = std::min(offset + data.size(), bytes_offset + bytes.size());
  for (uint64_t position = std::max(offset, bytes_offset); position < end; ++position) {
    if (is_changed[position - offset]) bytes[position - bytes_offset] = data[position - offset];
  }
}

// A change lies within one page, and so within one block.
void PageWriter::add_change(client::FileHandle& file, uint64_t offset, std::string_view bytes) {
  Block& block = blocks_[offset / kMaxChunkSize];
  block.file = &file;
  block.add_change(offset, bytes);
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
      if (!status) on_failure_({block.offset, block.offset + block.data.size()}, status.error());
      if (is_newer(block.version, base_version_)) committed_blocks_.push_back(std::move(block));
    }
    ++finished_batch_count_;
    state_changed_.notify_all();
  }
  is_running_ = false;
}

Task<Status> PageWriter::commit_block(Block& block) {
  co_await write_buffers_.flush_buffer(block.file->get_inode());
  std::vector<ByteRange> runs = block.list_runs();
  for (size_t count = 0; runs.size() > 1 && count < kMaxMergeAttemptCount; ++count) {
    const Status status = co_await commit_merged_block(block);
    if (status.has_error(ErrorCode::version_mismatch)) break;
    if (!status.has_error(ErrorCode::would_block)) co_return status;
  }
  while (!runs.empty()) {
    std::vector<Task<Status>> writes;
    for (; !runs.empty() && writes.size() < kMaxConcurrentRunCount; runs.pop_back()) {
      writes.push_back(commit_run(block, runs.back()));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(writes)));
  }
  co_return {};
}

// Fills the gaps between the runs from the file. Fails with would_block if that changes meanwhile.
Task<Status> PageWriter::commit_merged_block(Block& block) {
  const client::FileData current =
      QFS_CO_TRY(co_await client_.read_version(*block.file, {}, block.offset, block.data.size()));
  const Buffer bytes = flatten_chain(current.bytes);
  for (size_t index = 0; index < block.data.size(); ++index) {
    if (block.is_changed[index]) continue;
    block.data[index] = index < bytes.size() ? bytes.data()[index] : '\0';
  }
  co_return co_await commit_run(block, {0, block.data.size()}, current.version.txid);
}

Task<Status> PageWriter::commit_run(Block& block, ByteRange run, Txid unchanged_since_txid) {
  const operation::Write write{.location = block.file->get_location(),
                               .offset = block.offset + run.begin,
                               .is_open = true,
                               .unchanged_since_txid = unchanged_since_txid};
  Buffer bytes =
      Buffer::copy_from(std::string_view(block.data).substr(run.begin, run.end - run.begin));
  const MutationResult result =
      QFS_CO_TRY(co_await client_.write_back(*block.file, write, std::move(bytes)));
  const client::FileVersion version{result.txid, result.attributes.value_or(Attributes())};
  if (is_newer(version, block.version)) block.version = version;
  on_commit_(result);
  co_return {};
}

}  // namespace quorumfs::mount
