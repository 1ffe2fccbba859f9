#include "io/frame_codec.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr size_t kMinAlignedFrameSize = 64 * kKiB;

uint32_t get_header_size(size_t frame_size) {
  return sizeof(uint32_t) + (frame_size >= kMinAlignedFrameSize ? sizeof(uint16_t) : 0);
}

// Returns the offset from a block boundary at which `frame` has its largest piece block-aligned.
uint64_t compute_memory_offset(const BufferChain& frame) {
  size_t prefix_size = 0;
  std::for_each(frame.begin(), std::ranges::max_element(frame, {}, &Buffer::size),
                [&](const Buffer& piece) { prefix_size += piece.size(); });
  return align_up(prefix_size, kDiskBlockSize) - prefix_size;
}

Buffer allocate_frame(size_t size, size_t memory_offset) {
  if (size < kMinAlignedFrameSize) return Buffer::allocate(size);
  return Buffer::allocate_aligned(memory_offset + size).slice(memory_offset, size);
}

}  // namespace

void FrameWriter::push_frame(BufferChain frame) {
  const size_t size = get_total_size(frame);
  QFS_ASSERT(size <= kMaxFrameSize, "size={}", size);
  if (frame.empty()) frame.emplace_back();
  const uint64_t header = size | (compute_memory_offset(frame) << 32);
  pieces_.push_back({std::move(frame.front()), 0, header, get_header_size(size)});
  for (size_t index = 1; index < frame.size(); ++index) {
    if (!frame[index].empty()) pieces_.push_back({std::move(frame[index])});
  }
  queued_size_ += get_header_size(size) + size;
}

std::string_view FrameWriter::take_block(std::span<char> scratch) {
  const size_t block_size = std::min(scratch.size(), queued_size_);
  queued_size_ -= block_size;
  for (size_t size = 0; size < block_size;) {
    Piece& piece = pieces_.front();
    for (; piece.header_size > 0 && size < block_size; --piece.header_size, piece.header >>= 8) {
      scratch[size++] = static_cast<char>(piece.header);
    }
    const std::string_view data = piece.data.view().substr(piece.offset);
    if (size == 0 && data.size() > block_size) {
      piece.offset += block_size;
      return data.substr(0, block_size);
    }
    const size_t copied_size = data.copy(scratch.data() + size, block_size - size);
    size += copied_size;
    piece.offset += copied_size;
    if (piece.header_size == 0 && copied_size == data.size()) pieces_.pop_front();
  }
  return {scratch.data(), block_size};
}

Status FrameReader::consume_bytes(std::string_view bytes, FrameHandler on_frame) {
  while (!bytes.empty()) {
    if (header_size_ < get_header_size(static_cast<uint32_t>(header_))) {
      header_ |= uint64_t{static_cast<uint8_t>(bytes.front())} << (8 * header_size_);
      bytes.remove_prefix(1);
      const auto frame_size = static_cast<uint32_t>(header_);
      if (frame_size > kMaxFrameSize) {
        return make_error(ErrorCode::disconnected, "the frame is too large: size={} max_size={}",
                          frame_size, kMaxFrameSize);
      }
      if (++header_size_ < get_header_size(frame_size)) continue;
      frame_ = allocate_frame(frame_size, header_ >> 32);
    }
    const std::span<char> range = get_unfilled_range();
    const size_t size = bytes.copy(range.data(), range.size());
    bytes.remove_prefix(size);
    mark_filled(size, on_frame);
  }
  return {};
}

void FrameReader::mark_filled(size_t size, FrameHandler on_frame) {
  filled_size_ += size;
  if (filled_size_ == frame_.size()) on_frame(std::exchange(*this, {}).frame_);
}

}  // namespace quorumfs
