#include "btree/page_allocator.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kWordBits = 64;
constexpr uint64_t kFullWord = ~uint64_t{0};

uint64_t get_mask(PageNumber page_number) { return uint64_t{1} << (page_number % kWordBits); }

}  // namespace

PageAllocator::PageAllocator(PageBitmap used_pages, uint64_t file_page_count, Generation generation)
    : used_(used_pages), backed_(file_page_count / kWordBits, kFullWord), generation_(generation) {
  backed_.push_back(get_mask(file_page_count) - 1);
  resize_bitmaps(std::max(used_.size(), backed_.size()));
  finish_checkpoint(std::move(used_pages));
}

PageNumber PageAllocator::allocate_page() {
  size_t& index = free_word_begin_;
  while (index < used_.size() && (used_[index] | checkpointed_[index]) == kFullWord) ++index;
  if (index == used_.size()) resize_bitmaps(index + 1);
  const PageNumber page_number =
      index * kWordBits + std::countr_one(used_[index] | checkpointed_[index]);
  const uint64_t mask = get_mask(page_number);
  if ((backed_[index] & mask) != 0) min_spare_count_ = std::min(min_spare_count_, --spare_count_);
  used_[index] |= mask;
  backed_[index] |= mask;
  ++used_count_;
  ++new_count_;
  return page_number;
}

void PageAllocator::free_page(PageNumber page_number) {
  const size_t index = page_number / kWordBits;
  QFS_ASSERT((used_[index] & get_mask(page_number)) != 0, "page_number={}", page_number);
  used_[index] &= ~get_mask(page_number);
  if (index < marked_.size()) marked_[index] &= ~get_mask(page_number);
  --used_count_;
  if (is_checkpointed(page_number)) {
    ++pending_count_;
    return;
  }
  --new_count_;
  ++spare_count_;
  free_word_begin_ = std::min(free_word_begin_, index);
  spare_word_end_ = std::max(spare_word_end_, index + 1);
}

std::vector<PageNumber> PageAllocator::list_marked_pages() const {
  std::vector<PageNumber> pages;
  for (size_t index = 0; index < marked_.size(); ++index) {
    for (uint64_t word = marked_[index]; word != 0; word &= word - 1) {
      pages.push_back(index * kWordBits + std::countr_zero(word));
    }
  }
  return pages;
}

bool PageAllocator::is_checkpointed(PageNumber page_number) const {
  return (checkpointed_[page_number / kWordBits] & get_mask(page_number)) != 0;
}

PageBitmap PageAllocator::begin_checkpoint() {
  for (size_t index = 0; index < used_.size(); ++index) checkpointed_[index] |= used_[index];
  new_count_ = 0;
  return used_;
}

void PageAllocator::finish_checkpoint(PageBitmap used_pages) {
  checkpointed_ = std::move(used_pages);
  checkpointed_.resize(used_.size());
  count_pages();
}

PageRun PageAllocator::take_spare_run(uint64_t max_page_count) {
  while (get_spare_word(spare_word_end_ - 1) == 0) --spare_word_end_;
  PageRun run{.first_page = spare_word_end_ * kWordBits -
                            std::countl_zero(get_spare_word(spare_word_end_ - 1))};
  while (run.page_count < max_page_count && run.first_page > 0) {
    const PageNumber page_number = run.first_page - 1;
    if ((get_spare_word(page_number / kWordBits) & get_mask(page_number)) == 0) break;
    backed_[page_number / kWordBits] &= ~get_mask(page_number);
    run = {.first_page = page_number, .page_count = run.page_count + 1};
  }
  spare_count_ -= run.page_count;
  min_spare_count_ = std::min(min_spare_count_, spare_count_);
  return run;
}

uint64_t PageAllocator::take_min_spare_count() {
  return std::exchange(min_spare_count_, spare_count_);
}

void PageAllocator::resize_bitmaps(size_t word_count) {
  for (PageBitmap* bitmap : {&used_, &checkpointed_, &backed_}) bitmap->resize(word_count);
}

void PageAllocator::count_pages() {
  used_count_ = pending_count_ = new_count_ = spare_count_ = 0;
  for (size_t index = 0; index < used_.size(); ++index) {
    backed_[index] |= used_[index];
    used_count_ += std::popcount(used_[index]);
    pending_count_ += std::popcount(checkpointed_[index] & ~used_[index]);
    new_count_ += std::popcount(used_[index] & ~checkpointed_[index]);
    spare_count_ += std::popcount(get_spare_word(index));
  }
  free_word_begin_ = 0;
  spare_word_end_ = used_.size();
}

}  // namespace quorumfs::btree
