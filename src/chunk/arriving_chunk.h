// A large chunk may travel in parts, so that its receiver can forward and write the first ones
// while the others are on their way. The request then holds only the first part, and the others
// follow on the same connection.
#pragma once

#include "base/result.h"
#include "io/runtime.h"
#include "protocol/file_types.h"
#include "protocol/message_type.h"

namespace quorumfs::chunk {

constexpr size_t kPartSize = 256 * kKiB;

// A one-way message. It is ignored unless it continues a chunk that a request is waiting for.
struct ChunkPartMessage {
  static constexpr MessageType kType{67};
  using Response = EmptyResponse;

  ChunkReference chunk;  // With a zero ID if a client sends it.
  uint32_t offset = 0;
  Buffer bytes;  // Empty if the sender has abandoned the transfer.
};

// Returns the size of the part at `offset`. A short remainder belongs to the last part.
constexpr size_t get_part_size(size_t stored_size, size_t offset) {
  return stored_size - offset < kPartSize * 3 / 2 ? stored_size - offset : kPartSize;
}

// An encoded chunk whose bytes may not all have arrived.
class ArrivingChunk {
 public:
  // The longest wait for one part.
  static constexpr Duration kPartTimeout = 5s;

  // `prefix` is a whole chunk or its first part. Anything else counts as a whole chunk, which then
  // fails its validation.
  ArrivingChunk(Runtime& runtime, Buffer prefix);

  size_t get_size() const { return bytes_.size(); }
  bool is_split() const { return is_split_; }
  bool is_awaiting_parts() const { return arrived_size_ < get_size() && !is_abandoned_; }
  Buffer get_prefix() const { return bytes_.slice(0, arrived_size_); }
  MonotonicTime get_last_part_time() const { return last_part_time_; }

  // Set if this process runs validate_chunk before it refers to the chunk, so its write need not
  // verify the checksums too.
  bool is_validated_separately() const { return is_validated_separately_; }
  void set_validated_separately() { is_validated_separately_ = true; }

  // Abandons the chunk unless `part` is its next one.
  void append_part(size_t offset, const Buffer& part);

  // Each fails with `unavailable` if the sender abandons the chunk, or sends no part for `timeout`.
  Task<Result<Buffer>> wait_for_part(size_t offset, Duration timeout = kPartTimeout);
  Task<Result<Buffer>> wait_for_all_parts();

 private:
  Runtime& runtime_;
  Buffer bytes_;  // Only the bytes below `arrived_size_` are shared.
  size_t arrived_size_;
  bool is_split_ = false;
  bool is_abandoned_ = false;
  bool is_validated_separately_ = false;
  MonotonicTime last_part_time_;
  Notifier part_arrived_;
};

}  // namespace quorumfs::chunk
