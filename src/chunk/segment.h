// A segment is a sparse file in which each chunk lies at the offset of its ID. There are two kinds:
// - aligned: each chunk starts a disk block, and I/O is direct. For large chunks.
// - packed: chunks are contiguous, and I/O is buffered. For small chunks.
//
// An aligned segment that is mostly freed can be reopened. Each such generation takes the next
// kAlignedSegmentSize bytes of the file, so no chunk ID is reused. See journal/segment-reuse.md.
#pragma once

#include "protocol/file_types.h"

namespace quorumfs::chunk {

constexpr uint64_t kAlignedSegmentBit = uint64_t{1} << 63;
constexpr uint64_t kAlignedSegmentSize = 256 * kMiB;
constexpr uint64_t kPackedSegmentSize = 64 * kMiB;
constexpr uint64_t kMaxGenerationCount = 256;

constexpr bool is_aligned_segment(SegmentId id) {
  return (to_underlying(id) & kAlignedSegmentBit) != 0;
}

constexpr uint64_t get_segment_size(SegmentId id) {
  return is_aligned_segment(id) ? kAlignedSegmentSize : kPackedSegmentSize;
}

constexpr uint64_t get_generation(ChunkId id) {
  return is_aligned_segment(id.segment) ? id.offset / kAlignedSegmentSize : 0;
}

// The first block of a generation has the second stamp of the previous one.
constexpr uint64_t get_generation_begin(uint64_t generation) {
  return generation == 0 ? 0 : generation * kAlignedSegmentSize + kDiskBlockSize;
}

constexpr uint64_t get_generation_end(SegmentId id, uint64_t generation) {
  return (generation + 1) * get_segment_size(id);
}

constexpr uint64_t get_alignment(SegmentId id) {
  return is_aligned_segment(id) ? kDiskBlockSize : 1;
}

// Returns the lowest ID that the chunk after `chunk` can have.
constexpr ChunkId get_next_id(const ChunkReference& chunk) {
  return {chunk.id.segment,
          align_up(chunk.id.offset + chunk.stored_size, get_alignment(chunk.id.segment))};
}

struct EncodedChunk {
  ChunkReference chunk;
  Buffer encoded;
};

}  // namespace quorumfs::chunk
