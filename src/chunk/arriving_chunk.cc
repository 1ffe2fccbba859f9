#include "chunk/arriving_chunk.h"

#include "chunk/chunk_codec.h"

namespace quorumfs::chunk {

ArrivingChunk::ArrivingChunk(Runtime& runtime, Buffer prefix)
    : runtime_(runtime),
      bytes_(std::move(prefix)),
      arrived_size_(bytes_.size()),
      last_part_time_(runtime.get_time()) {
  if (arrived_size_ != kPartSize) return;
  const Result<ChunkReference> chunk = describe_prefix(bytes_.view());
  is_split_ = chunk && chunk->stored_size > get_part_size(chunk->stored_size, 0);
  if (!is_split_) return;
  const Buffer first_part = std::exchange(bytes_, Buffer::allocate_aligned(chunk->stored_size));
  first_part.view().copy(bytes_.mutable_data(), first_part.size());
}

void ArrivingChunk::append_part(size_t offset, const Buffer& part) {
  QFS_ASSERT(is_awaiting_parts());
  is_abandoned_ = offset != arrived_size_ || part.size() != get_part_size(get_size(), offset);
  if (!is_abandoned_) {
    arrived_size_ += part.view().copy(bytes_.mutable_data() + offset, part.size());
    last_part_time_ = runtime_.get_time();
  }
  part_arrived_.notify_all();
}

Task<Result<Buffer>> ArrivingChunk::wait_for_part(size_t offset, Duration timeout) {
  const size_t size = get_part_size(get_size(), offset);
  while (arrived_size_ < offset + size) {
    if (is_abandoned_ || runtime_.get_time() >= last_part_time_ + timeout) {
      co_return make_error(ErrorCode::unavailable,
                           "the chunk did not arrive completely: arrived_size={} stored_size={}",
                           arrived_size_, get_size());
    }
    co_await runtime_.wait_until(part_arrived_, last_part_time_ + timeout);
  }
  co_return bytes_.slice(offset, size);
}

Task<Result<Buffer>> ArrivingChunk::wait_for_all_parts() {
  while (arrived_size_ < get_size()) QFS_CO_TRY(co_await wait_for_part(arrived_size_));
  co_return bytes_;
}

}  // namespace quorumfs::chunk
