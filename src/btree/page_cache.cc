#include "btree/page_cache.h"

#include <mutex>

#include "io/read_retry.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kMinFrameLimit = 8;
constexpr size_t kMaxConcurrentReadCount = 64;

}  // namespace

PageCache::PageCache(Runtime& runtime, std::shared_ptr<File> file, size_t page_size,
                     uint64_t cache_size)
    : file_(std::move(file)),
      page_size_(page_size),
      frame_limit_(std::max(cache_size / page_size, kMinFrameLimit)),
      frame_pool_(std::make_shared<BlockPool>(runtime, sizeof(Frame) + page_size)),
      policy_(frame_limit_),
      lookaside_table_(std::bit_ceil(frame_limit_)),
      read_slots_(kMaxConcurrentReadCount) {
  frames_.reserve(frame_limit_);
}

std::shared_ptr<Frame> PageCache::request_frame(const PagePointer& pointer) {
  const std::lock_guard lock(structure_latch_);
  std::shared_ptr<Frame>& frame = frames_[pointer.page_number];
  if (frame == nullptr) {
    frame = make_frame(pointer.page_number, pointer.birth_generation);
    policy_.admit_frame(*frame);
    tasks_.spawn(load_frame(frame));
  }
  return frame;
}

Task<Result<std::shared_ptr<Frame>>> PageCache::read_page(const PagePointer& pointer) {
  const std::shared_ptr<Frame> frame = make_frame(pointer.page_number, pointer.birth_generation);
  QFS_CO_TRY(co_await read_frame(frame));
  co_return frame;
}

void PageCache::record_failure(const PagePointer& pointer) {
  ++failure_count_;
  if (failed_pages_.insert_or_assign(pointer.page_number, pointer).second)
    page_failed_.notify_all();
}

Frame& PageCache::create_frame(PageNumber page_number, Generation birth_generation) {
  const std::lock_guard lock(structure_latch_);
  discard_frame(page_number);
  Frame& frame = *(frames_[page_number] = make_frame(page_number, birth_generation));
  frame.is_loaded = true;
  policy_.admit_frame(frame);
  mark_dirty(frame);
  return frame;
}

void PageCache::mark_dirty(Frame& frame) {
  if (frame.state != Frame::State::dirty) mark_modified(frame);
}

Frame& PageCache::modify_frame(Frame& frame, Generation birth_generation) {
  if (frame.has_running_write) return copy_frame(frame, frame.page_number, birth_generation);
  frame.birth_generation = birth_generation;
  mark_modified(frame);
  return frame;
}

Frame& PageCache::copy_frame(Frame& frame, PageNumber page_number, Generation birth_generation) {
  const std::lock_guard lock(structure_latch_);
  const std::shared_ptr<Frame> source = frames_.at(frame.page_number);
  if (frame.state == Frame::State::clean && frame.get_page().is_leaf()) {
    discard_frame(frame.page_number);
    discard_frame(page_number);
    frame.page_number = page_number;
    frames_[page_number] = source;
    return modify_frame(frame, birth_generation);
  }
  Frame& copy = create_frame(page_number, birth_generation);
  std::memcpy(copy.get_bytes(), frame.get_bytes(), page_size_);
  copy.usage = frame.usage;
  if (frame.state != Frame::State::clean) frame.usage = {};
  return copy;
}

void PageCache::discard_frame(PageNumber page_number) {
  const auto iterator = frames_.find(page_number);
  if (iterator == frames_.end()) return;
  const std::lock_guard lock(structure_latch_);
  unlink_frame(*iterator->second);
  frames_.erase(iterator);
  get_lookaside_entry(page_number) = {};
}

void PageCache::evict_frames() {
  while (frames_.size() > frame_limit_) {
    const std::lock_guard lock(structure_latch_);
    const Frame* const victim = policy_.find_victim(
        [this](const Frame& frame) { return frames_.at(frame.page_number).use_count() == 1; });
    if (victim == nullptr) return;
    discard_frame(victim->page_number);
  }
}

uint64_t PageCache::get_dirty_sequence_begin() const {
  return dirty_frames_.empty() ? next_dirty_sequence_ : dirty_frames_.front().dirty_sequence;
}

std::shared_ptr<Frame> PageCache::begin_write() {
  Frame& frame = dirty_frames_.front();
  unlink_frame(frame);
  frame.state = Frame::State::writing;
  frame.has_running_write = true;
  ++write_count_;
  return frames_.at(frame.page_number);
}

void PageCache::finish_write(Frame& frame) {
  frame.has_running_write = false;
  if (frame.state != Frame::State::writing || !contains_frame(frame)) return;
  frame.state = Frame::State::clean;
  policy_.insert_frame(frame);
}

Frame* PageCache::find_loaded_frame(PageNumber page_number) const {
  const auto iterator = frames_.find(page_number);
  if (iterator == frames_.end() || !iterator->second->is_loaded) return nullptr;
  return iterator->second.get();
}

Frame* PageCache::fill_lookaside_entry(PageNumber page_number) {
  Frame* const frame = find_loaded_frame(page_number);
  if (frame == nullptr) return nullptr;
  const std::lock_guard lock(structure_latch_);
  get_lookaside_entry(page_number) = {page_number, frame};
  return frame;
}

std::shared_ptr<Frame> PageCache::make_frame(PageNumber page_number, Generation birth_generation) {
  auto* const frame = new (frame_pool_->allocate_block()) Frame();
  frame->page_number = page_number;
  frame->birth_generation = birth_generation;
  frame->page_size = page_size_;
  return {frame, [pool = frame_pool_](Frame* released_frame) {
            std::destroy_at(released_frame);
            pool->free_block(released_frame);
          }};
}

bool PageCache::contains_frame(const Frame& frame) const {
  const auto iterator = frames_.find(frame.page_number);
  return iterator != frames_.end() && iterator->second.get() == &frame;
}

void PageCache::unlink_frame(Frame& frame) {
  if (!frame.is_linked()) return;
  if (frame.state == Frame::State::clean) return policy_.remove_frame(frame);
  frame.unlink();
  --dirty_count_;
}

void PageCache::mark_modified(Frame& frame) {
  unlink_frame(frame);
  frame.state = Frame::State::dirty;
  frame.dirty_sequence = next_dirty_sequence_++;
  dirty_frames_.push_back(frame);
  ++dirty_count_;
}

Task<Status> PageCache::read_frame(std::shared_ptr<Frame> frame) {
  const Semaphore::Permit permit = co_await read_slots_.acquire();
  ++read_count_;
  const uint64_t offset = get_page_offset(frame->page_number);
  const auto is_intact = std::make_shared<bool>();
  const auto consume_page = [=](std::span<char> bytes) {
    std::ranges::copy(bytes, frame->get_bytes());
    *is_intact = bytes.size() == frame->page_size &&
                 frame->get_page().is_intact(frame->page_number, frame->birth_generation);
  };
  Status status = ErrorCode::io_error;
  for (int attempt = 0; attempt < kReadAttemptCount && !status; ++attempt) {
    status = co_await file_->read_block(offset, page_size_, consume_page);
  }
  if (!status) {
    co_return make_error(ErrorCode::io_error,
                         "tree page is unreadable: page_number={} offset={}: {}",
                         frame->page_number, offset, status.error());
  }
  if (*is_intact) co_return {};
  co_return make_error(ErrorCode::corruption,
                       "tree page checksum mismatch: page_number={} offset={} generation={}",
                       frame->page_number, offset, frame->birth_generation);
}

Task<> PageCache::load_frame(std::shared_ptr<Frame> frame) {
  const Status status = co_await read_frame(frame);
  frame->state = Frame::State::failed;
  frame->load_finished.notify_all();
  // A page that was freed during the read is no error: its readers retry from a newer root.
  if (!contains_frame(*frame)) co_return;
  if (!status) {
    // An unreadable page is repaired like one with a wrong checksum: its next write heals it.
    frame->load_status = Error{ErrorCode::corruption, status.error().message};
    record_failure({frame->page_number, frame->birth_generation});
    discard_frame(frame->page_number);
    co_return;
  }
  const std::lock_guard lock(structure_latch_);
  failed_pages_.erase(frame->page_number);
  frame->is_loaded = true;
  frame->state = Frame::State::clean;
  policy_.insert_frame(*frame);
  evict_frames();
}

}  // namespace quorumfs::btree
