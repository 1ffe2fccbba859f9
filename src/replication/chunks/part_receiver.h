#pragma once

#include "chunk/arriving_chunk.h"
#include "protocol/rpc_server.h"

namespace quorumfs::replication {

// Serves ChunkPartMessage: adds each part to the chunk whose request came before it.
class PartReceiver {
 public:
  PartReceiver(Runtime& runtime, RpcServer& server);

  // `prefix` is the chunk of a request from `peer`, whose handler must not have suspended yet.
  std::shared_ptr<chunk::ArrivingChunk> receive_chunk(const PeerIdentity& peer, ChunkId id,
                                                      Buffer prefix);

 private:
  struct Entry : AutoUnlinkHook {
    Entry(Runtime& runtime, Buffer prefix) : data(runtime, std::move(prefix)) {}

    chunk::ArrivingChunk data;
    const PeerIdentity* connection = nullptr;
    ChunkReference chunk;
  };

  Task<Result<EmptyResponse>> append_part(const PeerIdentity& peer, chunk::ChunkPartMessage part);

  Runtime& runtime_;
  AutoUnlinkList<Entry> incomplete_chunks_;
};

}  // namespace quorumfs::replication
