#pragma once

#include "base/task.h"
#include "io/disk.h"

namespace quorumfs {

// Like File::read, but a transient error does not pass for damage.
inline Task<Result<Buffer>> read_with_retries(File& file, uint64_t offset, size_t size) {
  constexpr int kAttemptCount = 4;
  Result<Buffer> bytes = ErrorCode::io_error;
  for (int attempt = 0; attempt < kAttemptCount && !bytes; ++attempt) {
    bytes = co_await file.read(offset, size);
  }
  co_return bytes;
}

}  // namespace quorumfs
