#pragma once

#include <cstring>

#include "base/random.h"
#include "chunk/chunk_codec.h"
#include "chunk/segment.h"

namespace quorumfs::chunk {

inline std::string make_random_bytes(Random& random, size_t size) {
  std::string bytes(align_up(size, sizeof(uint64_t)), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t value = random();
    std::memcpy(bytes.data() + offset, &value, sizeof value);
  }
  bytes.resize(size);
  return bytes;
}

inline EncodedChunk make_random_chunk(Random& random, ChunkId id, size_t size) {
  EncodedChunk result{.encoded = encode_chunk(make_random_bytes(random, size))};
  result.chunk = *describe_chunk(result.encoded.view());
  result.chunk.id = id;
  return result;
}

}  // namespace quorumfs::chunk
