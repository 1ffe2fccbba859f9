#pragma once

#include "chunk/arriving_chunk.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::chunk {

// Sends each part of `data` but the first as soon as it has arrived. Spawn it just before the call
// that holds the first part, on a connected channel. It abandons the transfer if a part is late, so
// that a slow client does not make the receiver seem slow.
Task<> send_remaining_parts(RpcChannel& channel, ChunkReference chunk, ArrivingChunk& data);

}  // namespace quorumfs::chunk
