// Incompressible, reproducible test data.
#pragma once

#include <cstring>
#include <string>

#include "base/buffer.h"
#include "base/random.h"

namespace quorumfs {

inline std::string make_random_bytes(Random& random, size_t size) {
  std::string bytes(align_up(size, sizeof(uint64_t)), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t value = random();
    std::memcpy(bytes.data() + offset, &value, sizeof value);
  }
  bytes.resize(size);
  return bytes;
}

inline std::string make_random_bytes(size_t size, uint64_t seed = 1) {
  Random random(seed);
  return make_random_bytes(random, size);
}

// The result is aligned for direct I/O.
inline Buffer make_random_buffer(size_t size, uint64_t seed = 1) {
  Buffer buffer = Buffer::allocate_aligned(size);
  make_random_bytes(size, seed).copy(buffer.mutable_data(), size);
  return buffer;
}

}  // namespace quorumfs
