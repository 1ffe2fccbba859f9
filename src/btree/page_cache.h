#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "btree/block_pool.h"
#include "btree/eviction_policy.h"
#include "btree/tree_options.h"
#include "io/disk.h"

namespace quorumfs::btree {

// The superblocks precede page 0 in the page file.
constexpr uint64_t kFirstPageOffset = kMaxPageSize;

// Maps page numbers to frames, reads absent pages and evicts clean ones.
// Eviction happens only in evict_frames and when a read completes, so a frame stays valid until its
// user suspends.
class PageCache {
 public:
  PageCache(Runtime& runtime, std::shared_ptr<File> file, size_t page_size, uint64_t cache_size);

  size_t get_page_size() const { return page_size_; }
  uint64_t get_page_offset(PageNumber page_number) const {
    return kFirstPageOffset + page_number * page_size_;
  }
  size_t get_frame_limit() const { return frame_limit_; }
  size_t get_frame_count() const { return frames_.size(); }
  size_t get_dirty_count() const { return dirty_count_; }
  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_write_count() const { return write_count_; }

  // Returns nullptr unless the page is loaded.
  Frame* find_frame(PageNumber page_number) {
    const LookasideEntry& entry = get_lookaside_entry(page_number);
    return entry.page_number == page_number ? entry.frame : fill_lookaside_entry(page_number);
  }

  // Like find_frame, for other threads. They hold the structure latch, or the loop is blocked.
  Frame* find_frame_concurrently(PageNumber page_number) const {
    const LookasideEntry& entry = lookaside_table_[page_number & (lookaside_table_.size() - 1)];
    return entry.page_number == page_number ? entry.frame : find_loaded_frame(page_number);
  }

  // The functions of this class lock it themselves where they need it.
  StructureLatch& get_structure_latch() { return structure_latch_; }

  void record_access(Frame& frame) const { policy_.record_access(frame); }

  // Unlike Frame::get_page, it does not wait for a read of `frame`.
  void prefetch_slots(Frame& frame) const { Page(frame.get_bytes(), page_size_).prefetch_slots(); }

  // Returns the page's frame, and starts to load it if it is absent.
  std::shared_ptr<Frame> request_frame(const PagePointer& pointer);

  // Reads and verifies the copy on disk, without caching it. Fails with io_error or `corruption`.
  Task<Result<std::shared_ptr<Frame>>> read_page(const PagePointer& pointer);

  // The pages that could not be loaded, until page_repair.h has dealt with them.
  std::map<PageNumber, PagePointer>& get_failed_pages() { return failed_pages_; }
  Notifier& get_failure_notifier() { return page_failed_; }
  uint64_t get_failure_count() const { return failure_count_; }
  void record_failure(const PagePointer& pointer);

  // Returns a dirty frame with uninitialized bytes for a newly allocated page.
  Frame& create_frame(PageNumber page_number, Generation birth_generation);
  void mark_dirty(Frame& frame);

  // Returns the dirty frame in which the page of `frame` may change, as `birth_generation`. It is
  // the last to be written, so that a page that keeps changing is not written repeatedly. No
  // retained root may refer to the page, because a running flush skips it.
  Frame& modify_frame(Frame& frame, Generation birth_generation);

  // Returns a dirty frame for a newly allocated page that has the bytes of `frame` and supersedes
  // it. A clean leaf gives up its frame, so a reader of the old version loads that again.
  Frame& copy_frame(Frame& frame, PageNumber page_number, Generation birth_generation);

  void discard_frame(PageNumber page_number);
  void evict_frames();

  // Every frame that is dirty now has a dirty_sequence in [begin, end).
  uint64_t get_dirty_sequence_begin() const;
  uint64_t get_dirty_sequence_end() const { return next_dirty_sequence_; }

  // Moves the oldest dirty frame to the state `writing`. It may become dirty again, or be
  // discarded, before finish_write.
  std::shared_ptr<Frame> begin_write();
  void finish_write(Frame& frame);

 private:
  struct LookasideEntry {
    PageNumber page_number = UINT64_MAX;
    Frame* frame = nullptr;
  };

  LookasideEntry& get_lookaside_entry(PageNumber page_number) {
    return lookaside_table_[page_number & (lookaside_table_.size() - 1)];
  }
  Frame* find_loaded_frame(PageNumber page_number) const;
  Frame* fill_lookaside_entry(PageNumber page_number);
  std::shared_ptr<Frame> make_frame(PageNumber page_number, Generation birth_generation);
  bool contains_frame(const Frame& frame) const;
  void unlink_frame(Frame& frame);
  void mark_modified(Frame& frame);
  Task<Status> read_frame(std::shared_ptr<Frame> frame);
  Task<> load_frame(std::shared_ptr<Frame> frame);

  StructureLatch structure_latch_;
  std::shared_ptr<File> file_;
  const size_t page_size_;
  const size_t frame_limit_;
  // Shared with the frames, because those of a running read or write outlive the cache.
  const std::shared_ptr<BlockPool> frame_pool_;
  EvictionPolicy policy_;
  absl::flat_hash_map<PageNumber, std::shared_ptr<Frame>> frames_;
  // A direct-mapped index of loaded frames. Page numbers are dense, so it needs few cache lines.
  std::vector<LookasideEntry> lookaside_table_;
  // A ConcurrentReader reads the members above, and each edit changes those below.
  alignas(kCacheLineSize) AutoUnlinkList<Frame> dirty_frames_;
  size_t dirty_count_ = 0;
  uint64_t next_dirty_sequence_ = 0;
  uint64_t read_count_ = 0;
  uint64_t write_count_ = 0;
  std::map<PageNumber, PagePointer> failed_pages_;
  uint64_t failure_count_ = 0;
  Notifier page_failed_;
  Semaphore read_slots_;
  TaskScope tasks_;
};

}  // namespace quorumfs::btree
