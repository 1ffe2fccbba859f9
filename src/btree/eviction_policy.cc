#include "btree/eviction_policy.h"

namespace quorumfs::btree {
namespace {

// After this many steps a search ignores access counts, and after twice as many it stops. Without a
// limit one eviction could sweep the whole cache.
constexpr size_t kMaxStepCount = 256;
constexpr size_t kProbationDivisor = 10;

}  // namespace

EvictionPolicy::EvictionPolicy(size_t frame_limit)
    : probation_limit_(frame_limit / kProbationDivisor), evicted_pages_(frame_limit, UINT32_MAX) {}

void EvictionPolicy::admit_frame(Frame& frame) {
  frame.usage = {.access_tick = ++tick_,
                 .is_protected = get_evicted_page(frame.page_number) ==
                                 static_cast<uint32_t>(frame.page_number)};
}

void EvictionPolicy::insert_frame(Frame& frame) {
  if (frame.usage.is_protected) return protected_frames_.push_back(frame);
  probation_frames_.push_back(frame);
  ++probation_count_;
}

void EvictionPolicy::remove_frame(Frame& frame) {
  frame.unlink();
  if (!frame.usage.is_protected) --probation_count_;
}

Frame* EvictionPolicy::find_victim(absl::FunctionRef<bool(const Frame&)> is_evictable) {
  size_t held_count = 0;  // Probation frames that could not be evicted.
  for (size_t step = 0; step < 2 * kMaxStepCount; ++step) {
    const size_t limit = protected_frames_.empty() ? 0 : probation_limit_;
    const bool is_on_probation = probation_count_ > limit + held_count;
    if (!is_on_probation && protected_frames_.empty()) break;
    Frame& frame = (is_on_probation ? probation_frames_ : protected_frames_).front();
    const bool was_used = frame.usage.access_count > 0 && step < kMaxStepCount;
    if (!was_used && is_evictable(frame)) {
      if (is_on_probation) get_evicted_page(frame.page_number) = frame.page_number;
      return &frame;
    }
    remove_frame(frame);
    if (was_used) {
      --frame.usage.access_count;
      frame.usage.is_protected = true;
    } else if (is_on_probation) {
      ++held_count;
    }
    insert_frame(frame);
  }
  return nullptr;
}

}  // namespace quorumfs::btree
