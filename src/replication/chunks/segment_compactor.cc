#include "replication/chunks/segment_compactor.h"

#include "base/log.h"
#include "replication/chunks/chunk_cursor.h"

namespace quorumfs::replication {
namespace {

// Lets a deletion free the rest of the segment, and a new seal reach the file's stamp.
constexpr Duration kRoundDelay = 5s;
constexpr size_t kMaxPlanCount = 64;  // Segments that wait for one checkpoint.
constexpr uint64_t kMinReleasedSize = 256 * kKiB;

// A copy must release a fifth of the file, so all copies together write at most four times its
// size.
bool is_worth_compacting(uint64_t allocated_size, uint64_t live_size) {
  return allocated_size >= live_size + std::max(allocated_size / 5, kMinReleasedSize);
}

}  // namespace

void SegmentCompactor::add_candidate(SegmentId id) {
  candidates_.insert(id);
  candidate_added_.notify_all();
}

Task<> SegmentCompactor::run_rounds() {
  std::ignore = co_await files_.remove_compaction_file();
  co_await files_.wait_for_stamps();
  while (true) {
    while (candidates_.empty()) co_await candidate_added_.wait();
    absl::btree_set<SegmentId> ids = std::exchange(candidates_, {});
    co_await runtime_.sleep_for(kRoundDelay);
    co_await run_round(std::move(ids));
  }
}

Task<> SegmentCompactor::run_round(absl::btree_set<SegmentId> ids) {
  for (auto next = ids.begin(); next != ids.end();) {
    std::vector<std::pair<SegmentId, chunk::SegmentMap>> plans;
    for (; next != ids.end() && plans.size() < kMaxPlanCount; ++next) {
      auto map = co_await plan_compaction(*next);
      if (!map) record_failure(*next, map.error());
      if (map && map->has_value()) plans.emplace_back(*next, std::move(**map));
    }
    if (plans.empty()) continue;
    co_await wait_until_releasable_();
    for (const auto& [id, map] : plans) {
      const Status status = co_await files_.compact_segment(id, map);
      if (status || status.has_error(ErrorCode::retry)) {
        add_candidate(id);  // The copy also has the chunks that were freed after the plan.
      } else {
        record_failure(id, status.error());
      }
    }
  }
}

Task<Result<std::optional<chunk::SegmentMap>>> SegmentCompactor::plan_compaction(SegmentId id) {
  std::optional<chunk::SegmentMap> map;
  if (!files_.is_final(id)) co_return map;
  const uint64_t allocated_size = QFS_CO_TRY(co_await files_.get_allocated_size(id));
  const fs::SegmentRecord segment = QFS_CO_TRY(co_await table_.find_segment(id)).record;
  if (!segment.is_sealed || segment.chunk_count == 0 ||
      !is_worth_compacting(allocated_size, segment.stored_bytes)) {
    co_return map;
  }
  map.emplace();
  ChunkCursor cursor(table_, id);
  for (uint64_t offset = 0;;) {
    const auto next_chunk = QFS_CO_TRY(co_await cursor.find_next_chunk(offset));
    if (!next_chunk) break;
    offset = next_chunk->id.offset + next_chunk->stored_size;
    map->add_range(next_chunk->id.offset, offset);
  }
  if (!is_worth_compacting(allocated_size, map->get_moved_size())) map.reset();
  co_return map;
}

// The next release in the segment, or a scrub, makes it a candidate again.
void SegmentCompactor::record_failure(SegmentId id, const Error& error) {
  if (error.code == ErrorCode::not_found) return;
  QFS_LOG(warning, "cannot compact a segment: path={} error={}", files_.get_path(id), error);
}

}  // namespace quorumfs::replication
