#include "chunk/segment_map.h"

#include <algorithm>

#include "chunk/state_file.h"
#include "io/read_retry.h"

namespace quorumfs::chunk {
namespace {

// A shorter gap is moved with its neighbors. That keeps the map within kMaxEncodedSize.
constexpr uint64_t kMinGapSize = 256;

constexpr std::array kCopyOffsets{SegmentMap::kFirstCopyOffset,
                                  SegmentMap::kFirstCopyOffset + SegmentMap::kMaxEncodedSize};
constexpr std::array kReadSizes{64 * kKiB, SegmentMap::kMaxEncodedSize};  // Most maps are small.

struct EncodedRange {
  uint32_t gap_size = 0;  // From the end of the previous range.
  uint32_t size = 0;
};

Result<SegmentMap> decode_map(const Buffer& record) {
  const Buffer payload = QFS_TRY(decode_state_record(record));
  const auto ranges = QFS_TRY(decode<std::vector<EncodedRange>>(payload));
  SegmentMap map;
  uint64_t end = 0;
  for (const auto [gap_size, size] : ranges) {
    end += uint64_t{gap_size} + size;
    if (end > kPackedSegmentSize) return ErrorCode::corruption;
    map.add_range(end - size, end);
  }
  return map;
}

}  // namespace

Task<std::optional<SegmentMap>> SegmentMap::read_map(File& file) {
  for (const uint64_t offset : kCopyOffsets) {
    for (const uint64_t size : kReadSizes) {
      const Result<Buffer> record = co_await read_with_retries(file, offset, size);
      if (!record) break;
      if (Result<SegmentMap> map = decode_map(*record)) co_return map.take_value();
    }
  }
  co_return std::nullopt;
}

Task<Status> SegmentMap::write_map(File& file) const {
  std::vector<EncodedRange> ranges;
  ranges.reserve(ranges_.size());
  uint32_t end = 0;
  for (const MovedRange& range : ranges_) {
    ranges.push_back({range.begin - std::exchange(end, range.end), range.end - range.begin});
  }
  const Buffer record = encode_state_record(encode_to_buffer(ranges));
  QFS_ASSERT(record.size() <= kMaxEncodedSize, "size={}", record.size());
  for (const uint64_t offset : kCopyOffsets) QFS_CO_TRY(co_await file.write(offset, {record}));
  co_return {};
}

void SegmentMap::add_range(uint64_t begin, uint64_t end) {
  if (ranges_.empty() || begin >= ranges_.back().end + kMinGapSize) {
    ranges_.push_back({.begin = static_cast<uint32_t>(begin),
                       .file_offset = static_cast<uint32_t>(kMovedDataOffset + get_moved_size())});
  }
  ranges_.back().end = end;
}

uint64_t SegmentMap::get_moved_size() const {
  if (ranges_.empty()) return 0;
  const MovedRange& last = ranges_.back();
  return last.file_offset + (last.end - last.begin) - kMovedDataOffset;
}

FileRanges SegmentMap::locate_range(uint64_t offset, uint64_t size) const {
  FileRanges parts;
  for (const uint64_t end = offset + size; offset < end; offset += parts.back().size) {
    const auto next = std::ranges::upper_bound(ranges_, offset, {}, &MovedRange::end);
    const uint64_t next_begin = next == ranges_.end() ? end : next->begin;
    if (offset < next_begin) {
      parts.push_back({kUnmovedDataOffset + offset, std::min(end, next_begin) - offset});
    } else {
      parts.push_back(
          {locate_next_moved_byte(offset), std::min<uint64_t>(end, next->end) - offset});
    }
  }
  return parts;
}

FileRange SegmentMap::locate_moved_bytes(uint64_t offset, uint64_t size) const {
  const uint64_t begin = locate_next_moved_byte(offset);
  return {begin, locate_next_moved_byte(offset + size) - begin};
}

uint64_t SegmentMap::locate_next_moved_byte(uint64_t offset) const {
  const auto next = std::ranges::upper_bound(ranges_, offset, {}, &MovedRange::end);
  if (next == ranges_.end()) return kMovedDataOffset + get_moved_size();
  return next->file_offset + (std::max<uint64_t>(offset, next->begin) - next->begin);
}

}  // namespace quorumfs::chunk
