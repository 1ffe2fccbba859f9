#include "chunk/disk_cache.h"

#include <numeric>

#include "base/log.h"
#include "chunk/chunk_codec.h"
#include "chunk/state_file.h"

namespace quorumfs::chunk {
namespace {

constexpr uint64_t kMaxSegmentSize = 64 * kMiB;
constexpr uint64_t kMinSegmentCount = 16;

// Charging each chunk at least this much bounds the memory of the index to about 1% of the
// capacity.
constexpr uint64_t kMinChargedSize = 8 * kKiB;

constexpr uint64_t kScrubReadSize = kMiB;

constexpr Duration kProtectionSuspension = 10s;
constexpr Duration kSaveDelay = 1s;
constexpr Duration kSpacePollInterval = 5ms;
// The free space that the cache leaves, for its records and for what arrives between measurements.
constexpr uint64_t kMaxReservedSize = kGiB;
constexpr uint64_t kReserveDivisor = 8;
constexpr Duration kBusyMeasurementInterval = 50ms;
constexpr Duration kIdleMeasurementInterval = 1s;

constexpr const char* kSegmentDirectory = "chunk_cache/segments";
constexpr const char* kIndexDirectory = "chunk_cache/indexes";

std::string get_index_path(SegmentId id) {
  return get_segment_path(kIndexDirectory, id, SegmentLayout::bare);
}

uint64_t get_charged_size(uint64_t stored_size) { return std::max(stored_size, kMinChargedSize); }

SegmentId get_successor(SegmentId id) { return SegmentId{to_underlying(id) + 1}; }

}  // namespace

DiskCache::DiskCache(Runtime& runtime, Disk& disk, uint64_t capacity)
    : runtime_(runtime),
      disk_(disk),
      capacity_(capacity),
      limit_(capacity),
      store_(runtime, disk, kSegmentDirectory, SegmentLayout::bare) {}

Task<Status> DiskCache::open_cache() {
  QFS_CO_TRY(co_await store_.open_store());
  // A power loss can undo the removal of either file of a segment.
  auto ids = QFS_CO_TRY(co_await list_segment_ids(disk_, kIndexDirectory, SegmentLayout::bare));
  for (const auto& [id, segment] : store_.get_files().get_segments()) ids.insert(id);
  for (const SegmentId id : ids) {
    if (is_aligned_segment(id)) continue;
    if (!co_await load_segment(id)) co_await remove_files(id);
    current_segment_ = get_successor(id);
  }
  while (needs_eviction()) co_await evict_segment();
  co_await measure_space();
  tasks_.spawn(evict_segments());
  tasks_.spawn(save_indexes_periodically());
  co_return {};
}

void DiskCache::insert_bytes(ChunkId id, std::string_view bytes) {
  if (store_.get_buffer().is_full() || size_ >= limit_) return;
  const ChunkId local_id = add_entry(current_segment_, {id, static_cast<uint32_t>(bytes.size())});
  store_.get_buffer().append_chunk(local_id, bytes);
  if (segments_.at(current_segment_).charged_size >= get_segment_size()) {
    current_segment_ = get_successor(current_segment_);
  }
  if (!save_time_) save_time_ = runtime_.get_time() + kSaveDelay;
  chunk_inserted_.notify_all();
}

// One pass in several slices is no reuse, and neither is a small overlap of two slices.
void DiskCache::record_read(const ChunkRange& range) {
  const auto position = locations_.find(range.chunk.id);
  if (position == locations_.end() || position->second.is_reused) return;
  Location& location = position->second;
  location.read_size += range.size;
  location.is_reused = location.read_size > range.chunk.logical_size / 2 * 3;
  if (!location.is_reused) return;
  segments_.at(location.local_id.segment).reused_size += get_charged_size(range.chunk.stored_size);
}

void DiskCache::suspend_protection() {
  protection_start_time_ = runtime_.get_time() + kProtectionSuspension;
}

Task<Result<Buffer>> DiskCache::read_bytes(ChunkId id, uint32_t offset, uint32_t size) {
  ChunkReference part = QFS_CO_TRY(locate_chunk({.id = id, .stored_size = size}));
  part.id.offset += offset;
  if (auto bytes = store_.get_buffer().find_chunk(part)) co_return std::move(*bytes);
  co_return co_await store_.get_files().read_range(part.id, size, ReadPath::cached);
}

std::vector<ChunkId> DiskCache::list_ids(ChunkId begin, ChunkId end) const {
  std::vector<ChunkId> ids;
  for (auto entry = locations_.lower_bound(begin); entry != locations_.end() && entry->first < end;
       ++entry) {
    ids.push_back(entry->first);
  }
  return ids;
}

Task<Status> DiskCache::wait_for_space(Duration timeout) {
  return wait_while([this] { return store_.get_buffer().is_full() || needs_eviction(); }, timeout);
}

Task<Status> DiskCache::wait_until_written(ChunkReference chunk, Duration timeout) {
  const auto is_buffered = [this, local_chunk = locate_chunk(chunk)] {
    return local_chunk && store_.get_buffer().find_chunk(*local_chunk);
  };
  return wait_while(is_buffered, timeout);
}

Task<Status> DiskCache::wait_while(std::function<bool()> is_pending, Duration timeout) {
  const MonotonicTime deadline = runtime_.get_time() + timeout;
  while (is_pending()) {
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "the cache's disk is full or too slow: waited={}s",
                           to_seconds(timeout));
    }
    co_await runtime_.sleep_for(kSpacePollInterval);
  }
  co_return {};
}

std::optional<SegmentId> DiskCache::find_segment(ChunkId id) const {
  const auto position = locations_.find(id);
  if (position == locations_.end()) return std::nullopt;
  return position->second.local_id.segment;
}

SegmentId DiskCache::get_first_retained_segment() const {
  if (segments_.empty()) return current_segment_;
  return std::max(segments_.begin()->first, get_successor(last_evicted_segment_));
}

uint64_t DiskCache::get_missing_space() const {
  return size_ >= limit_ / 2 ? capacity_ - limit_ : 0;
}

Task<Result<Buffer>> DiskCache::read_chunk(ChunkReference chunk) {
  const ChunkReference local_chunk = QFS_CO_TRY(locate_chunk(chunk));
  Buffer encoded = QFS_CO_TRY(co_await store_.read_chunk(local_chunk));
  if (is_near_eviction(local_chunk.id.segment)) insert_chunk(chunk, encoded);
  co_return encoded;
}

Task<Result<ChunkSlice>> DiskCache::read_slice(ChunkRange range) {
  range.chunk = QFS_CO_TRY(locate_chunk(range.chunk));
  co_return co_await store_.read_slice(range);
}

Task<DiskCache::ScrubTotals> DiskCache::scrub_chunks() {
  ScrubTotals totals;
  const SegmentId last_id = current_segment_;
  for (auto segment = segments_.begin(); segment != segments_.end() && segment->first <= last_id;) {
    const std::vector<IndexEntry> entries = segment->second.entries;
    ChunkId local_id{segment->first};
    co_await store_.get_buffer().wait_until_written();
    for (std::span<const IndexEntry> remaining(entries); !remaining.empty();) {
      size_t count = 0;
      uint64_t size = 0;
      while (count < remaining.size() && size < kScrubReadSize)
        size += remaining[count++].stored_size;
      co_await scrub_run(local_id, std::exchange(remaining, remaining.subspan(count)).first(count),
                         totals);
      local_id.offset += size;
    }
    segment = segments_.upper_bound(local_id.segment);
  }
  co_return totals;
}

// `entries` lie one after another from `local_id` on.
Task<> DiskCache::scrub_run(ChunkId local_id, std::span<const IndexEntry> entries,
                            ScrubTotals& totals) {
  std::vector<uint32_t> sizes;
  for (const IndexEntry& entry : entries) sizes.push_back(entry.stored_size);
  const uint64_t size = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
  const Result<Buffer> bytes =
      co_await store_.get_files().read_range(local_id, size, ReadPath::uncached);
  std::vector<bool> are_valid(entries.size());
  if (bytes) {
    are_valid = co_await process_bytes(runtime_, size, [sizes, data = *bytes] {
      std::vector<bool> results;
      for (size_t offset = 0; const uint32_t entry_size : sizes) {
        results.push_back(validate_chunk(data.view().substr(offset, entry_size)).has_value());
        offset += entry_size;
      }
      return results;
    });
  }
  for (size_t index = 0; index < entries.size(); local_id.offset += sizes[index++]) {
    const auto location = locations_.find(entries[index].id);
    if (location == locations_.end() || location->second.local_id != local_id) continue;
    if (!bytes && entries.size() > 1) {
      co_await scrub_run(local_id, entries.subspan(index, 1), totals);  // It may be readable.
      continue;
    }
    ++totals.chunk_count;
    totals.size += sizes[index];
    if (!are_valid[index]) totals.damaged_count += locations_.erase(entries[index].id);
  }
}

Task<Status> DiskCache::load_segment(SegmentId id) {
  const auto entries =
      QFS_CO_TRY(co_await decode_state_file<std::vector<IndexEntry>>(disk_, get_index_path(id)));
  for (const IndexEntry& entry : entries) add_entry(id, entry);
  Segment& segment = segments_[id];
  segment.saved_entry_count = entries.size();
  if (segment.charged_size < get_segment_size()) {
    // Releases what was appended after the index was saved. Eviction does so too if this fails.
    std::ignore =
        co_await store_.get_files().punch_hole({id, segment.file_size}, 2 * kMaxSegmentSize);
  }
  co_return {};
}

ChunkId DiskCache::add_entry(SegmentId id, IndexEntry entry) {
  Segment& segment = segments_[id];
  const ChunkId local_id{id, segment.file_size};
  const uint64_t charged_size = get_charged_size(entry.stored_size);
  segment.entries.push_back(entry);
  segment.file_size += entry.stored_size;
  segment.charged_size += charged_size;
  size_ += charged_size;
  Location& location = locations_[entry.id];
  if (location.is_reused) {
    uint64_t& former_size = segments_.at(location.local_id.segment).reused_size;
    former_size -= std::min(former_size, charged_size);
    segment.reused_size += charged_size;
  }
  location.local_id = local_id;
  return local_id;
}

Result<ChunkReference> DiskCache::locate_chunk(ChunkReference chunk) const {
  const auto position = locations_.find(chunk.id);
  if (position == locations_.end()) return ErrorCode::not_found;
  chunk.id = position->second.local_id;
  return chunk;
}

// Evicting early leaves space for the insertions that arrive meanwhile.
bool DiskCache::needs_eviction() const {
  return !segments_.empty() && size_ + 2 * get_segment_size() > limit_;
}

uint64_t DiskCache::get_segment_size() const {
  return std::min(limit_ / kMinSegmentCount, kMaxSegmentSize);
}

bool DiskCache::is_near_eviction(SegmentId id) const {
  const uint64_t newer_segment_count = to_underlying(current_segment_) - to_underlying(id);
  const SegmentId first_id = get_first_retained_segment();
  const uint64_t segment_count = to_underlying(current_segment_) - to_underlying(first_id) + 1;
  return id < first_id || (size_ > limit_ / 4 * 3 && newer_segment_count > segment_count * 3 / 4);
}

// The buffered chunks are part of the size, but have not taken their space yet.
Task<> DiskCache::measure_space() {
  const uint64_t written_size = size_ - std::min<uint64_t>(size_, store_.get_buffer().get_size());
  const Result<DiskSpace> space = co_await disk_.get_space();
  if (!space) co_return;
  const uint64_t reserved_size = std::min(space->total_bytes / kReserveDivisor, kMaxReservedSize);
  const uint64_t usable_size = written_size + space->available_bytes;
  limit_ = std::min(capacity_, usable_size - std::min(usable_size, reserved_size));
}

// It is a task of its own, because a write to a full disk waits for it.
Task<> DiskCache::evict_segments() {
  MonotonicTime measurement_time = runtime_.get_time();
  while (true) {
    while (needs_eviction()) co_await evict_segment();
    co_await runtime_.wait_until(chunk_inserted_, measurement_time + kIdleMeasurementInterval);
    if (runtime_.get_time() < measurement_time + kBusyMeasurementInterval) continue;
    measurement_time = runtime_.get_time();
    co_await measure_space();
  }
}

Task<> DiskCache::save_indexes_periodically() {
  while (true) {
    while (!save_time_) co_await chunk_inserted_.wait();
    co_await runtime_.sleep_until(*save_time_);
    save_time_.reset();
    co_await save_indexes();
  }
}

SegmentId DiskCache::select_victim() const {
  const SegmentId oldest_id = segments_.begin()->first;
  if (runtime_.get_time() < protection_start_time_) return oldest_id;
  uint64_t protected_size = 0;
  std::optional<SegmentId> unprotected_id;
  for (const auto& [id, segment] : segments_) {
    if (segment.is_protected()) {
      protected_size += segment.charged_size;
    } else if (!unprotected_id && id != current_segment_) {
      unprotected_id = id;
    }
  }
  return protected_size > limit_ / 2 ? oldest_id : unprotected_id.value_or(oldest_id);
}

Task<> DiskCache::evict_segment() {
  const SegmentId id = select_victim();
  const auto node = segments_.extract(id);
  last_evicted_segment_ = std::max(last_evicted_segment_, id);
  if (id == current_segment_) current_segment_ = get_successor(id);
  for (const IndexEntry& entry : node.mapped().entries) {
    const auto position = locations_.find(entry.id);
    if (position != locations_.end() && position->second.local_id.segment == id)
      locations_.erase(position);
  }
  // A buffered write would create the file again.
  if (store_.get_buffer().has_segment(id)) co_await store_.get_buffer().wait_until_written();
  co_await remove_files(id);
  size_ -= node.mapped().charged_size;
}

Task<> DiskCache::remove_files(SegmentId id) {
  for (const Status& status : {co_await disk_.remove_file(get_index_path(id)),
                               co_await store_.get_files().remove_segment(id)}) {
    if (status || status.has_error(ErrorCode::not_found)) continue;
    QFS_LOG(warning, "cannot remove cache segment: segment={} error={}", id, status.error());
  }
}

// Reads verify each chunk, so an index may safely become durable before its segment does.
Task<> DiskCache::save_indexes() {
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : segments_) {
    if (segment.saved_entry_count < segment.entries.size()) ids.push_back(id);
  }
  for (const SegmentId id : ids) {
    if (!segments_.contains(id)) continue;
    Segment& segment = segments_.at(id);
    segment.saved_entry_count = segment.entries.size();
    const Status status =
        co_await write_state_file(disk_, get_index_path(id), encode_to_buffer(segment.entries));
    if (!segments_.contains(id)) {
      std::ignore = co_await disk_.remove_file(get_index_path(id));  // It was evicted meanwhile.
    } else if (!status) {
      QFS_LOG(warning, "cannot save cache index: segment={} error={}", id, status.error());
    }
  }
  co_await store_.sync_buffered_chunks();
}

}  // namespace quorumfs::chunk
