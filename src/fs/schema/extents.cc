#include "fs/schema/extents.h"

#include "protocol/partial_seek.h"

namespace quorumfs::fs {

uint64_t Extent::get_size() const {
  const ChunkRange* range = get_chunk_range();
  return range != nullptr ? range->size : get_inline_data()->size();
}

Extent Extent::clip_to_range(uint64_t range_begin, uint64_t range_end) const {
  Extent clipped{std::min(end, range_end), value};
  const uint64_t clipped_begin = std::max(get_begin(), range_begin);
  const auto skipped_size = static_cast<uint32_t>(clipped_begin - get_begin());
  const auto size = static_cast<uint32_t>(clipped.end - clipped_begin);
  if (const ChunkRange* range = get_chunk_range()) {
    clipped.value.data = range->with_bounds(range->offset + skipped_size, size);
  } else {
    clipped.value.data = get_inline_data()->substr(skipped_size, size);
  }
  return clipped;
}

PunchList read_pending_punches(Reader& reader, const Inode& file) {
  if (!file.has_pending_punches) return {};
  return reader.find_value<PunchList>(make_key(file.id, InodePart::punches)).value_or(PunchList());
}

bool is_extent_hidden(const Extent& extent, const PunchList& punches) {
  return std::ranges::any_of(punches, [&](const PendingPunch& punch) {
    return extent.value.generation < punch.generation && extent.end > punch.begin &&
           extent.end <= punch.end;
  });
}

ExtentList list_extent_records(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                               size_t max_count) {
  ExtentList extents;
  if (!file.has_pending_punches) end = std::min(end, file.size);
  if (begin >= end || file.allocated_size == 0) return extents;
  const Key prefix = make_key(file.id, InodePart::extent);
  reader.scan_prefix(prefix, Key(prefix, begin + 1), [&](KeyParser key, std::string_view bytes) {
    const auto value = reader.decode_value<ExtentValue>(bytes);
    if (!value) return false;
    const Extent extent{key.read_integer(), *value};
    if (extent.get_begin() >= end) return false;
    extents.push_back(extent);
    return extent.end < end && extents.size() < max_count;
  });
  return extents;
}

ExtentMap read_extent_map(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                          size_t max_count, bool bounds_seals) {
  const PunchList punches = read_pending_punches(reader, file);
  // An extent that overlaps hidden records makes up a map of its own.
  const PendingPunch* overwrite = nullptr;
  for (const PendingPunch& punch : punches) {
    if (!punch.has_overwrite_in(begin, end)) continue;
    if (punch.has_overwrite_in(begin, begin + 1)) overwrite = &punch;
    end = std::min(end, overwrite == &punch ? punch.end : punch.end - punch.overwrite_size);
  }
  const ExtentList records =
      overwrite != nullptr
          ? list_extent_records(reader, file, overwrite->end - 1, overwrite->end, 1)
          : list_extent_records(reader, file, begin, end, max_count);
  ExtentMap map{.end = records.size() == max_count ? std::min(records.back().end, end) : end};
  for (const Extent& extent : records) {
    if (is_extent_hidden(extent, punches)) continue;
    Extent& clipped = map.extents.emplace_back(extent.clip_to_range(begin, end));
    const ChunkRange* range = extent.get_chunk_range();
    if (bounds_seals && range != nullptr && range->size < range->chunk.logical_size) {
      std::get<ChunkRange>(clipped.value.data).seal = {range->offset, range->offset + range->size};
    }
  }
  return map;
}

Result<uint64_t> seek_extent(Reader& reader, const Inode& file, uint64_t offset, bool seeks_hole) {
  constexpr size_t kMaxBatchSize = 4096;
  if (offset >= file.size) return ErrorCode::no_such_offset;
  for (size_t batch_size = 2; batch_size <= kMaxBatchSize && offset < file.size; batch_size *= 2) {
    const ExtentMap map = read_extent_map(reader, file, offset, file.size, batch_size);
    for (const Extent& extent : map.extents) {
      if (!seeks_hole) return extent.get_begin();
      if (extent.get_begin() > offset) return offset;
      offset = extent.end;
    }
    if (seeks_hole && offset < map.end) return offset;
    offset = map.end;
  }
  if (offset < file.size) return offset | kPartialSeekFlag;
  if (seeks_hole) return file.size;
  return ErrorCode::no_such_offset;
}

}  // namespace quorumfs::fs
