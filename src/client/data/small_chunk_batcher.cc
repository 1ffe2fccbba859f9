#include "client/data/small_chunk_batcher.h"

#include "chunk/chunk_codec.h"
#include "chunk/slice_cache.h"
#include "client/routing/peer_version.h"

namespace quorumfs::client {
namespace {

// A node that cannot decode the request supplies no chunk.
Task<Result<std::vector<Buffer>>> request_chunks(RpcChannel& channel,
                                                 const ReadSmallChunksRequest& request) {
  const uint32_t version = QFS_CO_TRY(co_await fetch_peer_version(channel));
  if (version < kSmallChunksWireVersion) co_return std::vector<Buffer>();
  co_return co_await channel.call(request, RoutedCall::kCopyTimeout);
}

}  // namespace

Task<Result<Buffer>> SmallChunkBatcher::fetch_chunk(ChunkReference chunk) {
  if (!open_batch_ ||
      open_batch_->request.chunks.size() == ReadSmallChunksRequest::kMaxChunkCount ||
      open_batch_->total_size + chunk.stored_size > ReadSmallChunksRequest::kMaxTotalSize) {
    open_batch_ = std::make_shared<Batch>();
    tasks_.spawn(send_batch(open_batch_));  // It starts after the fetches that are already queued.
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  const size_t index = batch->request.chunks.size();
  batch->request.chunks.push_back(chunk);
  batch->total_size += chunk.stored_size;
  while (!batch->copies) co_await batch->finished.wait();

  const Result<std::vector<Buffer>>& copies = *batch->copies;
  if (copies.has_error(ErrorCode::timeout)) co_return copies.error();
  if (!copies || index >= copies->size()) co_return Buffer();
  const ChunkRange range{chunk, 0, chunk.logical_size};
  const Result<ChunkSlice> slice = chunk::slice_chunk((*copies)[index], range);
  if (!slice) co_return Buffer();
  const Result<Buffer> bytes = chunk::decode_slice(*slice, range);
  if (bytes && disk_cache_ != nullptr) disk_cache_->insert_slice(range, *slice);
  // A slice would keep the whole response alive.
  co_return bytes ? Buffer::copy_from(bytes->view()) : Buffer();
}

Task<> SmallChunkBatcher::send_batch(std::shared_ptr<Batch> batch) {
  if (open_batch_ == batch) open_batch_.reset();
  if (batch->request.chunks.size() == 1) {
    batch->copies = std::vector<Buffer>();
  } else {
    batch->request.is_offline = router_.is_offline();
    const Route route{Destination::chunk_holder, batch->total_size > chunk::kBlockSize
                                                     ? RequestClass::bulk_read
                                                     : RequestClass::query};
    batch->copies = co_await route_call<std::vector<Buffer>>(
        router_, route,
        [&batch](RpcChannel& channel) { return request_chunks(channel, batch->request); });
  }
  batch->finished.notify_all();
}

}  // namespace quorumfs::client
