#include "replication/chunks/chunk_inventory.h"

#include "base/log.h"
#include "chunk/state_file.h"

namespace quorumfs::replication {
namespace {

constexpr const char* kLegacyWatermarkPath = "chunks/backfill.state";

constexpr const char* kLostChunksPath = "chunks/lost.state";

struct LostChunk {
  ChunkId id;
  Txid birth_txid = 0;
};

// Bounds what a restart reads again.
constexpr Duration kStampInterval = 2s;
constexpr size_t kConcurrentStampCount = 8;

// Finds files that change under a running node: about 400 of them in a minute.
constexpr Duration kAuditInterval = 5s;
constexpr size_t kAuditSegmentCount = 32;

constexpr size_t kMaxHeldRangeCount = 28'000;

}  // namespace

void ChunkInventory::HeldChunks::add_chunk(const ChunkReference& chunk) {
  if (newer_.get_range_count() == kMaxHeldRangeCount) older_ = std::exchange(newer_, {});
  newer_.add_range(chunk.id, chunk::get_next_id(chunk));
}

ChunkInventory::ChunkInventory(ChunkEnvironment environment, ChunkTableReader& table,
                               chunk::ChunkStore& store)
    : runtime_(environment.runtime),
      disk_(environment.disk),
      table_(table),
      store_(store),
      files_(store.get_files()),
      identity_(environment.network.get_process_identity()) {}

Task<> ChunkInventory::open_inventory(std::function<void()> on_reset) {
  const auto watermark = co_await chunk::decode_state_file<Txid>(disk_, kLegacyWatermarkPath);
  legacy_txid_ = std::min(watermark.value_or(0), table_.observe_txid());
  for (const auto& [id, segment] : files_.get_segments()) {
    if (legacy_txid_ > 0 && segment.layout == chunk::SegmentLayout::bare && !segment.stamp) {
      unproven_segments_.insert(id);
    }
  }
  if (const auto lost_chunks =
          co_await chunk::decode_state_file<std::vector<LostChunk>>(disk_, kLostChunksPath)) {
    for (const auto& [id, birth_txid] : *lost_chunks) lost_birth_txids_[id] = birth_txid;
  }
  on_reset_ = std::move(on_reset);
  files_.set_loss_handler([this] { reset_to_stamps(); });
  tasks_.spawn(save_stamps());
  tasks_.spawn(audit_stamps());
}

Txid ChunkInventory::get_examined_txid(SegmentId id) const {
  const auto segment = examined_segments_.find(id);
  const Txid txid = std::max(
      {examined_txid_, get_stamped_txid(id),
       segment == examined_segments_.end() ? 0 : segment->second,
       unproven_segments_.contains(id) && files_.get_segments().contains(id) ? legacy_txid_ : 0});
  return txid == chunk::SegmentStamp::kFinalTxid ? txid : examined_txids_.find_gap(txid + 1) - 1;
}

Txid ChunkInventory::get_complete_txid() const {
  if (awaited_birth_txids_.empty()) return examined_txid_;
  return std::min(examined_txid_, *awaited_birth_txids_.begin() - 1);
}

Txid ChunkInventory::get_secured_txid() const {
  if (damaged_ids_.empty()) return get_complete_txid();
  Txid txid = examined_txid_;
  for (const auto& [id, chunk] : unavailable_) {
    if (!chunk.is_lost() && !damaged_ids_.contains(id)) txid = std::min(txid, chunk.birth_txid - 1);
  }
  return txid;
}

bool ChunkInventory::has_provisional_stamp(const fs::ChunkRecord& record) const {
  const auto* segment = find_stamped_segment(record.chunk.id.segment);
  return segment != nullptr && record.birth_txid <= segment->provisional_txid;
}

void ChunkInventory::record_damaged(ChunkId id, uint64_t reset_count) {
  if (reset_count == get_reset_count() && damaged_ids_.insert(id).second) {
    progress_made_.notify_all();
  }
}

bool ChunkInventory::is_held(const fs::ChunkRecord& record) const {
  const ChunkId id = record.chunk.id;
  if (unavailable_.contains(id)) return false;
  if (std::ranges::any_of(held_chunks_, [id](const auto& chunks) { return chunks.contains(id); })) {
    return true;
  }
  return (examined_txids_.contains(record.birth_txid) ||
          record.birth_txid <= get_examined_txid(id.segment)) &&
         !unproven_segments_.contains(id.segment);
}

void ChunkInventory::record_examined(TxidRange txids, uint64_t reset_count) {
  if (reset_count != get_reset_count()) return;
  examined_txids_.add_range(txids.base + 1, txids.last + 1);
  const Txid txid = examined_txids_.find_gap(1) - 1;
  if (std::exchange(examined_txid_, txid) == txid) return;
  absl::erase_if(examined_segments_, [&](const auto& entry) { return entry.second <= txid; });
  progress_made_.notify_all();
}

void ChunkInventory::record_examined(SegmentId id, TxidRange txids, uint64_t reset_count) {
  const Txid txid = get_examined_txid(id);
  if (reset_count == get_reset_count() && txids.base <= txid && txid < txids.last) {
    examined_segments_[id] = txids.last;
  }
}

void ChunkInventory::record_segment_change(SegmentId id, Txid txid) {
  if (get_stamped_txid(id) >= txid) return;
  unstamped_segments_[id] = std::max(unstamped_segments_[id], txid);
}

void ChunkInventory::record_held(const ChunkReference& chunk, Age age, uint64_t reset_count) {
  if (reset_count != get_reset_count()) return;
  forget_unavailable(chunk.id);
  held_chunks_[to_underlying(age)].add_chunk(chunk);
}

void ChunkInventory::record_unavailable(const fs::ChunkRecord& record, bool is_denied_by_all) {
  const auto [position, is_new] = unavailable_.try_emplace(
      record.chunk.id, UnavailableChunk{record.birth_txid, record.chunk.stored_size});
  UnavailableChunk& chunk = position->second;
  if (is_new) {
    chunk.record_time = runtime_.get_time();
    awaited_birth_txids_.insert(chunk.birth_txid);
    unavailable_bytes_ += chunk.stored_size;
    unstamped_segments_.try_emplace(record.chunk.id.segment);
  }
  if (chunk.is_lost()) return;
  chunk.denial_count = is_denied_by_all ? chunk.denial_count + 1 : 0;
  const auto verdict = lost_birth_txids_.find(record.chunk.id);
  if (verdict != lost_birth_txids_.end() && verdict->second == record.birth_txid) {
    chunk.denial_count = UnavailableChunk::kLostDenialCount;
  }
  if (!chunk.is_lost()) return;
  lost_birth_txids_[record.chunk.id] = record.birth_txid;
  has_unsaved_losses_ = true;
  awaited_birth_txids_.erase(awaited_birth_txids_.find(chunk.birth_txid));
  progress_made_.notify_all();
}

Duration ChunkInventory::get_unavailable_duration(ChunkId id) const {
  const auto chunk = unavailable_.find(id);
  return chunk == unavailable_.end() ? Duration() : runtime_.get_time() - chunk->second.record_time;
}

void ChunkInventory::forget_unavailable(ChunkId id) {
  has_unsaved_losses_ |= lost_birth_txids_.erase(id) > 0;
  damaged_ids_.erase(id);
  const auto node = unavailable_.extract(id);
  if (!node) return;
  const UnavailableChunk& chunk = node.mapped();
  if (!chunk.is_lost()) awaited_birth_txids_.erase(awaited_birth_txids_.find(chunk.birth_txid));
  unavailable_bytes_ -= chunk.stored_size;
  unstamped_segments_[id.segment] = table_.observe_txid();
  progress_made_.notify_all();
}

Task<> ChunkInventory::record_proven(SegmentId id) {
  unproven_segments_.erase(id);
  record_segment_change(id, table_.observe_txid());
  progress_made_.notify_all();
  // If the removal fails or is undone, the watermark applies to no file.
  if (unproven_segments_.empty()) std::ignore = co_await disk_.remove_file(kLegacyWatermarkPath);
}

Task<> ChunkInventory::check_all_stamps() {
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : files_.get_segments()) ids.push_back(id);
  co_await files_.check_stamps(ids);
}

// The ID of an aligned segment is random, but every volume numbers its packed segments alike.
const chunk::SegmentFiles::Segment* ChunkInventory::find_stamped_segment(SegmentId id) const {
  const auto segment = files_.get_segments().find(id);
  if (segment == files_.get_segments().end() || !segment->second.stamp) return nullptr;
  const chunk::SegmentStamp& stamp = *segment->second.stamp;
  const bool is_foreign = !chunk::is_aligned_segment(id) && stamp.volume != kNoVolume &&
                          stamp.volume != identity_.get_volume();
  return is_foreign ? nullptr : &segment->second;
}

Txid ChunkInventory::get_stamped_txid(SegmentId id) const {
  const auto* segment = find_stamped_segment(id);
  return segment == nullptr ? 0 : segment->stamp->txid;
}

Txid ChunkInventory::compute_stamp_txid(SegmentId id) const {
  Txid txid = get_examined_txid(id);
  for (auto chunk = unavailable_.lower_bound({id});
       chunk != unavailable_.end() && chunk->first.segment == id; ++chunk) {
    // Such a chunk's stamp stays provisional, and must cover it for the next record_damaged.
    if (damaged_ids_.contains(chunk->first)) continue;
    txid = std::min(txid, chunk->second.birth_txid - 1);
  }
  return txid;
}

void ChunkInventory::reset_to_stamps() {
  examined_txids_ = {};
  examined_txid_ = 0;
  examined_segments_.clear();
  held_chunks_ = {};
  damaged_ids_.clear();
  on_reset_();
}

Task<> ChunkInventory::save_stamps() {
  co_await files_.wait_for_stamps();
  while (true) {
    co_await runtime_.sleep_for(kStampInterval);
    if (has_unsaved_losses_) co_await save_lost_chunks();
    const uint64_t loss_count = files_.get_loss_count();
    std::vector<std::pair<SegmentId, Txid>> stamps;
    absl::erase_if(unstamped_segments_, [&](const auto& entry) {
      const auto [id, change_txid] = entry;
      if (unproven_segments_.contains(id)) return true;
      const Txid txid = compute_stamp_txid(id);
      if (txid != get_stamped_txid(id)) stamps.emplace_back(id, txid);
      return get_examined_txid(id) >= change_txid;
    });
    if (stamps.empty()) continue;
    co_await store_.sync_buffered_chunks();
    auto next = stamps.begin();
    const auto save_next_stamps = [&]() -> Task<> {
      while (next != stamps.end()) {
        const auto [id, txid] = *next++;
        const Status status = co_await save_stamp(id, txid, loss_count);
        if (status || status.has_error(ErrorCode::not_found)) continue;
        QFS_LOG(debug, "cannot stamp {}: {}", files_.get_path(id), status.error());
        unstamped_segments_.try_emplace(id);
      }
    };
    TaskScope writers;
    for (size_t index = 0; index < kConcurrentStampCount; ++index)
      writers.spawn(save_next_stamps());
    co_await writers.join_all();
  }
}

Task<Status> ChunkInventory::save_stamp(SegmentId id, Txid txid, uint64_t loss_count) {
  const auto [record, change_txid] = QFS_CO_TRY(co_await table_.find_segment(id));
  // Its file is about to be removed, and its generation is no longer known.
  if (record.is_sealed && record.chunk_count == 0 && chunk::is_aligned_segment(id)) co_return {};
  // A segment with `last_birth_txid` may be reopened. Frees rewrite its stamp no more than a final
  // one.
  if (record.is_sealed && record.last_birth_txid == 0 && txid >= change_txid) {
    txid = chunk::SegmentStamp::kFinalTxid;
  }
  const chunk::SegmentStamp stamp{.txid = txid,
                                  .volume = identity_.get_volume(),
                                  .generation = static_cast<uint8_t>(record.generation)};
  co_return co_await files_.write_stamp(id, stamp, loss_count);
}

Task<> ChunkInventory::save_lost_chunks() {
  absl::erase_if(lost_birth_txids_, [this](const auto& entry) {
    return entry.second <= examined_txid_ && !unavailable_.contains(entry.first);
  });
  std::vector<LostChunk> chunks;
  chunks.reserve(lost_birth_txids_.size());
  for (const auto& [id, birth_txid] : lost_birth_txids_) chunks.push_back({id, birth_txid});
  has_unsaved_losses_ = false;
  if (!co_await chunk::write_state_file(disk_, kLostChunksPath, encode_to_buffer(chunks))) {
    has_unsaved_losses_ = true;
  }
}

Task<> ChunkInventory::audit_stamps() {
  for (SegmentId last_id{};;) {
    co_await runtime_.sleep_for(kAuditInterval);
    const auto& segments = files_.get_segments();
    std::vector<SegmentId> ids;
    while (ids.size() < std::min(kAuditSegmentCount, segments.size())) {
      const auto next = segments.upper_bound(last_id);
      last_id = ids.emplace_back((next == segments.end() ? segments.begin() : next)->first);
    }
    co_await files_.check_stamps(ids);
    // Whatever changed one file has probably changed others.
    if (std::exchange(audited_loss_count_, files_.get_loss_count()) != files_.get_loss_count()) {
      co_await check_all_stamps();
    }
  }
}

}  // namespace quorumfs::replication
