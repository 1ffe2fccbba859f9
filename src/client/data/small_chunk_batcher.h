#pragma once

#include "client/routing/router.h"
#include "protocol/small_chunk_messages.h"

namespace quorumfs::client {

// Joins the fetches of small chunks that start at the same time into one request.
class SmallChunkBatcher {
 public:
  // `disk_cache` receives the fetched chunks, unless it is null.
  SmallChunkBatcher(Router& router, chunk::SliceCache* disk_cache)
      : router_(router), disk_cache_(disk_cache) {}

  // Returns the verified and decoded bytes of `chunk`, or an empty Buffer if the caller must fetch
  // it by itself: no other fetch has joined it, or the node has not supplied an intact copy.
  // Fails only with `timeout`.
  Task<Result<Buffer>> fetch_chunk(ChunkReference chunk);

 private:
  struct Batch {
    ReadSmallChunksRequest request;
    uint64_t total_size = 0;
    std::optional<Result<std::vector<Buffer>>> copies;
    Notifier finished;
  };

  Task<> send_batch(std::shared_ptr<Batch> batch);

  Router& router_;
  chunk::SliceCache* const disk_cache_;
  std::shared_ptr<Batch> open_batch_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
