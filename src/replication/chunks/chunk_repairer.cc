#include "replication/chunks/chunk_repairer.h"

#include <deque>

#include "base/log.h"
#include "base/text.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

using Priority = ChunkRestorer::Priority;

constexpr size_t kMaxSuspectCount = 1024;
constexpr Duration kRetryInterval = 500ms;
constexpr uint64_t kRetryCountPerLostRetry = 10;

constexpr size_t kScrubPageSize = 2048;
constexpr size_t kConcurrentScrubPageCount = 2;
constexpr int kScrubRetryCount = 2;
constexpr size_t kMaxProblemCount = 100;

// A scrub stops repairing once this many consecutive checks, one per kRetryInterval, have found the
// disk full.
constexpr int kFullDiskCheckCount = 10;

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

Task<> ChunkRepairer::wait_until_disk_full() {
  for (int full_count = 0; full_count < kFullDiskCheckCount;) {
    co_await runtime_.sleep_for(kRetryInterval);
    const bool is_full = co_await is_disk_full_();
    full_count = is_full ? full_count + 1 : 0;
  }
}

// Cancels `wait` and returns false if the disk stays full before it has finished.
Task<bool> ChunkRepairer::wait_unless_disk_full(Task<> wait) {
  bool has_finished = false;
  Notifier ended;
  const auto run_task = [&](Task<> task, bool is_wait) -> Task<> {
    co_await task;
    has_finished |= is_wait;
    ended.notify_all();
  };
  TaskScope tasks;
  tasks.spawn(run_task(std::move(wait), /*is_wait=*/true));
  tasks.spawn(run_task(wait_until_disk_full(), /*is_wait=*/false));
  co_await ended.wait();
  co_return has_finished;
}

Task<Status> ChunkRepairer::scrub_table(ScrubProgress& progress) {
  const Txid txid = table_.observe_txid();
  bool has_space = co_await wait_unless_disk_full(wait_until_examined(txid));
  // Backfill refills a file that has lost its stamp.
  const uint64_t reset_count = inventory_.get_reset_count();
  const uint64_t fetched_count = restorer_.get_fetched_count();
  co_await inventory_.check_all_stamps();
  if (has_space) has_space = co_await wait_unless_disk_full(wait_until_examined(txid));
  if (inventory_.get_reset_count() != reset_count) {
    progress.repaired_count += restorer_.get_fetched_count() - fetched_count;
  }
  if (!has_space) co_return co_await verify_table({}, txid, progress);

  const auto wait_for_outcome = [](PageRepair& page) -> Task<> {
    while (!page.outcome) co_await page.finished.wait();
  };
  std::deque<std::shared_ptr<PageRepair>> pages;
  for (std::optional<ChunkId> next = ChunkId();;) {
    while (next && pages.size() < kConcurrentScrubPageCount) {
      Records records = QFS_CO_TRY(co_await table_.list_chunks(*next, kScrubPageSize));
      if (records.empty()) {
        next.reset();
        break;
      }
      const ChunkId first = std::exchange(*next, chunk::get_next_id(records.back().chunk));
      std::erase_if(records, [&](const auto& record) { return record.birth_txid > txid; });
      // The repair outlives a scrub that stops waiting for it, so no write or sync is cancelled.
      pages.push_back(std::make_shared<PageRepair>(first, std::move(records)));
      tasks_.spawn(repair_page(pages.back()));
    }
    if (pages.empty()) co_return {};
    const std::shared_ptr<PageRepair> page = std::move(pages.front());
    pages.pop_front();
    has_space = co_await wait_unless_disk_full(wait_for_outcome(*page));
    if (!has_space) co_return co_await verify_table(page->first, txid, progress);
    const Records& records = page->records;
    const ChunkRestorer::Outcome& outcome = *page->outcome;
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

// Scrubs the chunks from `first` on that were born up to `txid`, without repairing any.
Task<Status> ChunkRepairer::verify_table(ChunkId first, Txid txid, ScrubProgress& progress) {
  uint64_t missing_count = 0;
  uint64_t missing_size = 0;
  while (true) {
    Records records = QFS_CO_TRY(co_await table_.list_chunks(first, kScrubPageSize));
    if (records.empty()) break;
    first = chunk::get_next_id(records.back().chunk);
    std::erase_if(records, [&](const auto& record) { return record.birth_txid > txid; });
    const Records missing = co_await restorer_.verify_chunks(records);
    progress.chunk_count += records.size() - missing.size();
    progress.chunk_bytes += sum_stored_sizes(records) - sum_stored_sizes(missing);
    std::vector<ChunkId> ids;
    for (const fs::ChunkRecord& record : missing) ids.push_back(record.chunk.id);
    // Omits those that were freed meanwhile.
    const Records listed = QFS_CO_TRY(co_await table_.find_chunks(ids));
    missing_count += listed.size();
    missing_size += sum_stored_sizes(listed);
  }
  if (missing_count > 0) {
    add_problem(progress,
                fmt::format("the disk is too full to fetch {} missing or damaged chunks ({})",
                            missing_count, format_size(missing_size)));
  }
  co_return {};
}

Task<> ChunkRepairer::repair_page(std::shared_ptr<PageRepair> page) {
  page->outcome = co_await restore_with_retries(page->records);
  page->finished.notify_all();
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
