#include "replication/chunks/part_receiver.h"

#include <algorithm>

#include "chunk/chunk_codec.h"

namespace quorumfs::replication {

PartReceiver::PartReceiver(Runtime& runtime, RpcServer& server) : runtime_(runtime) {
  // Unlike a message handler, it starts after the handlers of the earlier requests.
  server.add_request_handler<chunk::ChunkPartMessage>(
      kAllCredentials, std::bind_front(&PartReceiver::append_part, this));
}

std::shared_ptr<chunk::ArrivingChunk> PartReceiver::receive_chunk(const PeerIdentity& peer,
                                                                  ChunkId id, Buffer prefix) {
  const auto entry = std::make_shared<Entry>(runtime_, std::move(prefix));
  if (entry->data.is_split()) {
    entry->connection = &peer;
    entry->chunk = chunk::describe_prefix(entry->data.get_prefix().view()).value();
    entry->chunk.id = id;
    // A sender starts a chunk again only after it has given up the earlier transfer.
    incomplete_chunks_.push_front(*entry);
  }
  return {entry, &entry->data};
}

Task<Result<EmptyResponse>> PartReceiver::append_part(const PeerIdentity& peer,
                                                      chunk::ChunkPartMessage part) {
  const auto entry = std::ranges::find_if(incomplete_chunks_, [&](const Entry& candidate) {
    return candidate.connection == &peer && candidate.chunk == part.chunk;
  });
  if (entry == incomplete_chunks_.end()) co_return ErrorCode::not_found;
  entry->data.append_part(part.offset, part.bytes);
  if (!entry->data.is_awaiting_parts()) entry->unlink();
  co_return EmptyResponse{};
}

}  // namespace quorumfs::replication
