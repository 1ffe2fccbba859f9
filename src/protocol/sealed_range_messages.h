// The requests for a ChunkRange with a seal. See chunk/range_seal.h.
#pragma once

#include "protocol/client_messages.h"

namespace quorumfs {

constexpr uint32_t kSealWireVersion = 4;

// Like ReadChunkRequest. The response is an encoded chunk with exactly the bytes of `range`.
struct ReadSealedRangeRequest {
  static constexpr MessageType kType{130};
  using Response = Buffer;

  ChunkRange range;
  bool is_offline = false;  // See QueryRequest.
};

// Like WarmChunkRequest, for the chunk of `range`.
struct WarmSealedRangeRequest {
  static constexpr MessageType kType{131};
  using Response = CachePlacement;

  ChunkRange range;
};

}  // namespace quorumfs
