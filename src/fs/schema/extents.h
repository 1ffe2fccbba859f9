// The visible extents of a file never overlap. Extent records are keyed by end offset, so one
// forward scan finds all that overlap a range.
//
// Removing a range with many extents only records a PendingPunch, which hides them at once, and
// leaves their removal to follow-up work. If a write removed them, its extent overlaps the hidden
// records until then. That extent is found through its PendingPunch, and must not change.
#pragma once

#include <variant>

#include "fs/schema/reader.h"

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
  uint64_t overwrite_size = 0;  // Of the visible extent that ends at `end` and covers the range.

  bool has_overwrite_in(uint64_t range_begin, uint64_t range_end) const {
    return std::max(range_begin, end - overwrite_size) < std::min(range_end, end);
  }
};

using PunchList = std::vector<PendingPunch>;
using ExtentList = absl::InlinedVector<Extent, 2>;

PunchList read_pending_punches(Reader& reader, const Inode& file);
bool is_extent_hidden(const Extent& extent, const PunchList& punches);

// Returns the first `max_count` records that overlap [begin, end), whole, hidden or not. It may
// miss an extent that overlaps hidden records.
ExtentList list_extent_records(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                               size_t max_count);

struct ExtentMap {
  ExtentList extents;  // Visible, and clipped to the requested range.
  uint64_t end = 0;    // May be below the requested end, as after `max_count` records.
};

// With `bounds_seals`, each extent that covers a part of its chunk gets a seal without a token,
// whose bounds are those of the extent before it is clipped.
ExtentMap read_extent_map(Reader& reader, const Inode& file, uint64_t begin, uint64_t end,
                          size_t max_count, bool bounds_seals = false);

// SEEK_HOLE or SEEK_DATA. After a bounded number of records it answers with kPartialSeekFlag.
Result<uint64_t> seek_extent(Reader& reader, const Inode& file, uint64_t offset, bool seeks_hole);

}  // namespace quorumfs::fs
