#pragma once

#include "client/routing/router.h"
#include "protocol/small_chunk_messages.h"

namespace quorumfs::client {

// Joins the fetches of small chunks that start at the same time into one request.
class SmallChunkBatcher {
 public:
  explicit SmallChunkBatcher(Router& router) : router_(router) {}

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
  std::shared_ptr<Batch> open_batch_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
