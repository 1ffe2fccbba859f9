#pragma once

#include "base/task.h"
#include "io/disk.h"

namespace quorumfs {

// A transient error must not pass for damage, so only a read that fails this often does.
constexpr int kReadAttemptCount = 4;

inline Task<Result<Buffer>> read_with_retries(File& file, uint64_t offset, size_t size) {
  Result<Buffer> bytes = ErrorCode::io_error;
  for (int attempt = 0; attempt < kReadAttemptCount && !bytes; ++attempt) {
    bytes = co_await file.read(offset, size);
  }
  co_return bytes;
}

}  // namespace quorumfs
