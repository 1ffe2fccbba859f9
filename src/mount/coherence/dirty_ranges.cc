#include "mount/coherence/dirty_ranges.h"

#include <algorithm>

namespace quorumfs::mount {
namespace {

uint64_t get_range_end(const std::pair<const uint64_t, std::string>& range) {
  return range.first + range.second.size();
}

// Returns the first of `ranges` that ends after `offset`.
auto find_first_range(auto& ranges, uint64_t offset) {
  auto range = ranges.upper_bound(offset);
  if (range != ranges.begin() && get_range_end(*std::prev(range)) > offset) --range;
  return range;
}

}  // namespace

void DirtyRanges::add_write(uint64_t offset, std::string_view data) {
  auto range = find_first_range(ranges_, offset);
  while (!data.empty()) {
    size_t size = data.size();
    if (range != ranges_.end() && range->first <= offset) {
      size = data.copy(&range->second[offset - range->first], get_range_end(*range) - offset);
      ++range;
    } else {
      if (range != ranges_.end()) size = std::min(size, range->first - offset);
      const bool extends = range != ranges_.begin() && get_range_end(*std::prev(range)) == offset;
      (extends ? std::prev(range)->second : ranges_[offset]).append(data.substr(0, size));
      byte_count_ += size;
    }
    offset += size;
    data.remove_prefix(size);
  }
}

uint64_t DirtyRanges::get_end_offset() const {
  return ranges_.empty() ? 0 : get_range_end(*ranges_.rbegin());
}

bool DirtyRanges::has_gaps() const {
  return !ranges_.empty() && ranges_.begin()->first + byte_count_ < get_end_offset();
}

bool DirtyRanges::covers_range(uint64_t offset, uint64_t size) const {
  uint64_t covered_end = offset;
  for (auto range = find_first_range(ranges_, offset);
       covered_end < offset + size && range != ranges_.end() && range->first <= covered_end;
       ++range) {
    covered_end = get_range_end(*range);
  }
  return covered_end >= offset + size;
}

Buffer DirtyRanges::overlay_bytes(const BufferChain& stored_bytes, uint64_t offset,
                                  uint64_t size) const {
  const uint64_t end_offset =
      std::clamp(get_end_offset(), offset + get_total_size(stored_bytes), offset + size);
  Buffer bytes = Buffer::allocate(end_offset - offset);
  char* const output = bytes.mutable_data();
  char* stored_end = output;
  for (const Buffer& piece : stored_bytes) {
    stored_end = std::ranges::copy(piece.view(), stored_end).out;
  }
  std::fill(stored_end, output + bytes.size(), 0);
  for (auto range = find_first_range(ranges_, offset);
       range != ranges_.end() && range->first < end_offset; ++range) {
    const uint64_t begin = std::max(offset, range->first);
    range->second.copy(output + (begin - offset), end_offset - begin, begin - range->first);
  }
  return bytes;
}

std::vector<DirtyRanges::Range> DirtyRanges::take_ranges(size_t max_size) {
  std::vector<Range> joined;
  for (; !ranges_.empty(); ranges_.erase(ranges_.begin())) {
    uint64_t offset = ranges_.begin()->first;
    for (std::string_view data = ranges_.begin()->second; !data.empty();) {
      if (joined.empty() || joined.back().data.size() == max_size ||
          joined.back().offset + joined.back().data.size() != offset) {
        joined.push_back({offset});
      }
      const std::string_view piece = data.substr(0, max_size - joined.back().data.size());
      joined.back().data += piece;
      offset += piece.size();
      data.remove_prefix(piece.size());
    }
  }
  byte_count_ = 0;
  return joined;
}

}  // namespace quorumfs::mount
