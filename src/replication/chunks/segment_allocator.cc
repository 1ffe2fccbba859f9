#include "replication/chunks/segment_allocator.h"

#include "chunk/segment.h"

namespace quorumfs::replication {
namespace {

// The delay after a segment's last store lets the reference to that chunk commit before the seal.
constexpr Duration kClosedSegmentSealDelay = 1s;
constexpr Duration kSegmentIdleTimeout = 10s;

constexpr uint64_t kMaxCandidateSize = chunk::kAlignedSegmentSize / 2;
// A new segment can be removed whole, and among few candidates the masters would pick the same.
constexpr size_t kMinCandidateCount = 16;
constexpr Duration kRequestTimeout = 5s;

}  // namespace

SegmentAllocator::SegmentAllocator(Runtime& runtime, ProposeCommand propose_command)
    : runtime_(runtime), propose_command_(std::move(propose_command)) {
  tasks_.spawn(seal_segments());
}

std::shared_ptr<SegmentAllocator::Segment> SegmentAllocator::assign_id(ChunkReference& chunk) {
  if (!open_segment_ ||
      open_segment_->end_offset + chunk.stored_size >
          chunk::get_generation_end(open_segment_->id, open_segment_->generation)) {
    open_segment();
  }
  chunk.id = {open_segment_->id, open_segment_->end_offset};
  open_segment_->end_offset = chunk::get_next_id(chunk).offset;
  return open_segment_;
}

void SegmentAllocator::record_segment_change(const fs::SegmentRecord& segment) {
  update_candidate(segment);
  for (std::shared_ptr<Segment>* own : {&open_segment_, &spare_segment_}) {
    if (*own && (*own)->id == segment.id &&
        (segment.is_sealed || segment.generation != (*own)->generation)) {
      own->reset();
    }
  }
  if (!request_ || request_->segment != segment.id) return;
  if (segment.token == request_->token) {
    spare_segment_ = std::make_shared<Segment>(segment.id, segment.generation,
                                               chunk::get_generation_begin(segment.generation));
    request_.reset();
  } else if (segment.generation >= request_->generation || !segment.can_reopen()) {
    request_.reset();
    request_spare_segment();
  }
}

void SegmentAllocator::update_candidate(const fs::SegmentRecord& segment) {
  if (segment.can_reopen() && segment.stored_bytes <= kMaxCandidateSize) {
    candidates_[segment.id] = segment.generation;
  } else {
    candidates_.erase(segment.id);
  }
}

void SegmentAllocator::close_segments() {
  open_segment_.reset();
  request_.reset();
  if (!spare_segment_) return;
  unsealed_segments_.push_back(std::exchange(spare_segment_, {}));
  segment_opened_.notify_all();
}

void SegmentAllocator::open_segment() {
  open_segment_ = std::exchange(spare_segment_, {});
  if (!open_segment_) {
    // A random ID depends on no counter that an old or empty disk could set back.
    open_segment_ =
        std::make_shared<Segment>(SegmentId{runtime_.get_random()() | chunk::kAlignedSegmentBit});
  }
  unsealed_segments_.push_back(open_segment_);
  segment_opened_.notify_all();
  if (!request_ || runtime_.get_time() >= request_time_ + kRequestTimeout) request_spare_segment();
}

void SegmentAllocator::request_spare_segment() {
  if (candidates_.size() < kMinCandidateCount) return;
  Random& random = runtime_.get_random();
  auto candidate = candidates_.lower_bound(SegmentId{random() | chunk::kAlignedSegmentBit});
  if (candidate == candidates_.end()) candidate = candidates_.begin();
  request_ = {candidate->first, candidate->second + 1, random() | 1};
  request_time_ = runtime_.get_time();
  candidates_.erase(candidate);
  propose_command_(*request_);
}

// Proposes each seal once. If it is lost, ChunkReclaimer finds the segment abandoned.
Task<> SegmentAllocator::seal_segments() {
  while (true) {
    while (unsealed_segments_.empty()) co_await segment_opened_.wait();
    co_await runtime_.sleep_for(kClosedSegmentSealDelay);
    for (auto& segment : std::exchange(unsealed_segments_, {})) {
      const bool is_open = segment == open_segment_;
      const Duration delay = is_open ? kSegmentIdleTimeout : kClosedSegmentSealDelay;
      if (segment->active_store_count > 0 || runtime_.get_time() < segment->last_use_time + delay) {
        unsealed_segments_.push_back(std::move(segment));
        continue;
      }
      if (is_open) open_segment_.reset();
      propose_command_(fs::SealSegment{segment->id});
    }
  }
}

}  // namespace quorumfs::replication
