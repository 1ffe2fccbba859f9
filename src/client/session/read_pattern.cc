#include "client/session/read_pattern.h"

#include <algorithm>

#include "protocol/file_types.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxStreamCount = 16;
constexpr uint64_t kMinWindowSize = 256 * kKiB;
constexpr uint64_t kMaxWindowSize = 32 * kMiB;
constexpr uint64_t kWindowGrowthFactor = 4;
// A stream that begins within the file may be one record or one member of an archive, and the
// kernel may split one read in two. So it gets read-ahead only after this many bytes and reads.
constexpr uint64_t kMinStreamSize = 256 * kKiB;
constexpr uint32_t kMinStreamReadCount = 2;
// The kernel may deliver the pieces of one large read out of order.
constexpr uint64_t kMaxReorderDistance = 4 * kMiB;
constexpr Duration kMaxIdleTime = 2s;

}  // namespace

// Only the latest stream may skip far ahead, or random reads would keep an old one moving.
bool ReadPattern::is_continued(const Stream& stream, uint64_t offset) const {
  if (offset == stream.next_offset) return true;
  return offset < stream.prefetch_end && offset + kMaxReorderDistance >= stream.next_offset &&
         (&stream == &streams_.front() || offset <= stream.next_offset + kMaxReorderDistance);
}

ReadPattern::Plan ReadPattern::record_read(uint64_t offset, uint64_t end,
                                           uint64_t max_window_size) {
  auto* position = std::ranges::find_if(
      streams_, [&](const Stream& stream) { return is_continued(stream, offset); });
  if (position == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.pop_back();
    position = &streams_.emplace_back(Stream{.is_from_start = offset == 0});
  }
  const auto interleaved_count =
      std::count_if(streams_.begin(), position, std::mem_fn(&Stream::is_sequential));
  std::rotate(streams_.begin(), position, position + 1);

  Stream& stream = streams_.front();
  const bool is_sequential = stream.is_from_start ? stream.size > 0
                                                  : stream.size >= kMinStreamSize &&
                                                        stream.read_count >= kMinStreamReadCount;
  stream.next_offset = std::max(stream.next_offset, end);
  stream.size += std::min(end - offset, kMaxWindowSize);
  stream.read_count = std::min(stream.read_count + 1, kMinStreamReadCount);
  if (!is_sequential) return {.query_end = end};

  const uint64_t proven_size = stream.size - (stream.is_from_start ? 0 : kMinStreamSize);
  const uint64_t window_size =
      std::min({std::max(kWindowGrowthFactor * proven_size, kMinWindowSize), kMaxWindowSize,
                align_down(max_window_size / (interleaved_count + 1), kMinWindowSize)});
  // The window moves in steps, so that most queries return only the extents that are read.
  if (stream.prefetch_end >= end + window_size * 3 / 4) return {true, end};
  stream.prefetch_end = std::min(end + window_size, kMaxFileSize);
  return {true, stream.prefetch_end};
}

bool ReadPattern::is_approaching(uint64_t offset, uint64_t max_distance) const {
  return std::ranges::any_of(streams_, [&](const Stream& stream) {
    return stream.is_sequential() && stream.next_offset < offset &&
           offset - stream.next_offset <= max_distance;
  });
}

void StreamTable::record_read(ReadPattern& pattern, InodeId file, MonotonicTime now) {
  pattern.file_ = file;
  pattern.read_time_ = now;
  pattern.unlink();
  patterns_.push_back(pattern);
  while (patterns_.front().read_time_ + kMaxIdleTime < now) patterns_.pop_front();
}

bool StreamTable::is_approaching(InodeId file, uint64_t offset, uint64_t max_distance) const {
  return std::ranges::any_of(patterns_, [&](const ReadPattern& pattern) {
    return pattern.file_ == file && pattern.is_approaching(offset, max_distance);
  });
}

}  // namespace quorumfs::client
