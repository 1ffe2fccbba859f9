#pragma once

#include <vector>

#include "btree/pinned_root.h"

namespace quorumfs::btree {

// One bit per page number.
using PageBitmap = std::vector<uint64_t>;

struct PageRun {
  PageNumber first_page = 0;
  uint64_t page_count = 0;
};

// Assigns page numbers, lowest first, and generations. A freed page that a checkpoint refers to is
// *pending*: it is not reused until a later checkpoint is durable. A reusable page that still
// occupies disk space is *spare*.
class PageAllocator {
 public:
  // `used_pages` comes from the last checkpoint. The file has `file_page_count` pages.
  PageAllocator(PageBitmap used_pages, uint64_t file_page_count, Generation generation);

  // A page that was born in the current generation is dirty, and only the newest root refers to it.
  Generation get_generation() const { return generation_; }
  void advance_generation() { ++generation_; }

  PageNumber allocate_page();
  void free_page(PageNumber page_number);
  bool is_checkpointed(PageNumber page_number) const;

  // Marks the pages in use. Freeing a page removes its mark.
  void mark_used_pages() { marked_ = used_; }
  std::vector<PageNumber> list_marked_pages() const;

  // Protects the pages in use, in addition to those of earlier checkpoints, and returns them.
  PageBitmap begin_checkpoint();
  // Protects only `used_pages`, the result of begin_checkpoint.
  void finish_checkpoint(PageBitmap used_pages);

  // Returns the highest run of spare pages, which must exist, for the caller to deallocate.
  PageRun take_spare_run(uint64_t max_page_count);

  // Returns the lowest spare count since the previous call.
  uint64_t take_min_spare_count();

  uint64_t get_used_count() const { return used_count_; }
  uint64_t get_pending_count() const { return pending_count_; }
  uint64_t get_spare_count() const { return spare_count_; }
  // Pages in use that no checkpoint refers to.
  uint64_t get_new_count() const { return new_count_; }

 private:
  uint64_t get_spare_word(size_t index) const {
    return backed_[index] & ~(used_[index] | checkpointed_[index]);
  }
  void resize_bitmaps(size_t word_count);
  void count_pages();

  PageBitmap used_;
  PageBitmap checkpointed_;
  PageBitmap marked_;
  PageBitmap backed_;           // Pages that may occupy disk space.
  size_t free_word_begin_ = 0;  // No reusable page is in a lower word.
  size_t spare_word_end_ = 0;   // No spare page is in this word or a higher one.
  uint64_t used_count_ = 0;
  uint64_t pending_count_ = 0;
  uint64_t new_count_ = 0;
  uint64_t spare_count_ = 0;
  uint64_t min_spare_count_ = 0;
  Generation generation_;
};

}  // namespace quorumfs::btree
