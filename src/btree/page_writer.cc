#include "btree/page_writer.h"

#include <algorithm>

#include "base/log.h"
#include "io/write_retry.h"

namespace quorumfs::btree {
namespace {

// A log write can queue behind one batch. So a flush spreads its pages over this many batches, as
// far as the bounds of their size allow, and starts one per interval.
constexpr size_t kFlushBatchCount = 256;
constexpr Duration kFlushBatchInterval = 2ms;
constexpr uint64_t kMinBatchSize = 128 * kKiB;
constexpr uint64_t kMaxBatchSize = 2 * kMiB;
// While too many pages are dirty, each batch takes this fraction of the cache.
constexpr size_t kExcessBatchDivisor = 16;
// The disk starts on one run of a batch while the next is copied.
constexpr uint64_t kMaxRunSize = 256 * kKiB;
// Write-behind leaves this much dirty.
constexpr uint64_t kWriteBehindSize = 4 * kMiB;
constexpr uint64_t kWriteBehindBatchSize = 1 * kMiB;
constexpr uint64_t kFileGrowthSize = 64 * kMiB;
constexpr uint64_t kMaxPunchSize = 16 * kMiB;
// Only space that stayed spare for this long is deallocated, so a steady load punches no holes.
constexpr Duration kPunchDelay = 5s;

using FrameList = std::vector<std::shared_ptr<Frame>>;

// Runs on another thread.
void copy_pages(const FrameList& frames, std::span<char> output) {
  for (const std::shared_ptr<Frame>& frame : frames) {
    Page image = frame->get_page().copy_to(output.data());
    image.store_checksum(frame->page_number, frame->birth_generation);
    output = output.subspan(image.get_size());
  }
}

}  // namespace

PageWriter::PageWriter(Runtime& runtime, std::shared_ptr<File> file, PageCache& cache,
                       PageAllocator& allocator, uint64_t file_size, uint64_t reserve_size)
    : runtime_(runtime),
      file_(std::move(file)),
      cache_(cache),
      allocator_(allocator),
      reserve_page_count_(reserve_size / cache.get_page_size()),
      file_size_(file_size) {
  tasks_.spawn(run_writer());
}

Task<> PageWriter::wait_for_capacity() {
  while (!has_capacity()) {
    work_added_.notify_all();
    co_await pages_written_.wait();
  }
}

void PageWriter::schedule_work() {
  if (has_pages_to_write() || (has_excess_space() && !punch_time_)) work_added_.notify_all();
}

Task<> PageWriter::flush_pages() {
  const uint64_t sequence = requested_sequence_ = cache_.get_dirty_sequence_end();
  flush_page_count_ = cache_.get_dirty_count();
  work_added_.notify_all();
  while (written_sequence_ < sequence) co_await pages_written_.wait();
  if (const Status status = co_await file_->sync(); !status) {
    co_await runtime_.abort_process(status.error());
  }
}

bool PageWriter::is_write_behind_due() const {
  return writes_behind_ && cache_.get_dirty_count() * cache_.get_page_size() > kWriteBehindSize;
}

bool PageWriter::has_pages_to_write() const {
  return cache_.get_dirty_sequence_begin() < requested_sequence_ || has_excess_dirty_pages() ||
         is_write_behind_due();
}

Task<> PageWriter::run_writer() {
  while (true) {
    written_sequence_ = cache_.get_dirty_sequence_begin();
    pages_written_.notify_all();
    if (has_excess_dirty_pages()) {
      co_await write_batch(cache_.get_frame_limit() / kExcessBatchDivisor);
    } else if (is_write_behind_due()) {
      co_await write_batch(kWriteBehindBatchSize / cache_.get_page_size());
    } else if (has_pages_to_write() && runtime_.get_time() < next_batch_time_) {
      co_await runtime_.sleep_until(next_batch_time_);
    } else if (has_pages_to_write()) {
      co_await write_batch(flush_page_count_ / kFlushBatchCount);
    } else if (punch_page_count_ > 0) {
      co_await punch_spare_run();
    } else {
      co_await wait_for_work();
    }
  }
}

Task<> PageWriter::write_batch(size_t page_count) {
  const size_t page_size = cache_.get_page_size();
  page_count = std::clamp(page_count, kMinBatchSize / page_size, kMaxBatchSize / page_size);
  next_batch_time_ = runtime_.get_time() + kFlushBatchInterval;
  FrameList frames;
  while (cache_.get_dirty_count() > 0 && frames.size() < page_count) {
    frames.push_back(cache_.begin_write());
  }
  // The next change gives each of these pages a new birth generation, so no two images on disk have
  // the same page number and generation.
  allocator_.advance_generation();

  std::ranges::sort(frames, {}, &Frame::page_number);
  co_await extend_file(cache_.get_page_offset(frames.back()->page_number + 1));
  TaskScope writes;
  for (size_t begin = 0, end = 1; begin < frames.size(); ++end) {
    if (end == frames.size() || (end - begin) * page_size == kMaxRunSize ||
        frames[end]->page_number != frames[end - 1]->page_number + 1) {
      writes.spawn(write_run(std::span(frames).subspan(begin, end - begin)));
      begin = end;
    }
  }
  co_await writes.join_all();
  for (const std::shared_ptr<Frame>& frame : std::exchange(frames, {})) cache_.finish_write(*frame);
  cache_.evict_frames();
}

Task<> PageWriter::write_run(std::span<const std::shared_ptr<Frame>> frames) {
  const uint64_t offset = cache_.get_page_offset(frames.front()->page_number);
  return write_or_abort(runtime_, [this, offset, frames] {
    return file_->write_block(offset, frames.size() * cache_.get_page_size(),
                              std::bind_front(copy_pages, FrameList(frames.begin(), frames.end())));
  });
}

// ext4 holds the file's lock exclusively until a direct write that extends the file has completed,
// which stops all other writes and reads. So a large file grows ahead of its writes, by a hole.
Task<> PageWriter::extend_file(uint64_t min_size) {
  if (min_size <= std::max(file_size_, kFileGrowthSize)) co_return;
  file_size_ = align_up(min_size, kFileGrowthSize);
  co_await write_or_abort(runtime_, [this] { return file_->truncate(file_size_); });
}

Task<> PageWriter::punch_spare_run() {
  const size_t page_size = cache_.get_page_size();
  if (!has_excess_space()) {
    punch_page_count_ = 0;
    co_return;
  }
  const PageRun run = allocator_.take_spare_run(
      std::min({punch_page_count_, allocator_.get_spare_count() - reserve_page_count_,
                kMaxPunchSize / page_size}));
  punch_page_count_ -= run.page_count;
  const Status status = co_await file_->punch_hole(cache_.get_page_offset(run.first_page),
                                                   run.page_count * page_size);
  // The pages are free either way, so a failure costs only disk space.
  if (!status) QFS_LOG(warning, "cannot deallocate free tree pages: {}", status.error());
}

Task<> PageWriter::wait_for_work() {
  if (!punch_time_ && has_excess_space()) {
    punch_time_ = runtime_.get_time() + kPunchDelay;
    allocator_.take_min_spare_count();
  }
  if (!punch_time_) {
    co_await work_added_.wait();
  } else if (!co_await runtime_.wait_until(work_added_, *punch_time_)) {
    punch_time_.reset();
    punch_page_count_ = allocator_.take_min_spare_count();
  }
}

}  // namespace quorumfs::btree
