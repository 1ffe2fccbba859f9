#pragma once

#include "chunk/chunk_codec.h"
#include "chunk/segment.h"
#include "support/random_bytes.h"

namespace quorumfs::chunk {

inline EncodedChunk make_random_chunk(Random& random, ChunkId id, size_t size) {
  EncodedChunk result{.encoded = encode_chunk(make_random_bytes(random, size))};
  result.chunk = *describe_chunk(result.encoded.view());
  result.chunk.id = id;
  return result;
}

}  // namespace quorumfs::chunk
