// Frames on a byte stream: a 32-bit little-endian size, then that many bytes. A large frame has a
// 16-bit memory offset after its size, which lets the receiver align its payload for direct I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>

#include "io/network.h"

namespace quorumfs {

// Turns queued frames into as few contiguous blocks as possible.
class FrameWriter {
 public:
  void push_frame(BufferChain frame);

  size_t get_queued_size() const { return queued_size_; }

  // Removes and returns the next `scratch.size()` bytes, or all if there are fewer. They are copied
  // to `scratch` unless they are contiguous already. The view is valid until the next call.
  std::string_view take_block(std::span<char> scratch);

 private:
  // Header bytes, if any are left, followed by `data` from `offset` on.
  struct Piece {
    Buffer data;
    size_t offset = 0;
    uint64_t header = 0;
    uint32_t header_size = 0;
  };

  std::deque<Piece> pieces_;
  size_t queued_size_ = 0;
};

// Reassembles frames, each in an allocation of its own size.
class FrameReader {
 public:
  using FrameHandler = absl::FunctionRef<void(Buffer)>;

  // Fails if a frame exceeds kMaxFrameSize.
  Status consume_bytes(std::string_view bytes, FrameHandler on_frame);

  // The unfilled part of the current frame. Filling it in place saves the copy of consume_bytes.
  std::span<char> get_unfilled_range() {
    return {frame_.mutable_data() + filled_size_, frame_.size() - filled_size_};
  }
  void mark_filled(size_t size, FrameHandler on_frame);

  bool has_partial_frame() const { return header_size_ > 0; }

 private:
  uint64_t header_ = 0;
  uint32_t header_size_ = 0;
  Buffer frame_;
  size_t filled_size_ = 0;
};

}  // namespace quorumfs
