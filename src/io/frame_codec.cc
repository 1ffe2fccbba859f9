#include "io/frame_codec.h"

namespace quorumfs {
namespace {

constexpr uint32_t kHeaderSize = sizeof(uint32_t);

}  // namespace

void FrameWriter::push_frame(BufferChain frame) {
  const size_t size = get_total_size(frame);
  QFS_ASSERT(size <= kMaxFrameSize, "size={}", size);
  if (frame.empty()) frame.emplace_back();
  pieces_.push_back({std::move(frame.front()), 0, static_cast<uint32_t>(size), kHeaderSize});
  for (size_t index = 1; index < frame.size(); ++index) {
    if (!frame[index].empty()) pieces_.push_back({std::move(frame[index])});
  }
  queued_size_ += kHeaderSize + size;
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
    if (header_size_ < kHeaderSize) {
      header_ |= uint32_t{static_cast<uint8_t>(bytes.front())} << (8 * header_size_);
      bytes.remove_prefix(1);
      if (++header_size_ < kHeaderSize) continue;
      if (header_ > kMaxFrameSize) {
        return make_error(ErrorCode::disconnected, "the frame is too large: size={} max_size={}",
                          header_, kMaxFrameSize);
      }
      frame_ = Buffer::allocate(header_);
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
