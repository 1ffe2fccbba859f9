#pragma once

#include "base/buffer.h"
#include "io/runtime.h"

namespace quorumfs::client {

// Runs chunk::encode_chunk for a client's writes, on as many threads as pays.
class WriteEncoder {
 public:
  // Up to this size, encoding takes less time than the hand-off to another thread.
  static constexpr size_t kMaxInlineSize = 128 * kKiB;

  explicit WriteEncoder(Runtime& runtime) : runtime_(runtime) {}

  Task<Buffer> encode_data(Buffer data);

 private:
  Runtime& runtime_;
  size_t active_count_ = 0;
};

}  // namespace quorumfs::client
