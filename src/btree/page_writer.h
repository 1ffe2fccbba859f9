#pragma once

#include "btree/page_allocator.h"
#include "btree/page_cache.h"
#include "io/runtime.h"

namespace quorumfs::btree {

// Writes dirty pages, least recently changed first, when too many are dirty or a flush or
// write-behind asks for them, and returns spare pages to the filesystem. One task does both, one
// batch at a time, so operations on the same page number never overlap.
class PageWriter {
 public:
  PageWriter(Runtime& runtime, std::shared_ptr<File> file, PageCache& cache,
             PageAllocator& allocator, uint64_t file_size, uint64_t reserve_size);

  // Back-pressure for code that dirties pages.
  bool has_capacity() const { return cache_.get_dirty_count() <= cache_.get_frame_limit() * 7 / 8; }
  Task<> wait_for_capacity();

  // While enabled, pages are written soon after their change. For pages that change only once.
  void set_write_behind(bool is_enabled) { writes_behind_ = is_enabled; }

  // Call after pages became dirty or spare.
  void schedule_work();

  // Waits until the dirty pages of the roots that are retained now are durable.
  Task<> flush_pages();

 private:
  bool has_excess_dirty_pages() const {
    return cache_.get_dirty_count() > cache_.get_frame_limit() * 3 / 4;
  }
  bool is_write_behind_due() const;
  bool has_pages_to_write() const;
  bool has_excess_space() const { return allocator_.get_spare_count() > reserve_page_count_; }
  Task<> run_writer();
  Task<> write_batch(size_t page_count);
  Task<> write_run(std::span<const std::shared_ptr<Frame>> frames);
  Task<> extend_file(uint64_t min_size);
  Task<> punch_spare_run();
  Task<> wait_for_work();

  Runtime& runtime_;
  std::shared_ptr<File> file_;
  PageCache& cache_;
  PageAllocator& allocator_;
  const uint64_t reserve_page_count_;
  uint64_t file_size_;
  bool writes_behind_ = false;
  uint64_t requested_sequence_ = 0;  // Frames with a lower dirty_sequence must be written.
  uint64_t written_sequence_ = 0;    // Frames with a lower dirty_sequence were written.
  uint64_t punch_page_count_ = 0;    // Spare pages that are still to be deallocated.
  size_t flush_page_count_ = 0;      // The dirty pages at the start of the last flush.
  MonotonicTime next_batch_time_;
  std::optional<MonotonicTime> punch_time_;
  Notifier work_added_;
  Notifier pages_written_;
  TaskScope tasks_;
};

}  // namespace quorumfs::btree
