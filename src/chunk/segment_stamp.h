// A stamp is a segment file's own statement of the chunks that it holds. It travels with the file,
// so an older, newer or missing file never inherits the statement of another.
//
// It is written after those chunks are durable, before the first chunk and after the last one, and
// the lower of the two counts. A copy of the file that was torn or cut short, in either direction,
// therefore claims no more than it holds. See journal/segment-stamps.md.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "base/task.h"
#include "chunk/segment.h"
#include "io/disk.h"

namespace quorumfs::chunk {

// The file holds each chunk of its segment that was born at or before `txid` and is not freed.
struct SegmentStamp {
  // The segment is sealed and whole, so no later transaction needs another stamp.
  static constexpr Txid kFinalTxid = std::numeric_limits<Txid>::max();

  Txid txid = 0;
  VolumeId volume{};  // Zero if the volume had no identity yet.
  // Chunks were added to this bare file, so a torn copy of it may have the stamp and lack them.
  // Only the process that wrote the stamp may rely on `txid`.
  bool is_provisional = false;
  uint8_t generation = 0;  // The second stamp follows it. It covers no chunk of a later one.
};

enum class SegmentLayout : uint8_t {
  bare,  // Chunks start at offset 0, so only the second stamp fits. Caches and directory version 2.
  framed,     // A stamp, the chunks, and a stamp.
  compacted,  // The same, with a SegmentMap and the chunks that it lists before the second stamp.
};

// Returns what to add to the offset of a chunk's ID, unless a SegmentMap lists the chunk.
constexpr uint64_t get_data_offset(SegmentLayout layout) {
  return layout == SegmentLayout::bare ? 0 : kDiskBlockSize;
}

std::vector<uint64_t> list_stamp_offsets(SegmentId id, SegmentLayout layout,
                                         uint64_t generation = 0);

// Returns nullopt if a copy is absent, damaged, unreadable or of another segment.
Task<std::optional<SegmentStamp>> read_segment_stamp(File& file, SegmentId id,
                                                     SegmentLayout layout);

// Does not sync the file.
Task<Status> write_segment_stamp(File& file, SegmentId id, SegmentLayout layout,
                                 SegmentStamp stamp);

}  // namespace quorumfs::chunk
