// Incompressible file contents that can be computed again to verify a read.
#pragma once

#include "base/buffer.h"
#include "base/result.h"

namespace quorumfs::cli::bench {

struct FileContent {
  uint64_t seed = 0;
  uint64_t size = 0;
};

// Returns a well-mixed value that depends on both arguments.
uint64_t derive_seed(uint64_t seed, uint64_t index);

// Returns up to `size` bytes of `content` from `offset`.
Buffer generate_bytes(FileContent content, uint64_t offset, uint64_t size);

// Checks that `actual` equals generate_bytes(content, offset, size).
Status verify_bytes(const BufferChain& actual, FileContent content, uint64_t offset, uint64_t size);

}  // namespace quorumfs::cli::bench
