#include "btree/page_cache.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kMinFrameLimit = 8;
constexpr size_t kMaxConcurrentReadCount = 64;
// After this many frames in a row, eviction ignores reference bits, and after twice as many it
// stops. Without a limit one eviction could sweep the whole cache.
constexpr size_t kMaxSkippedFrameCount = 256;

}  // namespace

PageCache::PageCache(Runtime& runtime, std::shared_ptr<File> file, size_t page_size,
                     uint64_t cache_size)
    : file_(std::move(file)),
      page_size_(page_size),
      frame_limit_(std::max(cache_size / page_size, kMinFrameLimit)),
      frame_pool_(runtime, sizeof(Frame) + page_size),
      lookaside_table_(std::bit_ceil(frame_limit_)),
      read_slots_(kMaxConcurrentReadCount) {
  frames_.reserve(frame_limit_);
}

std::shared_ptr<Frame> PageCache::request_frame(const PagePointer& pointer) {
  std::shared_ptr<Frame>& frame = frames_[pointer.page_number];
  if (frame == nullptr) {
    frame = make_frame(pointer.page_number, pointer.birth_generation);
    tasks_.spawn(load_frame(frame));
  }
  return frame;
}

Task<Result<Buffer>> PageCache::read_page(PageNumber page_number, Generation birth_generation) {
  const Semaphore::Permit permit = co_await read_slots_.acquire();
  ++read_count_;
  const uint64_t offset = get_page_offset(page_number);
  Buffer bytes = QFS_CO_TRY(co_await file_->read(offset, page_size_));
  if (bytes.size() != page_size_ ||
      !Page(bytes.mutable_data(), page_size_).is_intact(page_number, birth_generation)) {
    co_return make_error(ErrorCode::corruption,
                         "tree page checksum mismatch: page_number={} offset={} generation={}",
                         page_number, offset, birth_generation);
  }
  co_return bytes;
}

Frame& PageCache::create_frame(PageNumber page_number, Generation birth_generation) {
  discard_frame(page_number);
  Frame& frame = *(frames_[page_number] = make_frame(page_number, birth_generation));
  mark_dirty(frame);
  return frame;
}

void PageCache::mark_dirty(Frame& frame) {
  if (frame.state != Frame::State::dirty) mark_modified(frame);
}

void PageCache::mark_modified(Frame& frame) {
  if (frame.state != Frame::State::dirty) ++dirty_count_;
  frame.state = Frame::State::dirty;
  frame.dirty_sequence = next_dirty_sequence_++;
  frame.unlink();
  dirty_frames_.push_back(frame);
}

void PageCache::discard_frame(PageNumber page_number) {
  const auto iterator = frames_.find(page_number);
  if (iterator == frames_.end()) return;
  if (iterator->second->state == Frame::State::dirty) --dirty_count_;
  iterator->second->unlink();
  frames_.erase(iterator);
  get_lookaside_entry(page_number) = {};
}

void PageCache::discard_all_frames() {
  clean_frames_.clear();
  dirty_frames_.clear();
  frames_.clear();
  std::ranges::fill(lookaside_table_, LookasideEntry());
  dirty_count_ = 0;
}

void PageCache::evict_frames() {
  size_t skipped_count = 0;
  while (frames_.size() > frame_limit_ && !clean_frames_.empty() &&
         skipped_count < 2 * kMaxSkippedFrameCount) {
    Frame& frame = clean_frames_.front();
    const bool has_second_chance =
        std::exchange(frame.is_referenced, false) && skipped_count < kMaxSkippedFrameCount;
    if (has_second_chance || frames_.at(frame.page_number).use_count() > 1) {
      frame.unlink();
      clean_frames_.push_back(frame);
      ++skipped_count;
    } else {
      discard_frame(frame.page_number);
      skipped_count = 0;
    }
  }
}

uint64_t PageCache::get_dirty_sequence_begin() const {
  return dirty_frames_.empty() ? next_dirty_sequence_ : dirty_frames_.front().dirty_sequence;
}

std::shared_ptr<Frame> PageCache::begin_write() {
  Frame& frame = dirty_frames_.front();
  frame.unlink();
  frame.state = Frame::State::writing;
  ++write_count_;
  --dirty_count_;
  return frames_.at(frame.page_number);
}

void PageCache::finish_write(Frame& frame) {
  if (frame.state != Frame::State::writing || !contains_frame(frame)) return;
  frame.state = Frame::State::clean;
  clean_frames_.push_back(frame);
}

Frame* PageCache::fill_lookaside_entry(PageNumber page_number) {
  const auto iterator = frames_.find(page_number);
  if (iterator == frames_.end() || !iterator->second->is_loaded()) return nullptr;
  get_lookaside_entry(page_number) = {page_number, iterator->second.get()};
  return iterator->second.get();
}

std::shared_ptr<Frame> PageCache::make_frame(PageNumber page_number, Generation birth_generation) {
  auto* const frame = new (frame_pool_.allocate_block()) Frame();
  frame->page_number = page_number;
  frame->birth_generation = birth_generation;
  frame->page_size = page_size_;
  return {frame, [this](Frame* released_frame) {
            std::destroy_at(released_frame);
            frame_pool_.free_block(released_frame);
          }};
}

bool PageCache::contains_frame(const Frame& frame) const {
  const auto iterator = frames_.find(frame.page_number);
  return iterator != frames_.end() && iterator->second.get() == &frame;
}

Task<> PageCache::load_frame(std::shared_ptr<Frame> frame) {
  Result<Buffer> bytes = co_await read_page(frame->page_number, frame->birth_generation);
  frame->state = Frame::State::failed;
  frame->load_finished.notify_all();
  // A page that was freed during the read is no error: its readers retry from a newer root.
  if (!contains_frame(*frame)) co_return;
  if (!bytes) {
    frame->load_status = std::move(bytes.error());
    discard_frame(frame->page_number);
    co_return;
  }
  std::memcpy(frame->get_bytes(), bytes->data(), page_size_);
  frame->state = Frame::State::clean;
  clean_frames_.push_back(*frame);
  evict_frames();
}

}  // namespace quorumfs::btree
