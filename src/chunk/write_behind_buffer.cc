#include "chunk/write_behind_buffer.h"

#include <algorithm>

namespace quorumfs::chunk {
namespace {

constexpr size_t kRunSize = 512 * kKiB;
constexpr Duration kMaxWriteDelay = 20ms;

}  // namespace

WriteBehindBuffer::WriteBehindBuffer(Runtime& runtime, SegmentFiles& files)
    : runtime_(runtime), files_(files) {
  tasks_.spawn(write_runs());
}

void WriteBehindBuffer::append_chunk(ChunkId id, std::string_view encoded) {
  QFS_ASSERT(!is_aligned_segment(id.segment));
  if (!can_extend_last_run(id, encoded.size())) {
    runs_.push_back({.begin = id, .storage = Buffer::allocate(std::max(kRunSize, encoded.size()))});
    size_ += runs_.back().storage.size();
    run_added_.notify_all();
  }
  Run& run = runs_.back();
  run.size += encoded.copy(run.storage.mutable_data() + run.size, encoded.size());
}

std::optional<Buffer> WriteBehindBuffer::find_chunk(const ChunkReference& chunk) const {
  for (const Run& run : runs_) {
    if (run.begin.segment == chunk.id.segment && run.begin.offset <= chunk.id.offset &&
        chunk.id.offset + chunk.stored_size <= run.begin.offset + run.size) {
      return run.storage.slice(chunk.id.offset - run.begin.offset, chunk.stored_size);
    }
  }
  return std::nullopt;
}

bool WriteBehindBuffer::has_segment(SegmentId id) const {
  return std::ranges::any_of(runs_, [&](const Run& run) { return run.begin.segment == id; });
}

Task<> WriteBehindBuffer::wait_for_space() {
  while (is_full()) co_await run_written_.wait();
}

Task<> WriteBehindBuffer::wait_until_written() {
  const uint64_t run_count = written_run_count_ + runs_.size();
  while (written_run_count_ < run_count) co_await run_written_.wait();
}

bool WriteBehindBuffer::can_extend_last_run(ChunkId id, size_t size) const {
  if (runs_.empty()) return false;
  const Run& run = runs_.back();
  return !run.is_being_written && run.size + size <= run.storage.size() &&
         id == ChunkId{run.begin.segment, run.begin.offset + run.size};
}

Task<> WriteBehindBuffer::write_runs() {
  while (true) {
    while (runs_.empty()) co_await run_added_.wait();
    if (runs_.size() == 1) co_await runtime_.wait_for(run_added_, kMaxWriteDelay);
    Run& run = runs_.front();
    run.is_being_written = true;
    co_await files_.write_range(run.begin, {run.storage.slice(0, run.size)},
                                /*may_use_reserve=*/true);
    size_ -= run.storage.size();
    runs_.pop_front();
    ++written_run_count_;
    run_written_.notify_all();
  }
}

}  // namespace quorumfs::chunk
