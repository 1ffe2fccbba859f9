#include "chunk/write_pacer.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::chunk {
namespace {

constexpr size_t kPieceSize = 256 * kKiB;
constexpr uint64_t kMaxBacklogSize = 10 * kMiB;
constexpr Duration kPacingDuration = 50ms;  // After each small write.

}  // namespace

Task<> WritePacer::write_range(ChunkId begin, BufferChain data, WritePiece write_piece) {
  const size_t size = get_total_size(data);
  if (size < kMinStreamingSize || !is_aligned_segment(begin.segment)) {
    pacing_end_time_ = runtime_.get_time() + kPacingDuration;
    co_return co_await write_piece(begin, std::move(data));
  }
  backlog_size_ += size;
  const absl::Cleanup finish_write = [&] { backlog_size_ -= size; };
  if (should_pace()) {
    const auto lock = co_await mutex_.acquire();
    while (should_pace()) {
      Buffer& first = data.front();
      if (first.size() <= kPieceSize) co_return co_await write_piece(begin, std::move(data));
      co_await write_piece(begin, {first.slice(0, kPieceSize)});
      first = first.slice(kPieceSize, first.size() - kPieceSize);
      begin.offset += kPieceSize;
    }
  }
  co_await write_piece(begin, std::move(data));
}

bool WritePacer::should_pace() const {
  return backlog_size_ <= kMaxBacklogSize && runtime_.get_time() < pacing_end_time_;
}

}  // namespace quorumfs::chunk
