#include "btree/page_loader.h"

#include "btree/page_cache.h"

namespace quorumfs::btree {

// Only an access by a later operation counts, so pages that are read once do not displace the hot
// ones.
PageLoader::~PageLoader() {
  for (const std::shared_ptr<Frame>& frame : held_frames_) {
    std::atomic_ref(frame->usage.access_count).store(0, std::memory_order_relaxed);
  }
}

Frame* PageLoader::find_frame(const PagePointer& pointer) {
  if (Frame* frame = find_loaded_frame(pointer.page_number)) {
    cache_.record_access(*frame);
    return frame;
  }
  std::shared_ptr<Frame> frame;
  if (access_ == PageAccess::exclusive) frame = cache_.request_frame(pointer);
  if (misses_.empty() || misses_.back() != frame) misses_.push_back(std::move(frame));
  return nullptr;
}

Frame* PageLoader::find_leaf(const PagePointer& pointer) {
  if (Frame* frame = find_loaded_frame(pointer.page_number)) cache_.prefetch_slots(*frame);
  return find_frame(pointer);
}

Task<Status> PageLoader::load_misses() {
  QFS_ASSERT(access_ == PageAccess::exclusive);
  const auto frames = std::exchange(misses_, {});
  for (const std::shared_ptr<Frame>& frame : frames) {
    while (frame->state == Frame::State::loading) co_await frame->load_finished.wait();
    // A later miss may be a read-ahead. If the operation needs that page, it misses it again.
    if (frame == frames.front()) QFS_CO_TRY(frame->load_status);
    held_frames_.push_back(frame);
  }
  co_return {};
}

void PageLoader::release_oldest_frames(size_t max_held_count) {
  if (held_frames_.size() <= max_held_count) return;
  held_frames_.erase(held_frames_.begin(), held_frames_.end() - max_held_count / 2);
}

Frame* PageLoader::find_loaded_frame(PageNumber page_number) {
  return access_ == PageAccess::exclusive ? cache_.find_frame(page_number)
                                          : cache_.find_frame_concurrently(page_number);
}

}  // namespace quorumfs::btree
