#pragma once

#include <span>

#include "base/result.h"
#include "io/runtime.h"
#include "protocol/file_types.h"

namespace quorumfs::chunk {

// Chunks on the local disk. Reads verify what they return. They fail with not_found if the chunk is
// absent, and with `corruption` or io_error if it is damaged. Arguments have passed check_range.
class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  virtual Task<Result<Buffer>> read_chunk(ChunkReference chunk) = 0;
  virtual Task<Result<ChunkSlice>> read_slice(ChunkRange range) = 0;

  // Like read_chunk for each of `chunks`, whose IDs are adjacent, with one read of the disk. Fails
  // with not_supported unless the source stores chunks in the order of their IDs.
  virtual Task<Result<std::vector<Result<Buffer>>>> read_run(
      std::span<const ChunkReference> /*chunks*/) {
    co_return ErrorCode::not_supported;
  }
};

// Below this size, hashing or copying takes less time than a hand-off to another thread.
constexpr size_t kMinOffloadSize = 192 * kKiB;

// Runs `function`, which processes `size` bytes and owns them, on a worker thread if that pays.
template <typename Function>
Task<std::invoke_result_t<Function&>> process_bytes(Runtime& runtime, size_t size,
                                                    Function function) {
  if (size < kMinOffloadSize) co_return function();
  co_return co_await runtime.offload(std::move(function));
}

}  // namespace quorumfs::chunk
