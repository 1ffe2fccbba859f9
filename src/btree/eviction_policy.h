#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "btree/frame.h"

namespace quorumfs::btree {

// Chooses the clean frames to evict, after the S3-FIFO algorithm. A page starts in a short
// probation queue. It moves to the protected queue if it is used again there, or is loaded again
// soon after its eviction. So a page that is used once takes the space of no hot page for long. See
// journal/btree-page-io.md.
class EvictionPolicy {
 public:
  explicit EvictionPolicy(size_t frame_limit);

  // Call for each new frame.
  void admit_frame(Frame& frame);

  // Accesses between the same two admissions count as one.
  void record_access(Frame& frame) const {
    const std::atomic_ref tick(frame.usage.access_tick);
    if (tick.load(std::memory_order_relaxed) == tick_) return;
    tick.store(tick_, std::memory_order_relaxed);
    const std::atomic_ref count(frame.usage.access_count);
    const uint8_t old_count = count.load(std::memory_order_relaxed);
    if (old_count < kMaxAccessCount) count.store(old_count + 1, std::memory_order_relaxed);
  }

  // Call when a frame enters and leaves the state `clean`.
  void insert_frame(Frame& frame);
  void remove_frame(Frame& frame);

  // Returns nullptr if it finds no frame within a bounded number of steps.
  Frame* find_victim(absl::FunctionRef<bool(const Frame&)> is_evictable);

 private:
  static constexpr uint8_t kMaxAccessCount = 3;

  uint32_t& get_evicted_page(PageNumber page_number) {
    return evicted_pages_[page_number % evicted_pages_.size()];
  }

  const size_t probation_limit_;
  AutoUnlinkList<Frame> probation_frames_;
  AutoUnlinkList<Frame> protected_frames_;
  size_t probation_count_ = 0;
  std::vector<uint32_t> evicted_pages_;  // Direct-mapped: the low bits of recent victims' numbers.
  uint32_t tick_ = 0;
};

}  // namespace quorumfs::btree
