#include "replication/matching/source_cache.h"

#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kCapacity = 64 * kMiB;

// Bounds the age of a proof, like the lifetime of a StagingTicket.
constexpr Duration kLifetime = 2s;

}  // namespace

SourceCache::SourceCache(Runtime& runtime, MasterChunkReplica& chunks)
    : runtime_(runtime), chunks_(chunks) {
  tasks_.spawn(remove_expired_sources());
}

std::shared_ptr<SourceCache::Source> SourceCache::request_bytes(const ChunkReference& chunk) {
  std::shared_ptr<Source> source = get_source(chunk);
  if (!std::exchange(source->is_reading, true)) tasks_.spawn(read_source(source));
  return source;
}

std::shared_ptr<SourceCache::Source> SourceCache::request_proof(const ChunkReference& chunk) {
  std::shared_ptr<Source> source = get_source(chunk);
  if (!std::exchange(source->is_proving, true)) tasks_.spawn(prove_source(source));
  return source;
}

std::shared_ptr<SourceCache::Source> SourceCache::get_source(const ChunkReference& chunk) {
  // After a pause of the process, this may run before the timer.
  const MonotonicTime now = runtime_.get_time();
  while (size_ > kCapacity || (size_ > 0 && expiry_order_.front()->expiry_time <= now)) {
    remove_oldest_source();
  }
  std::shared_ptr<Source>& source = sources_[{chunk.id, chunk.checksum}];
  if (source == nullptr) {
    source = expiry_order_.emplace_back(std::make_shared<Source>(chunk, now + kLifetime));
    size_ += chunk.logical_size;
    source_added_.notify_all();
  }
  return source;
}

void SourceCache::remove_oldest_source() {
  const ChunkReference chunk = expiry_order_.front()->chunk;
  expiry_order_.pop_front();
  sources_.erase({chunk.id, chunk.checksum});
  size_ -= chunk.logical_size;
}

Task<> SourceCache::remove_expired_sources() {
  while (true) {
    while (expiry_order_.empty()) co_await source_added_.wait();
    const MonotonicTime expiry_time = expiry_order_.front()->expiry_time;
    if (expiry_time <= runtime_.get_time()) {
      remove_oldest_source();
    } else {
      co_await runtime_.sleep_until(expiry_time);
    }
  }
}

Task<> SourceCache::read_source(std::shared_ptr<Source> source) {
  source->bytes = co_await read_chunk(source->chunk);
  source->state_changed.notify_all();
}

Task<Result<Buffer>> SourceCache::read_chunk(ChunkReference chunk) {
  const ChunkRange range{chunk, 0, chunk.logical_size};
  const ChunkSlice slice = QFS_CO_TRY(co_await chunks_.read_slice(range));
  co_return co_await chunk::process_bytes(runtime_, range.size,
                                          [=] { return chunk::decode_slice(slice, range); });
}

Task<> SourceCache::prove_source(std::shared_ptr<Source> source) {
  source->proven_epoch = co_await chunks_.prove_chunk(source->chunk);
  source->state_changed.notify_all();
}

}  // namespace quorumfs::replication
