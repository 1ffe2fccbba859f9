#include "chunk/chunk_codec.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "base/codec.h"

namespace quorumfs::chunk {
namespace {

// The high four bits are the magic number and the low four the version.
constexpr std::string_view kFormatTag = "\xc1";
constexpr size_t kMaxBlockCount = kMaxChunkSize / kBlockSize;
static_assert(kMaxHeaderSize == kFormatTag.size() + 3 + kMaxBlockCount * (3 + sizeof(Checksum)));

// A block is compressed only if it has this size and shrinks by 1 / kMinSavingDivisor, because
// compression costs every reader a copy.
constexpr size_t kMinCompressibleSize = 256;
constexpr size_t kMinSavingDivisor = 8;

struct Block {
  uint32_t logical_size = 0;
  uint32_t stored_size = 0;
  Checksum checksum = 0;  // Of the stored bytes.

  bool is_compressed() const { return stored_size < logical_size; }
};

using BlockSpan = std::span<const Block>;

struct Header {
  ChunkReference chunk;
  uint32_t size = 0;
  absl::InlinedVector<Block, kMaxBlockCount> blocks;

  BlockSpan get_blocks(const ChunkRange& range) const {
    const size_t first_index = range.offset / kBlockSize;
    const size_t last_index = (range.offset + range.size - 1) / kBlockSize;
    return BlockSpan(blocks).subspan(first_index, last_index - first_index + 1);
  }
};

uint32_t sum_sizes(BlockSpan blocks, uint32_t Block::* size) {
  uint32_t total_size = 0;
  for (const Block& block : blocks) total_size += block.*size;
  return total_size;
}

Result<Header> parse_header(std::string_view prefix) {
  Decoder decoder(prefix.substr(0, kMaxHeaderSize));
  const bool has_tag = decoder.read_bytes(kFormatTag.size()) == kFormatTag;
  const uint64_t logical_size = decoder.read_varint();
  if (!has_tag || logical_size == 0 || logical_size > kMaxChunkSize) {
    return make_error(ErrorCode::corruption, "invalid chunk header: has_tag={} logical_size={}",
                      has_tag, logical_size);
  }
  Header header;
  for (uint64_t offset = 0; offset < logical_size; offset += kBlockSize) {
    Block& block = header.blocks.emplace_back();
    block.logical_size = std::min(kBlockSize, logical_size - offset);
    const uint64_t saved_size = decoder.read_varint();
    decoder.read_bytes(sizeof(Checksum))
        .copy(reinterpret_cast<char*>(&block.checksum), sizeof(Checksum));
    if (decoder.has_failed() || saved_size >= block.logical_size) {
      return make_error(ErrorCode::corruption, "invalid chunk header: block_offset={}", offset);
    }
    block.stored_size = block.logical_size - saved_size;
  }
  header.size = std::min(prefix.size(), kMaxHeaderSize) - decoder.get_remaining_size();
  header.chunk = {.stored_size = header.size + sum_sizes(header.blocks, &Block::stored_size),
                  .logical_size = static_cast<uint32_t>(logical_size),
                  .checksum = compute_checksum(prefix.substr(0, header.size))};
  return header;
}

Result<Header> parse_expected_header(std::string_view prefix, const ChunkRange& range) {
  QFS_TRY(check_range(range));
  Header header = QFS_TRY(parse_header(prefix));
  header.chunk.id = range.chunk.id;
  if (header.chunk == range.chunk) return header;
  return make_error(ErrorCode::corruption,
                    "chunk header mismatch: {} expected_checksum={:#x} actual_checksum={:#x}",
                    format_chunk_id(range.chunk.id), range.chunk.checksum, header.chunk.checksum);
}

Result<Header> parse_whole_chunk(std::string_view encoded) {
  if (encoded.empty()) return Header{};
  Header header = QFS_TRY(parse_header(encoded));
  QFS_TRY(check_size(header.chunk.stored_size, encoded.size()));
  return header;
}

Status verify_blocks(BlockSpan blocks, std::string_view stored) {
  QFS_TRY(check_size(sum_sizes(blocks, &Block::stored_size), stored.size()));
  for (const Block& block : blocks) {
    const Checksum checksum = compute_checksum(stored.substr(0, block.stored_size));
    if (checksum != block.checksum) {
      return make_error(ErrorCode::corruption,
                        "chunk block mismatch: expected_checksum={:#x} actual_checksum={:#x}",
                        block.checksum, checksum);
    }
    stored.remove_prefix(block.stored_size);
  }
  return {};
}

Result<Buffer> decompress_blocks(BlockSpan blocks, const char* input) {
  Buffer decoded = Buffer::allocate(sum_sizes(blocks, &Block::logical_size));
  char* output = decoded.mutable_data();
  for (const Block& block : blocks) {
    if (block.is_compressed()) {
      const int size = LZ4_decompress_safe(input, output, block.stored_size, block.logical_size);
      QFS_TRY(check_size(block.logical_size, std::max(size, 0)));
    } else {
      std::copy_n(input, block.stored_size, output);
    }
    input += block.stored_size;
    output += block.logical_size;
  }
  return decoded;
}

Result<Buffer> decode_blocks(BlockSpan blocks, const Buffer& stored) {
  QFS_TRY(verify_blocks(blocks, stored.view()));
  if (std::ranges::none_of(blocks, &Block::is_compressed)) return stored;
  return decompress_blocks(blocks, stored.data());
}

// Stores `block` at `output`, which has room for all of it, and returns the stored size. LZ4 takes
// ever larger steps while it finds no match, so an attempt on incompressible data is cheap.
size_t store_block(std::string_view block, bool may_compress, char* output) {
  if (may_compress && block.size() >= kMinCompressibleSize) {
    const size_t size_limit = block.size() - block.size() / kMinSavingDivisor;
    const int size = LZ4_compress_default(block.data(), output, block.size(), size_limit);
    if (size > 0) return size;
  }
  return block.copy(output, block.size());
}

}  // namespace

ChunkEncoder::ChunkEncoder(std::string_view bytes, bool may_compress)
    : bytes_(bytes),
      may_compress_(may_compress),
      block_count_(align_up(bytes.size(), kBlockSize) / kBlockSize),
      output_(Buffer::allocate(kMaxHeaderSize + bytes.size())) {
  QFS_ASSERT(!bytes.empty() && bytes.size() <= kMaxChunkSize, "size={}", bytes.size());
}

Buffer ChunkEncoder::encode_blocks() {
  for (size_t index = started_count_++; index < block_count_; index = started_count_++) {
    char* const output = output_.mutable_data() + kMaxHeaderSize + index * kBlockSize;
    const size_t size =
        store_block(bytes_.substr(index * kBlockSize, kBlockSize), may_compress_, output);
    blocks_[index] = {size, compute_checksum({output, size})};
    if (++finished_count_ == block_count_) return join_blocks();
  }
  return {};
}

// Closes the gaps that compression has left, and prepends the header.
Buffer ChunkEncoder::join_blocks() {
  Encoder encoder;
  encoder.write_bytes(kFormatTag);
  encoder.write_varint(bytes_.size());
  char* const blocks = output_.mutable_data() + kMaxHeaderSize;
  size_t stored_size = 0;
  for (size_t index = 0; index < block_count_; ++index) {
    const auto& [size, checksum] = blocks_[index];
    const size_t offset = index * kBlockSize;
    if (stored_size != offset) std::memmove(blocks + stored_size, blocks + offset, size);
    encoder.write_varint(std::min(kBlockSize, bytes_.size() - offset) - size);
    encoder.write_bytes({reinterpret_cast<const char*>(&checksum), sizeof checksum});
    stored_size += size;
  }
  const std::string header = encoder.take_string();
  header.copy(blocks - header.size(), header.size());
  return output_.slice(kMaxHeaderSize - header.size(), header.size() + stored_size);
}

Buffer encode_chunk(std::string_view bytes) {
  return bytes.empty() ? Buffer() : ChunkEncoder(bytes).encode_blocks();
}

Buffer encode_uncompressed_chunk(std::string_view bytes) {
  return bytes.empty() ? Buffer() : ChunkEncoder(bytes, /*may_compress=*/false).encode_blocks();
}

Result<ChunkReference> describe_chunk(std::string_view encoded) {
  return QFS_TRY(parse_whole_chunk(encoded)).chunk;
}

Result<ChunkReference> describe_prefix(std::string_view prefix) {
  return QFS_TRY(parse_header(prefix)).chunk;
}

Result<ChunkReference> validate_chunk(std::string_view encoded) {
  const Header header = QFS_TRY(parse_whole_chunk(encoded));
  QFS_TRY(verify_blocks(header.blocks, encoded.substr(header.size)));
  if (std::ranges::any_of(header.blocks, &Block::is_compressed)) {
    QFS_TRY(decompress_blocks(header.blocks, encoded.data() + header.size));
  }
  return header.chunk;
}

Status verify_chunk(std::string_view encoded, const ChunkReference& chunk) {
  const Header header = QFS_TRY(parse_expected_header(encoded, {chunk, 0, chunk.logical_size}));
  return verify_blocks(header.blocks, encoded.substr(header.size));
}

Result<Buffer> merge_damaged_copies(std::span<const Buffer> copies, const ChunkReference& chunk) {
  BufferChain parts;
  Result<Header> header = ErrorCode::corruption;
  for (auto copy = copies.begin(); !header && copy != copies.end(); ++copy) {
    header = parse_expected_header(copy->view(), {chunk, 0, chunk.logical_size});
    if (header) parts.push_back(copy->slice(0, header->size));
  }
  QFS_TRY(header);
  size_t offset = header->size;
  for (const Block& block : header->blocks) {
    const auto source = std::ranges::find_if(copies, [&](const Buffer& copy) {
      return copy.size() == chunk.stored_size &&
             compute_checksum(copy.view().substr(offset, block.stored_size)) == block.checksum;
    });
    if (source == copies.end()) return ErrorCode::corruption;
    parts.push_back(source->slice(offset, block.stored_size));
    offset += block.stored_size;
  }
  return flatten_chain(parts);
}

Result<Buffer> decode_chunk(const Buffer& encoded) {
  const Header header = QFS_TRY(parse_whole_chunk(encoded.view()));
  return decode_blocks(header.blocks, encoded.slice(header.size, encoded.size() - header.size));
}

Status check_size(size_t expected_size, size_t actual_size) {
  if (expected_size == actual_size) return {};
  return make_error(ErrorCode::corruption, "chunk size mismatch: expected_size={} actual_size={}",
                    expected_size, actual_size);
}

Status check_range(const ChunkRange& range) {
  const ChunkReference& chunk = range.chunk;
  if (range.size > 0 && uint64_t{range.offset} + range.size <= chunk.logical_size &&
      chunk.logical_size <= kMaxChunkSize && chunk.stored_size > 0 &&
      chunk.stored_size <= kMaxEncodedSize && chunk.id.offset <= kMaxChunkOffset &&
      (!range.is_sealed() ||
       (range.seal.begin <= range.offset && range.offset + range.size <= range.seal.end &&
        range.seal.end <= chunk.logical_size))) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument,
      "invalid chunk range: {} stored_size={} logical_size={} range_offset={} range_size={}",
      format_chunk_id(chunk.id), chunk.stored_size, chunk.logical_size, range.offset, range.size);
}

Result<SliceBounds> locate_slice(std::string_view prefix, const ChunkRange& range) {
  const Header header = QFS_TRY(parse_expected_header(prefix, range));
  const BlockSpan skipped_blocks = BlockSpan(header.blocks).first(range.offset / kBlockSize);
  return SliceBounds{.header_size = header.size,
                     .blocks_offset = header.size + sum_sizes(skipped_blocks, &Block::stored_size),
                     .blocks_size = sum_sizes(header.get_blocks(range), &Block::stored_size)};
}

Result<ChunkSlice> slice_chunk(const Buffer& encoded, const ChunkRange& range) {
  const SliceBounds bounds = QFS_TRY(locate_slice(encoded.view(), range));
  QFS_TRY(check_size(range.chunk.stored_size, encoded.size()));
  return ChunkSlice{.header = encoded.slice(0, bounds.header_size),
                    .blocks = encoded.slice(bounds.blocks_offset, bounds.blocks_size)};
}

Status verify_slice(const ChunkSlice& slice, const ChunkRange& range) {
  const Header header = QFS_TRY(parse_expected_header(slice.header.view(), range));
  return verify_blocks(header.get_blocks(range), slice.blocks.view());
}

Result<Buffer> decode_slice(const ChunkSlice& slice, const ChunkRange& range) {
  const Header header = QFS_TRY(parse_expected_header(slice.header.view(), range));
  const Buffer decoded = QFS_TRY(decode_blocks(header.get_blocks(range), slice.blocks));
  return decoded.slice(range.offset % kBlockSize, range.size);
}

std::string format_chunk_id(ChunkId id) {
  return fmt::format("segment={:016x} offset={}", to_underlying(id.segment), id.offset);
}

}  // namespace quorumfs::chunk
