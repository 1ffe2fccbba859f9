// The extent records of a file never overlap. They are keyed by end offset, so one forward scan
// finds all that overlap a range.
//
// Removing a range with many extents only records a PendingPunch, which hides them at once, and
// leaves their removal to follow-up work.
#pragma once

#include <variant>

#include "fs/reader.h"

namespace quorumfs::fs {

struct ExtentValue {
  uint64_t generation = 0;                          // The file's punch_generation at the write.
  std::variant<std::string_view, ChunkRange> data;  // Inline bytes, or a part of a chunk.
};

struct Extent {
  uint64_t end = 0;
  ExtentValue value;

  const std::string_view* get_inline_data() const { return std::get_if<0>(&value.data); }
  const ChunkRange* get_chunk_range() const { return std::get_if<1>(&value.data); }
  uint64_t get_size() const;
  uint64_t get_begin() const { return end - get_size(); }

  // Returns the part inside [range_begin, range_end), which must overlap this extent.
  Extent clip_to_range(uint64_t range_begin, uint64_t range_end) const;
};

// Hides the extents of earlier generations in [begin, end). None of them crosses these bounds.
struct PendingPunch {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t generation = 0;
};

using PunchList = std::vector<PendingPunch>;
using ExtentList = absl::InlinedVector<Extent, 2>;

PunchList read_pending_punches(Reader& reader, const Inode& file);
bool is_extent_hidden(const Extent& extent, const PunchList& punches);

// Returns the first `max_count` records that overlap [begin, end), whole, hidden or not.
ExtentList list_extent_records(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                               size_t max_count);

struct ExtentMap {
  ExtentList extents;  // Visible, and clipped to the requested range.
  uint64_t end = 0;    // Below the requested end if there were `max_count` records.
};

ExtentMap read_extent_map(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                          size_t max_count);

// SEEK_HOLE or SEEK_DATA. After a bounded number of records it treats the rest of the file as data,
// as POSIX allows.
Result<uint64_t> seek_extent(Reader& reader, const Inode& file, uint64_t offset, bool seeks_hole);

}  // namespace quorumfs::fs
