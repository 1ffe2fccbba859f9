#include "client/data/chunk_cache.h"

#include "chunk/chunk_codec.h"
#include "client/routing/routed_call.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {
namespace {

constexpr uint64_t kEntryOverhead = 2 * kKiB;  // Also covers the coroutine frames of the fetch.
constexpr size_t kMaxSourceCount = 3;
// Below this size, decoding takes less time than the hand-off to another thread.
constexpr size_t kMinOffloadedSize = 256 * kKiB;
constexpr Duration kReadAheadTime = 250ms;

uint64_t get_charged_size(const ChunkRange& range) { return range.size + kEntryOverhead; }

ChunkRange extend_to_blocks(const ChunkRange& range, bool reads_to_end) {
  const auto begin = static_cast<uint32_t>(align_down(range.offset, chunk::kBlockSize));
  uint32_t end = range.chunk.logical_size;
  if (!reads_to_end) {
    end = std::min<uint32_t>(end, align_up(range.offset + range.size, chunk::kBlockSize));
  }
  return {range.chunk, begin, end - begin};
}

}  // namespace

ChunkCache::ChunkCache(Router& router, uint64_t capacity)
    : router_(router), capacity_(capacity), fetch_memory_(capacity / 2) {}

std::shared_ptr<ChunkCache::Entry> ChunkCache::request_range(const ChunkRange& range,
                                                             bool reads_to_end) {
  std::shared_ptr<Entry> entry = find_entry(range);
  if (entry) {
    entry->unlink();
    eviction_order_.push_back(*entry);
    return entry;
  }
  entry = add_entry(extend_to_blocks(range, reads_to_end));
  pending_size_ += get_charged_size(entry->range);
  tasks_.spawn(fill_entry(entry));
  return entry;
}

void ChunkCache::add_slice(const ChunkRange& range, const ChunkSlice& slice) {
  if (has_range(range)) return;
  const ChunkRange blocks = extend_to_blocks(range, /*reads_to_end=*/false);
  // The slice would keep its whole response alive.
  if (const Result<Buffer> bytes = chunk::decode_slice(slice, blocks)) {
    add_entry(blocks)->bytes = Buffer::copy_from(bytes->view());
  }
}

std::shared_ptr<ChunkCache::Entry> ChunkCache::find_entry(const ChunkRange& range) const {
  for (auto position = entries_.lower_bound({range.chunk.id, 0});
       position != entries_.end() && position->first <= Key(range.chunk.id, range.offset);
       ++position) {
    const ChunkRange& cached = position->second->range;
    if (cached.chunk == range.chunk && cached.offset + cached.size >= range.offset + range.size) {
      return position->second;
    }
  }
  return nullptr;
}

std::shared_ptr<ChunkCache::Entry> ChunkCache::add_entry(const ChunkRange& range) {
  const Key key(range.chunk.id, range.offset);
  if (const auto shorter = entries_.find(key); shorter != entries_.end()) {
    remove_entry(*shorter->second);
  }
  auto entry = std::make_shared<Entry>();
  entry->range = range;
  entries_.emplace(key, entry);
  eviction_order_.push_back(*entry);
  size_ += get_charged_size(range);
  while (size_ > capacity_) remove_entry(eviction_order_.front());
  return entry;
}

Task<Result<Buffer>> ChunkCache::read_range(Entry& entry, const ChunkRange& range) {
  while (!entry.bytes) co_await entry.fetch_finished.wait();
  co_return QFS_CO_TRY(*entry.bytes).slice(range.offset - entry.range.offset, range.size);
}

void ChunkCache::consume_bytes(Entry& entry, uint64_t size) {
  entry.consumed_size += size;
  if (entry.consumed_size >= entry.range.size && entry.is_linked()) remove_entry(entry);
}

Task<> ChunkCache::fill_entry(std::shared_ptr<Entry> entry) {
  const uint64_t charged_size = get_charged_size(entry->range);
  const uint64_t queued_size = pending_size_;
  const MonotonicTime start_time = router_.get_runtime().get_time();
  const Semaphore::Permit permit = co_await fetch_memory_.acquire(charged_size);
  entry->bytes = co_await fetch_range(entry->range);
  pending_size_ -= charged_size;
  update_read_ahead_limit(queued_size, router_.get_runtime().get_time() - start_time);
  if (!*entry->bytes && entry->is_linked()) remove_entry(*entry);
  entry->fetch_finished.notify_all();
}

Task<Result<Buffer>> ChunkCache::fetch_range(ChunkRange range) {
  const ReadChunkRequest request{range, router_.is_offline()};
  Route route{Destination::chunk_holder,
              range.size > chunk::kBlockSize ? RequestClass::bulk_read : RequestClass::query};
  Result<Buffer> bytes;
  for (; route.first_rank < kMaxSourceCount; ++route.first_rank) {
    const ChunkSlice slice = QFS_CO_TRY(co_await call_cluster(router_, request, route));
    if (range.size >= kMinOffloadedSize) {
      bytes = co_await router_.get_runtime().offload(
          [slice, range] { return chunk::decode_slice(slice, range); });
    } else {
      bytes = chunk::decode_slice(slice, range);
      // A small slice would keep a whole receive buffer alive.
      if (bytes) bytes = Buffer::copy_from(bytes->view());
    }
    if (bytes) break;
  }
  co_return bytes;
}

// A fetch that waited `latency` for `queued_size` bytes, its own included, measured the throughput.
void ChunkCache::update_read_ahead_limit(uint64_t queued_size, Duration latency) {
  const double size = queued_size * to_seconds(kReadAheadTime) / to_seconds(latency + 1us);
  read_ahead_limit_ = (read_ahead_limit_ + std::min<uint64_t>(size, capacity_ / 4) + 1) / 2;
}

void ChunkCache::remove_entry(Entry& entry) {
  size_ -= get_charged_size(entry.range);
  entry.unlink();
  entries_.erase(Key(entry.range.chunk.id, entry.range.offset));
}

}  // namespace quorumfs::client
