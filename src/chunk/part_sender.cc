#include "chunk/part_sender.h"

namespace quorumfs::chunk {
namespace {

constexpr Duration kMaxPartDelay = 100ms;

}  // namespace

Task<> send_remaining_parts(RpcChannel& channel, ChunkReference chunk, ArrivingChunk& data) {
  for (uint32_t offset = kPartSize; offset < data.get_size();) {
    const Result<Buffer> part = co_await data.wait_for_part(offset, kMaxPartDelay);
    if (!channel.send(ChunkPartMessage{chunk, offset, part ? *part : Buffer()}) || !part) break;
    offset += part->size();
  }
}

}  // namespace quorumfs::chunk
