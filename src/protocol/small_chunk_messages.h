#pragma once

#include "protocol/client_messages.h"

namespace quorumfs {

constexpr uint32_t kSmallChunksWireVersion = 4;

// Reads many whole chunks of one block each, such as those of a file that was written in small
// pieces. Any node answers. The response has the encoded chunks in the same order, with an empty
// Buffer for each that the node could not get quickly. A ReadChunkRequest then tells why.
struct ReadSmallChunksRequest {
  static constexpr MessageType kType{9};
  using Response = std::vector<Buffer>;
  static constexpr size_t kMaxChunkCount = 128;
  static constexpr uint64_t kMaxTotalSize = 512 * kKiB;  // The sum of the stored sizes.

  std::vector<ChunkReference> chunks;
  bool is_offline = false;  // See QueryRequest.
};

}  // namespace quorumfs
