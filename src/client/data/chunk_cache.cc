#include "client/data/chunk_cache.h"

#include "base/huge_page_pool.h"
#include "chunk/chunk_codec.h"
#include "chunk/range_seal.h"
#include "chunk/slice_cache.h"
#include "protocol/sealed_range_messages.h"

namespace quorumfs::client {
namespace {

constexpr uint64_t kEntryOverhead = 2 * kKiB;  // Also covers the coroutine frames of the fetch.
constexpr size_t kMaxSourceCount = 3;
// Below this size, decoding takes less time than the hand-off to another thread.
constexpr size_t kMinOffloadedSize = 256 * kKiB;
constexpr Duration kReadAheadTime = 250ms;
constexpr Duration kMaxPooledTime = 1s;  // For read-ahead that nobody consumes.
constexpr Duration kSpareSizeCheckInterval = 100ms;

uint64_t get_charged_size(const ChunkRange& range) { return range.size + kEntryOverhead; }

ChunkRange extend_to_blocks(const ChunkRange& range, uint32_t min_end = 0) {
  const auto begin =
      std::max<uint32_t>(align_down(range.offset, chunk::kBlockSize), range.seal.begin);
  const auto end =
      std::min<uint32_t>(range.is_sealed() ? range.seal.end : range.chunk.logical_size,
                         align_up(std::max(range.offset + range.size, min_end), chunk::kBlockSize));
  return range.with_bounds(begin, end - begin);
}

bool is_pooled(const Buffer& bytes) {
  const HugePagePool* pool = find_huge_page_pool();
  return pool != nullptr && pool->contains_address(bytes.data());
}

}  // namespace

ChunkCache::ChunkCache(Router& router, chunk::SliceCache* disk_cache, uint64_t reserved_capacity,
                       std::function<uint64_t()> get_spare_size)
    : router_(router),
      disk_cache_(disk_cache),
      reserved_capacity_(reserved_capacity),
      get_spare_size_(std::move(get_spare_size)),
      fetch_memory_(reserved_capacity / 2) {}

ChunkCache::Entries ChunkCache::request_range(const ChunkRange& range, uint32_t fetch_end) {
  const ChunkRange blocks = extend_to_blocks(try_unseal_range(range), fetch_end);
  Entries entries;
  for (uint32_t offset = blocks.offset; offset < range.offset + range.size;) {
    auto [part, entry] = find_part(blocks, offset, blocks.offset + blocks.size);
    if (entry) {
      entry->unlink();
      eviction_order_.push_back(*entry);
    } else {
      entry = add_entry(part);
      pending_size_ += get_charged_size(part);
      tasks_.spawn(fill_entry(entry));
    }
    offset += part.size;
    if (offset > range.offset) entries.push_back(std::move(entry));
  }
  return entries;
}

bool ChunkCache::has_range(const ChunkRange& range) const {
  const ChunkRange cached_range = try_unseal_range(range);
  const uint32_t end = range.offset + range.size;
  for (uint32_t offset = range.offset; offset < end;) {
    const Part part = find_part(cached_range, offset, end);
    if (!part.entry) return false;
    offset += part.range.size;
  }
  return true;
}

void ChunkCache::add_slice(const ChunkRange& range, const ChunkSlice& slice) {
  if (has_range(range)) return;
  const ChunkRange blocks = extend_to_blocks(range);
  const Result<Buffer> bytes = chunk::decode_slice(slice, blocks);
  if (!bytes) return;
  const uint32_t end = blocks.offset + blocks.size;
  for (uint32_t offset = blocks.offset; offset < end;) {
    const auto [part, entry] = find_part(range, offset, end);
    // The slice would keep its whole response alive.
    if (!entry) {
      add_entry(part)->bytes =
          Buffer::copy_from(bytes->view().substr(offset - blocks.offset, part.size));
    }
    offset += part.size;
  }
}

ChunkCache::Part ChunkCache::find_part(const ChunkRange& range, uint32_t offset,
                                       uint32_t end) const {
  const ChunkReference& chunk = range.chunk;
  const auto position = entries_.upper_bound({chunk.id, chunk.checksum, offset});
  if (position == entries_.end() || position->first > Key(chunk.id, chunk.checksum, UINT32_MAX)) {
    return {range.with_bounds(offset, end - offset)};
  }
  const std::shared_ptr<Entry>& entry = position->second;
  if (entry->range.offset > offset) {
    return {range.with_bounds(offset, std::min(end, entry->range.offset) - offset)};
  }
  return {range.with_bounds(offset, std::min(end, entry->get_end()) - offset), entry};
}

ChunkRange ChunkCache::try_unseal_range(const ChunkRange& range) const {
  if (!range.is_sealed()) return range;
  for (auto position = entries_.lower_bound({range.chunk.id, 0, 0});
       position != entries_.end() && position->second->range.chunk.id == range.chunk.id;) {
    const ChunkReference& chunk = position->second->range.chunk;
    if (chunk.checksum != range.chunk.checksum) {
      if (const auto unsealed = chunk::match_sealed_range(range, chunk)) return *unsealed;
    }
    position = entries_.upper_bound({chunk.id, chunk.checksum, UINT32_MAX});
  }
  return range;
}

std::shared_ptr<ChunkCache::Entry> ChunkCache::add_entry(const ChunkRange& range) {
  auto entry = std::make_shared<Entry>();
  entry->range = range;
  entries_.emplace(Key(range.chunk.id, range.chunk.checksum, entry->get_end()), entry);
  eviction_order_.push_back(*entry);
  size_ += get_charged_size(range);
  evict_entries();
  if (size_ > reserved_capacity_ && !std::exchange(is_borrowing_, true)) {
    tasks_.spawn(return_borrowed_memory());
  }
  return entry;
}

void ChunkCache::evict_entries() {
  const uint64_t capacity = get_capacity();
  while (size_ > capacity) remove_entry(eviction_order_.front());
}

// The cached names may grow while no file is read.
Task<> ChunkCache::return_borrowed_memory() {
  while (size_ > reserved_capacity_) {
    co_await router_.get_runtime().sleep_for(kSpareSizeCheckInterval);
    evict_entries();
  }
  is_borrowing_ = false;
}

Task<Result<Buffer>> ChunkCache::read_range(Entry& entry, const ChunkRange& range) {
  while (!entry.bytes) co_await entry.state_changed.wait();
  const uint32_t begin = std::max(range.offset, entry.range.offset);
  const uint32_t end = std::min(range.offset + range.size, entry.get_end());
  co_return QFS_CO_TRY(*entry.bytes).slice(begin - entry.range.offset, end - begin);
}

bool ChunkCache::consume_bytes(Entry& entry, uint64_t size) {
  entry.consumed_size += size;
  if (entry.consumed_size < entry.range.size) return false;
  entry.state_changed.notify_all();
  return true;
}

Task<> ChunkCache::fill_entry(std::shared_ptr<Entry> entry) {
  const uint64_t charged_size = get_charged_size(entry->range);
  const uint64_t queued_size = pending_size_;
  const MonotonicTime start_time = router_.get_runtime().get_time();
  const Semaphore::Permit permit = co_await fetch_memory_.acquire(charged_size);
  free_pool_slots();
  entry->bytes = co_await fetch_range(entry->range);
  pending_size_ -= charged_size;
  update_read_ahead_limit(queued_size, router_.get_runtime().get_time() - start_time);
  entry->state_changed.notify_all();
  if (!*entry->bytes) {
    remove_entry(*entry);
  } else if (is_pooled(**entry->bytes)) {
    tasks_.spawn(wait_until_movable(entry));
  }
}

// An entry that has been read, or that nobody reads, gives up its slot to a fetch that needs it.
Task<> ChunkCache::wait_until_movable(std::shared_ptr<Entry> entry) {
  if (entry->is_linked() && entry->consumed_size < entry->range.size) {
    co_await router_.get_runtime().wait_for(entry->state_changed, kMaxPooledTime);
  }
  if (!entry->is_linked()) co_return;
  std::erase_if(movable_entries_, std::mem_fn(&std::weak_ptr<Entry>::expired));
  movable_entries_.push_back(entry);
  free_pool_slots();
}

// The pool's few slots make fetches fast, so each one in flight should find a slot.
void ChunkCache::free_pool_slots() {
  if (movable_entries_.empty()) return;
  const size_t free_count = find_huge_page_pool()->count_free_slots();
  const size_t needed_count = fetch_memory_.get_used_count() / HugePagePool::kMinSize;
  while (!movable_entries_.empty() && free_count + moving_count_ < needed_count) {
    const std::shared_ptr<Entry> entry = movable_entries_.front().lock();
    movable_entries_.erase(movable_entries_.begin());
    if (!entry || !entry->is_linked()) continue;
    ++moving_count_;
    tasks_.spawn(move_out_of_pool(entry));
  }
}

// Another thread makes the copy, and so takes the page faults of the fresh memory.
Task<> ChunkCache::move_out_of_pool(std::shared_ptr<Entry> entry) {
  entry->bytes = co_await router_.get_runtime().offload(
      [bytes = **entry->bytes] { return Result<Buffer>(Buffer::copy_from(bytes.view())); });
  --moving_count_;
}

Task<Result<Buffer>> ChunkCache::fetch_range(ChunkRange range) {
  if (disk_cache_ != nullptr) {
    if (auto bytes = co_await disk_cache_->read_range(range)) co_return std::move(*bytes);
  }
  Route route{Destination::chunk_holder,
              range.size > chunk::kBlockSize ? RequestClass::bulk_read : RequestClass::query};
  if (range.is_sealed()) co_return co_await fetch_sealed_range(range, route);
  if (range.chunk.logical_size <= chunk::kBlockSize && range.size == range.chunk.logical_size) {
    Buffer bytes = QFS_CO_TRY(co_await small_chunks_.fetch_chunk(range.chunk));
    if (!bytes.empty()) co_return bytes;
  }
  const ReadChunkRequest request{range, router_.is_offline()};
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
    if (!bytes) continue;
    if (disk_cache_ != nullptr) disk_cache_->insert_slice(range, slice);
    break;
  }
  co_return bytes;
}

Task<Result<Buffer>> ChunkCache::fetch_sealed_range(ChunkRange range, Route route) {
  const ReadSealedRangeRequest request{range, router_.is_offline()};
  Result<Buffer> bytes;
  for (; route.first_rank < kMaxSourceCount; ++route.first_rank) {
    bytes = chunk::decode_chunk(QFS_CO_TRY(co_await call_cluster(router_, request, route)));
    if (!bytes) continue;
    QFS_CO_TRY(chunk::check_size(range.size, bytes->size()));
    if (range.size < kMinOffloadedSize) bytes = Buffer::copy_from(bytes->view());
    if (disk_cache_ != nullptr) disk_cache_->insert_sealed_range(range, bytes->view());
    break;
  }
  co_return bytes;
}

// A fetch that waited `latency` for `queued_size` bytes, its own included, measured the throughput.
void ChunkCache::update_read_ahead_limit(uint64_t queued_size, Duration latency) {
  const double size = queued_size * to_seconds(kReadAheadTime) / to_seconds(latency + 1us);
  read_ahead_limit_ =
      (read_ahead_limit_ + std::min<uint64_t>(size, reserved_capacity_ / 4) + 1) / 2;
}

void ChunkCache::remove_entry(Entry& entry) {
  if (!entry.is_linked()) return;
  size_ -= get_charged_size(entry.range);
  entry.unlink();
  entry.state_changed.notify_all();
  entries_.erase(Key(entry.range.chunk.id, entry.range.chunk.checksum, entry.get_end()));
}

}  // namespace quorumfs::client
