// How a ChunkReader answers a ReadSmallChunksRequest.
#include "chunk/chunk_codec.h"
#include "replication/chunks/chunk_reader.h"

namespace quorumfs::replication {
namespace {

// One unavailable chunk, or a stalled disk, must not hold back the others for longer.
constexpr Duration kMaxBatchWait = 100ms;

Status check_request(const ReadSmallChunksRequest& request) {
  uint64_t total_size = 0;
  for (const ChunkReference& chunk : request.chunks) {
    QFS_TRY(chunk::check_range({chunk, 0, chunk.logical_size}));
    total_size += chunk.stored_size;
  }
  if (request.chunks.size() <= ReadSmallChunksRequest::kMaxChunkCount &&
      total_size <= ReadSmallChunksRequest::kMaxTotalSize) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "too many chunks in one request: chunk_count={} total_size={}",
                    request.chunks.size(), total_size);
}

// Only a packed segment is read through the page cache. The others need the memory cache.
bool continues_run(const ChunkReference& previous, const ChunkReference& chunk) {
  return !chunk::is_aligned_segment(chunk.id.segment) && chunk.id == chunk::get_next_id(previous);
}

}  // namespace

// Its reads outlast the request if they are slow.
struct ChunkReader::Batch {
  void finish_chunk(size_t index, Buffer encoded) {
    copies[index] = std::move(encoded);
    if (++finished_count == chunks.size()) finished.notify_all();
  }

  std::vector<ChunkReference> chunks;
  std::vector<Buffer> copies;
  size_t finished_count = 0;
  Notifier finished;
};

Task<Result<std::vector<Buffer>>> ChunkReader::read_small_chunks(ReadSmallChunksRequest request) {
  QFS_CO_TRY(check_request(request));
  const size_t count = request.chunks.size();
  const auto batch = std::make_shared<Batch>();
  batch->chunks = std::move(request.chunks);
  batch->copies.resize(count);
  for (size_t begin = 0, end = 1; end <= count; ++end) {
    if (end < count && continues_run(batch->chunks[end - 1], batch->chunks[end])) continue;
    tasks_.spawn(end - begin > 1 ? read_run(batch, begin, end) : read_batch_member(batch, begin));
    begin = end;
  }
  if (count > 0) co_await runtime_.wait_for(batch->finished, kMaxBatchWait);
  for (size_t index = 0; index < count; ++index) {
    if (!batch->copies[index].empty()) read_bytes_ += batch->chunks[index].logical_size;
  }
  co_return batch->copies;
}

// Reads the adjacent chunks in [begin, end) with one read of the disk.
Task<> ChunkReader::read_run(std::shared_ptr<Batch> batch, size_t begin, size_t end) {
  const auto chunks = std::span(batch->chunks).subspan(begin, end - begin);
  const uint64_t size = chunk::get_next_id(chunks.back()).offset - chunks.front().id.offset;
  auto copies = co_await disk_monitor_.run_request(size, local_source_.read_run(chunks));
  if (copies) ++read_count_;
  for (size_t index = begin; index < end; ++index) {
    if (copies && (*copies)[index - begin]) {
      batch->finish_chunk(index, (*copies)[index - begin].take_value());
    } else {
      tasks_.spawn(read_batch_member(batch, index));
    }
  }
}

Task<> ChunkReader::read_batch_member(std::shared_ptr<Batch> batch, size_t index) {
  Result<Buffer> copy = co_await read_chunk({.chunk = batch->chunks[index], .may_forward = true});
  batch->finish_chunk(index, copy ? copy.take_value() : Buffer());
}

}  // namespace quorumfs::replication
