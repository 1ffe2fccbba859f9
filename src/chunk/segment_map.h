#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/task.h"
#include "chunk/segment.h"
#include "io/disk.h"

namespace quorumfs::chunk {

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

using FileRanges = absl::InlinedVector<FileRange, 1>;

// Lists the ranges of a packed segment that its compacted file stores one after another. Every
// other byte keeps the position that it has in a framed file, so any chunk can still be written.
// The format is in docs/formats/chunk.md.
class SegmentMap {
 public:
  static constexpr uint64_t kMaxEncodedSize = kMiB;
  static constexpr uint64_t kUnmovedDataOffset = kDiskBlockSize;
  static constexpr uint64_t kFirstCopyOffset = kUnmovedDataOffset + kPackedSegmentSize;
  static constexpr uint64_t kMovedDataOffset = kFirstCopyOffset + 2 * kMaxEncodedSize;
  static constexpr uint64_t kEndOffset = kMovedDataOffset + kPackedSegmentSize;

  struct MovedRange {
    uint32_t begin = 0;  // In the segment.
    uint32_t end = 0;
    uint32_t file_offset = 0;
  };

  // Returns nullopt if both copies are damaged or unreadable.
  static Task<std::optional<SegmentMap>> read_map(File& file);
  Task<Status> write_map(File& file) const;

  // Ranges must be added in order, and lie within the segment.
  void add_range(uint64_t begin, uint64_t end);

  const std::vector<MovedRange>& get_ranges() const { return ranges_; }
  uint64_t get_moved_size() const;

  // Returns the parts of the file that hold a range of the segment, in the segment's order.
  FileRanges locate_range(uint64_t offset, uint64_t size) const;

  // Returns the one part of the file that holds all moved bytes of a range of the segment.
  FileRange locate_moved_bytes(uint64_t offset, uint64_t size) const;

 private:
  uint64_t locate_next_moved_byte(uint64_t offset) const;

  std::vector<MovedRange> ranges_;
};

}  // namespace quorumfs::chunk
