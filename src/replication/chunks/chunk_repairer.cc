#include "replication/chunks/chunk_repairer.h"

#include "base/log.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

using Priority = ChunkRestorer::Priority;

constexpr size_t kMaxSuspectCount = 1024;
constexpr Duration kRetryInterval = 500ms;
constexpr uint64_t kRetryCountPerLostRetry = 10;

constexpr size_t kScrubPageSize = 2048;
constexpr int kScrubRetryCount = 2;
constexpr size_t kMaxProblemCount = 100;

void add_problem(ScrubProgress& progress, std::string problem) {
  if (progress.problems.size() < kMaxProblemCount) progress.problems.push_back(std::move(problem));
}

}  // namespace

void ChunkRepairer::start_repairs() {
  tasks_.spawn(run_repairs());
  tasks_.spawn(prove_legacy_segments());
}

void ChunkRepairer::request_repair(ChunkId id) {
  if (suspect_ids_.size() < kMaxSuspectCount) suspect_ids_.insert(id);
}

Task<> ChunkRepairer::scrub_chunks(ScrubProgress& progress) {
  if (const Status status = co_await scrub_table(progress); !status) {
    add_problem(progress, fmt::format("cannot read the chunk table: {}", status.error()));
  }
}

Task<> ChunkRepairer::run_repairs() {
  for (uint64_t retry_number = 1;; ++retry_number) {
    co_await runtime_.sleep_for(kRetryInterval);
    std::vector<ChunkId> ids;
    for (const ChunkId id : std::exchange(suspect_ids_, {})) {
      if (!inventory_.get_unavailable_chunks().contains(id)) ids.push_back(id);
    }
    if (!ids.empty()) co_await repair_chunks(std::move(ids));
    const uint64_t lost_count = inventory_.get_lost_count();
    co_await retry_unavailable_chunks(retry_number % kRetryCountPerLostRetry == 0);
    if (inventory_.get_lost_count() > lost_count) {
      QFS_LOG(error, "no master has some of the missing chunks: chunk_count={}",
              inventory_.get_lost_count());
    }
  }
}

Task<> ChunkRepairer::retry_unavailable_chunks(bool includes_lost) {
  const auto& chunks = inventory_.get_unavailable_chunks();
  for (auto position = chunks.begin(); position != chunks.end();) {
    std::vector<ChunkId> ids;
    for (; position != chunks.end() && ids.size() < kMaxSuspectCount; ++position) {
      if (includes_lost || !position->second.is_lost()) ids.push_back(position->first);
    }
    if (ids.empty()) break;
    co_await repair_chunks(ids);
    position = chunks.upper_bound(ids.back());
  }
}

// Takes each reference from the table, so a request with a forged one cannot overwrite anything.
Task<> ChunkRepairer::repair_chunks(std::vector<ChunkId> ids) {
  const auto& unavailable = inventory_.get_unavailable_chunks();
  // A chunk that becomes unavailable from here on may be newer than `records`.
  absl::btree_set<ChunkId> freed_ids;
  for (const ChunkId id : ids) {
    if (unavailable.contains(id)) freed_ids.insert(id);
  }
  Result<Records> records = co_await table_.find_chunks(ids);
  if (!records) {
    QFS_LOG(warning, "cannot read the chunk table: {}", records.error());
    co_return;
  }
  for (const fs::ChunkRecord& record : *records) freed_ids.erase(record.chunk.id);
  for (const ChunkId id : freed_ids) inventory_.forget_unavailable(id);
  // Backfill is on its way to the others, and a second fetch would waste the link.
  std::erase_if(*records, [&](const fs::ChunkRecord& record) {
    return record.birth_txid > inventory_.get_examined_txid(record.chunk.id.segment) &&
           !unavailable.contains(record.chunk.id);
  });
  co_await restorer_.restore_chunks(*records, Priority::foreground);
}

Task<> ChunkRepairer::prove_legacy_segments() {
  const auto& ids = inventory_.get_unproven_segments();
  if (ids.empty()) co_return;
  QFS_LOG(info, "verifying the file data of an earlier release: segment_count={}", ids.size());
  while (!ids.empty()) {
    const SegmentId id = *ids.begin();
    co_await wait_until_examined(inventory_.get_legacy_txid());
    const uint64_t reset_count = inventory_.get_reset_count();
    const auto records = co_await table_.list_segment_chunks(id, 0, inventory_.get_legacy_txid());
    if (!records) {
      co_await runtime_.sleep_for(kRetryInterval);
      continue;
    }
    co_await restorer_.restore_chunks(*records, Priority::background);
    if (inventory_.get_reset_count() == reset_count) co_await inventory_.record_proven(id);
  }
  QFS_LOG(info, "verified the file data of an earlier release");
}

Task<> ChunkRepairer::wait_until_examined(Txid txid) {
  while (inventory_.get_examined_txid() < txid) co_await inventory_.get_progress_notifier().wait();
}

Task<Status> ChunkRepairer::scrub_table(ScrubProgress& progress) {
  const Txid txid = table_.observe_txid();
  co_await wait_until_examined(txid);
  // Backfill refills a file that has lost its stamp.
  const uint64_t reset_count = inventory_.get_reset_count();
  const uint64_t fetched_count = restorer_.get_fetched_count();
  co_await inventory_.check_all_stamps();
  co_await wait_until_examined(txid);
  if (inventory_.get_reset_count() != reset_count) {
    progress.repaired_count += restorer_.get_fetched_count() - fetched_count;
  }

  for (ChunkId first;;) {
    Records records = QFS_CO_TRY(co_await table_.list_chunks(first, kScrubPageSize));
    if (records.empty()) co_return {};
    first = chunk::get_next_id(records.back().chunk);
    std::erase_if(records, [&](const auto& record) { return record.birth_txid > txid; });
    const auto outcome = co_await restore_with_retries(records);
    progress.chunk_count += records.size();
    progress.chunk_bytes += sum_stored_sizes(records);
    progress.repaired_count += outcome.fetched_count;
    for (const fs::ChunkRecord& record : outcome.unavailable) {
      const ChunkId id = record.chunk.id;
      const auto listed = QFS_CO_TRY(co_await table_.find_chunks({&id, 1}));
      if (listed.empty()) continue;  // It was freed meanwhile.
      add_problem(progress, "no good copy of chunk: " + chunk::format_chunk_id(id));
    }
  }
}

// A source that has just restarted or is briefly busy does not make a chunk lost.
Task<ChunkRestorer::Outcome> ChunkRepairer::restore_with_retries(const Records& records) {
  auto outcome = co_await restorer_.restore_chunks(records, Priority::background);
  for (int count = 0; count < kScrubRetryCount && !outcome.unavailable.empty(); ++count) {
    co_await runtime_.sleep_for(kRetryInterval);
    std::ranges::sort(outcome.unavailable, {}, [](const auto& record) { return record.chunk.id; });
    auto retried = co_await restorer_.restore_chunks(outcome.unavailable, Priority::background);
    retried.fetched_count += outcome.fetched_count;
    outcome = std::move(retried);
  }
  co_return outcome;
}

}  // namespace quorumfs::replication
