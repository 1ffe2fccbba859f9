#pragma once

#include <absl/functional/function_ref.h>

#include "base/semaphore.h"
#include "chunk/segment.h"
#include "io/runtime.h"

namespace quorumfs::chunk {

// Keeps the device's queue short while small writes are arriving: each of their writes and flushes
// waits for all bytes that are ahead of it. Large direct writes then go one piece at a time, unless
// their backlog shows that they need the whole bandwidth. See journal/streaming-writes.md.
class WritePacer {
 public:
  using WritePiece = absl::FunctionRef<Task<>(ChunkId begin, BufferChain piece)>;

  explicit WritePacer(Runtime& runtime) : runtime_(runtime) {}

  Task<> write_range(ChunkId begin, BufferChain data, WritePiece write_piece);

 private:
  bool should_pace() const;

  Runtime& runtime_;
  MonotonicTime pacing_end_time_;
  uint64_t backlog_size_ = 0;
  Semaphore mutex_{1};
};

}  // namespace quorumfs::chunk
