#include "replication/chunks/chunk_reclaimer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/state_file.h"
#include "replication/chunks/chunk_cursor.h"

namespace quorumfs::replication {
namespace {

constexpr const char* kStatePath = "chunks/reclaim.state";

constexpr size_t kMaxDirtyOffsetCount = 1'000'000;
constexpr size_t kMaxSavedSegmentCount = 10'000;
constexpr size_t kMaxGarbageRangeCount = 1'000'000;
// A filesystem punches the holes of one file one at a time, and each may wait for a discard.
constexpr size_t kConcurrentReleaseCount = 16;

constexpr Duration kWatchInterval = 5s;
constexpr Duration kAbandonedSegmentTimeout = 20s;
constexpr Duration kRetryInterval = 1s;

// Returns the offset below which no chunk can be born in the segment.
uint64_t get_final_size(const fs::SegmentRecord& segment) {
  if (!fs::is_embedded_segment(segment.id)) {
    return (segment.generation + (segment.is_sealed ? 1 : 0)) * chunk::kAlignedSegmentSize;
  }
  return segment.is_sealed ? align_up(segment.end_offset, kDiskBlockSize) : segment.end_offset;
}

}  // namespace

ChunkReclaimer::ChunkReclaimer(ChunkEnvironment environment, ChunkTableReader& table,
                               chunk::ChunkStore& store, ProposeSeal propose_seal)
    : runtime_(environment.runtime),
      disk_(environment.disk),
      table_(table),
      store_(store),
      propose_seal_(std::move(propose_seal)),
      compactor_(runtime_, table, store.get_files(), [this] { return wait_until_releasable(); }) {}

Task<> ChunkReclaimer::start_reclaiming() {
  if (const auto state = co_await chunk::decode_state_file<SavedState>(disk_, kStatePath)) {
    watermark_txid_ = state->watermark_txid;
    for (const SegmentId id : state->unswept_segments) {
      unswept_segments_[id].is_saved = true;
      record_write(id);
    }
  }
  checkpoint_txid_ = table_.observe_txid();
  request_scan();
  tasks_.spawn(watch_written_segments());
  tasks_.spawn(run_rounds());
  tasks_.spawn(run_full_scans());
  tasks_.spawn(compactor_.run_rounds());
}

Task<Status> ChunkReclaimer::write_chunks(std::vector<chunk::EncodedChunk> chunks) {
  SegmentIds ids;
  for (const auto& [chunk, encoded] : chunks) {
    if (ids.empty() || ids.back() != chunk.id.segment) ids.push_back(chunk.id.segment);
  }
  return track_write(std::move(ids), store_.write_chunks(std::move(chunks)));
}

Task<Status> ChunkReclaimer::write_new_chunk(const ChunkReference& chunk,
                                             chunk::ArrivingChunk& data) {
  return track_write({chunk.id.segment}, store_.write_new_chunk(chunk, data));
}

Task<Status> ChunkReclaimer::track_write(SegmentIds ids, Task<Status> write) {
  for (const SegmentId id : ids) ++unswept_segments_[id].active_write_count;
  const absl::Cleanup finish_write = [&] {
    for (const SegmentId id : ids) {
      --unswept_segments_[id].active_write_count;
      unswept_segments_[id].is_scheduled = false;
      record_write(id);
    }
  };
  const auto is_saved = [this](SegmentId id) { return unswept_segments_[id].is_saved; };
  if (!std::ranges::all_of(ids, is_saved)) {
    const auto lock = co_await save_mutex_.acquire();
    if (!std::ranges::all_of(ids, is_saved)) co_await save_state();
  }
  co_return co_await write;
}

void ChunkReclaimer::record_write(SegmentId id) {
  written_segments_[id] = runtime_.get_time();
  segment_written_.notify_all();
}

void ChunkReclaimer::record_free(ChunkId id) {
  if (++dirty_offset_count_ > kMaxDirtyOffsetCount) return mark_segment_dirty(id.segment);
  const auto [position, is_new] = dirty_segments_.try_emplace(id.segment);
  if (is_new || !position->second.empty()) position->second.insert(id.offset);
  work_added_.notify_all();
}

void ChunkReclaimer::record_sealed_segment(SegmentId id) {
  if (written_segments_.erase(id) > 0) schedule_sweep(id);
}

void ChunkReclaimer::report_checkpoint(Txid txid) {
  checkpoint_txid_ = txid;
  release_allowed_.notify_all();
}

void ChunkReclaimer::retain_chunks(Txid txid) {
  retained_txid_ = txid;
  release_allowed_.notify_all();
}

void ChunkReclaimer::request_scan() {
  if (!scan_base_txid_) scan_base_txid_ = watermark_txid_;
  work_added_.notify_all();
}

void ChunkReclaimer::request_full_scan() {
  needs_full_scan_ = true;
  work_added_.notify_all();
}

// Requires `save_mutex_`.
Task<> ChunkReclaimer::save_state() {
  SavedState state{watermark_txid_};
  for (const auto& [id, segment] : unswept_segments_) state.unswept_segments.push_back(id);
  // A watermark of zero covers every segment.
  const bool is_too_large = state.unswept_segments.size() > kMaxSavedSegmentCount;
  const Status status = co_await chunk::write_state_file(
      disk_, kStatePath, encode_to_buffer(is_too_large ? SavedState{} : state));
  if (!status) QFS_LOG(warning, "cannot save the reclamation state: {}", status.error());
  for (const SegmentId id : state.unswept_segments) unswept_segments_[id].is_saved = true;
}

void ChunkReclaimer::schedule_sweep(SegmentId id) {
  mark_segment_dirty(id);
  if (unswept_segments_.contains(id)) unswept_segments_[id].is_scheduled = true;
}

void ChunkReclaimer::mark_segment_dirty(SegmentId id) {
  dirty_segments_[id].clear();
  work_added_.notify_all();
}

Task<> ChunkReclaimer::watch_written_segments() {
  while (true) {
    while (written_segments_.empty()) co_await segment_written_.wait();
    co_await runtime_.sleep_for(kWatchInterval);
    for (auto position = written_segments_.begin(); position != written_segments_.end();) {
      const auto [id, write_time] = *position;
      co_await check_written_segment(id, runtime_.get_time() - write_time);
      position = written_segments_.upper_bound(id);
    }
  }
}

Task<> ChunkReclaimer::check_written_segment(SegmentId id, Duration idle_duration) {
  if (idle_duration < kWatchInterval) co_return;
  const auto state = co_await table_.find_segment(id);
  if (!state) co_return;
  if (state->record.is_sealed) {
    record_sealed_segment(id);
  } else if (fs::is_embedded_segment(id)) {
    if (unswept_segments_.contains(id) && !unswept_segments_[id].is_scheduled) schedule_sweep(id);
  } else if (idle_duration >= kAbandonedSegmentTimeout) {
    propose_seal_(id);
  }
}

Task<> ChunkReclaimer::run_rounds() {
  while (true) {
    while (dirty_segments_.empty() && !scan_base_txid_) co_await work_added_.wait();
    const Txid txid = table_.observe_txid();
    DirtySegments dirty_segments = std::exchange(dirty_segments_, {});
    const std::optional<Txid> scan_base_txid = std::exchange(scan_base_txid_, {});
    round_offset_count_ = std::exchange(dirty_offset_count_, 0);
    co_await retry_round(std::move(dirty_segments), scan_base_txid);
    round_offset_count_ = 0;
    const auto lock = co_await save_mutex_.acquire();
    watermark_txid_ = txid;
    absl::erase_if(unswept_segments_, [this](const auto& entry) {
      return entry.second.active_write_count == 0 && entry.second.is_scheduled &&
             !dirty_segments_.contains(entry.first);
    });
    co_await save_state();
  }
}

Task<> ChunkReclaimer::run_full_scans() {
  while (true) {
    while (!std::exchange(needs_full_scan_, false)) co_await work_added_.wait();
    co_await retry_round({}, 0);
  }
}

Task<> ChunkReclaimer::retry_round(DirtySegments dirty_segments,
                                   std::optional<Txid> scan_base_txid) {
  while (true) {
    const Status status = co_await run_round(dirty_segments, scan_base_txid);
    if (status) co_return;
    QFS_LOG(warning, "cannot release disk space: {}", status.error());
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<Status> ChunkReclaimer::run_round(DirtySegments& dirty_segments,
                                       std::optional<Txid> scan_base_txid) {
  if (scan_base_txid) QFS_CO_TRY(co_await scan_segments(*scan_base_txid, dirty_segments));
  std::vector<Garbage> garbage;
  size_t range_count = 0;
  for (const auto& [id, offsets] : dirty_segments) {
    Garbage found = QFS_CO_TRY(co_await find_garbage(id, offsets));
    range_count += garbage.emplace_back(std::move(found)).ranges.size();
    if (range_count < kMaxGarbageRangeCount) continue;
    QFS_CO_TRY(co_await release_garbage(std::exchange(garbage, {})));
    range_count = 0;
  }
  co_return co_await release_garbage(std::move(garbage));
}

Task<Status> ChunkReclaimer::scan_segments(Txid base_txid, DirtySegments& dirty_segments) {
  const auto& segments = store_.get_files().get_segments();
  for (auto position = segments.begin(); position != segments.end();) {
    const SegmentId id = position->first;
    const auto state = QFS_CO_TRY(co_await table_.find_segment(id));
    if (!state.record.is_sealed) record_write(id);
    // A power loss can undo the removal of an empty segment after the watermark has passed it.
    if (state.change_txid > base_txid || state.record.chunk_count == 0) dirty_segments[id].clear();
    position = segments.upper_bound(id);
  }
  co_return {};
}

Task<Result<ChunkReclaimer::Garbage>> ChunkReclaimer::find_garbage(SegmentId id,
                                                                   const DirtyOffsets& offsets) {
  const fs::SegmentRecord segment = QFS_CO_TRY(co_await table_.find_segment(id)).record;
  Garbage garbage{.segment = id, .is_whole_segment = segment.is_sealed && segment.chunk_count == 0};
  if (garbage.is_whole_segment) co_return garbage;
  garbage.may_compact = segment.is_sealed && fs::is_embedded_segment(id);
  const uint64_t final_size = get_final_size(segment);
  ChunkCursor cursor(table_, id);
  for (uint64_t offset = 0; offset < final_size;) {
    if (!offsets.empty()) {
      const auto dirty_offset = offsets.lower_bound(offset);
      if (dirty_offset == offsets.end()) break;
      offset = std::max(offset, align_down(*dirty_offset, kDiskBlockSize));
    }
    const auto next_chunk = QFS_CO_TRY(co_await cursor.find_next_chunk(offset));
    const uint64_t gap_end = next_chunk ? std::min(next_chunk->id.offset, final_size) : final_size;
    const ByteRange range{align_up(offset, kDiskBlockSize), align_down(gap_end, kDiskBlockSize)};
    if (range.begin < range.end) garbage.ranges.push_back(range);
    offset = next_chunk ? next_chunk->id.offset + next_chunk->stored_size : final_size;
  }
  co_return garbage;
}

Task<> ChunkReclaimer::wait_until_releasable() {
  const Txid txid = table_.observe_txid();
  while (std::min(checkpoint_txid_, retained_txid_) < txid) co_await release_allowed_.wait();
}

Task<Status> ChunkReclaimer::release_garbage(std::vector<Garbage> garbage) {
  co_await wait_until_releasable();
  auto next = garbage.begin();
  const auto release_segments = [&]() -> Task<Status> {
    while (next != garbage.end()) QFS_CO_TRY(co_await release_segment_garbage(*next++));
    co_return {};
  };
  std::vector<Task<Status>> releases;
  while (releases.size() < kConcurrentReleaseCount) releases.push_back(release_segments());
  co_return co_await run_concurrently(std::move(releases));
}

Task<Status> ChunkReclaimer::release_segment_garbage(const Garbage& garbage) {
  chunk::SegmentFiles& files = store_.get_files();
  // Not checked earlier, because buffered chunks can create the file until the checkpoint.
  if (!files.get_segments().contains(garbage.segment)) co_return {};
  if (garbage.is_whole_segment) co_return co_await files.remove_segment(garbage.segment);
  // If the file was overwritten from a backup, the cached map would misplace the holes.
  if (files.get_segments().at(garbage.segment).layout == chunk::SegmentLayout::compacted) {
    files.close_file(garbage.segment);
  }
  for (const auto [begin, end] : garbage.ranges) {
    const Status status = co_await files.punch_hole({garbage.segment, begin}, end - begin);
    if (status.has_error(ErrorCode::not_found)) co_return {};  // The other round has removed it.
    QFS_CO_TRY(status);
  }
  if (!garbage.ranges.empty()) co_await files.sync_segment(garbage.segment);
  if (garbage.may_compact) compactor_.add_candidate(garbage.segment);
  co_return {};
}

}  // namespace quorumfs::replication
