// The encoding of file data, specified in docs/formats/chunk.md: a header with a checksum for each
// block, then the blocks, each compressed or not. Clients encode and decode, so the checksums hold
// end to end. Every function is thread-safe and fails with `corruption` on malformed input.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/result.h"
#include "protocol/file_types.h"

namespace quorumfs::chunk {

// The unit of compression and verification, in decoded bytes.
constexpr size_t kBlockSize = 64 * kKiB;
constexpr size_t kMaxHeaderSize = 180;
constexpr size_t kMaxEncodedSize = kMaxHeaderSize + kMaxChunkSize;
constexpr uint64_t kMaxChunkOffset = 1024 * kGiB;  // In a segment.

// Encodes at most kMaxChunkSize bytes. The encoding of no bytes is an empty Buffer.
Buffer encode_chunk(std::string_view bytes);

// Lets several threads share the work of encode_chunk.
class ChunkEncoder {
 public:
  // `bytes` is not empty, and outlives the calls of encode_blocks.
  explicit ChunkEncoder(std::string_view bytes, bool may_compress = true);

  // Encodes blocks until each has been taken by this call or another. The call that completes the
  // last one returns the chunk, and the others an empty Buffer.
  Buffer encode_blocks();

 private:
  struct StoredBlock {
    size_t size = 0;
    Checksum checksum = 0;
  };

  Buffer join_blocks();

  const std::string_view bytes_;
  const bool may_compress_;
  const size_t block_count_;
  // The header's size is known only at the end, so the blocks start after the largest one.
  Buffer output_;
  std::array<StoredBlock, kMaxChunkSize / kBlockSize> blocks_;
  std::atomic<size_t> started_count_ = 0;
  std::atomic<size_t> finished_count_ = 0;
};

// Like encode_chunk, but the result does not depend on the version of the compression library.
Buffer encode_uncompressed_chunk(std::string_view bytes);

// Both return the sizes and the checksum of `encoded`, with a zero ID. describe_chunk reads only
// the header. validate_chunk also verifies and decompresses each block, so decoding cannot fail.
Result<ChunkReference> describe_chunk(std::string_view encoded);
Result<ChunkReference> validate_chunk(std::string_view encoded);

// Like describe_chunk, from a prefix that holds the header.
Result<ChunkReference> describe_prefix(std::string_view prefix);

// Checks that `encoded` is an intact copy of `chunk`.
Status verify_chunk(std::string_view encoded, const ChunkReference& chunk);

// Returns an intact copy of `chunk` if its header and each block is intact in one of `copies`.
Result<Buffer> merge_damaged_copies(std::span<const Buffer> copies, const ChunkReference& chunk);

// Verifies and decodes a whole chunk. Shares the memory of `encoded` if no block is compressed.
Result<Buffer> decode_chunk(const Buffer& encoded);

Status check_size(size_t expected_size, size_t actual_size);

// Fails with invalid_argument if `range` is empty, exceeds its chunk or its seal, or the chunk
// exceeds a limit.
Status check_range(const ChunkRange& range);

// The location of a ChunkSlice in an encoded chunk. The header starts at offset 0.
struct SliceBounds {
  uint32_t header_size = 0;
  uint32_t blocks_offset = 0;
  uint32_t blocks_size = 0;
};

// Verifies the header with which `prefix` starts against `range.chunk`, and locates `range`.
Result<SliceBounds> locate_slice(std::string_view prefix, const ChunkRange& range);

// Returns the slice for `range`, without a copy. Verifies the header, but not the blocks.
Result<ChunkSlice> slice_chunk(const Buffer& encoded, const ChunkRange& range);

// Checks that `slice` is the intact slice for `range`.
Status verify_slice(const ChunkSlice& slice, const ChunkRange& range);

// Verifies `slice` and returns the `range.size` bytes of `range`. Shares the memory of the slice if
// none of its blocks is compressed.
Result<Buffer> decode_slice(const ChunkSlice& slice, const ChunkRange& range);

// Returns "segment=... offset=...", for messages.
std::string format_chunk_id(ChunkId id);

}  // namespace quorumfs::chunk
