#include "replication/chunks/chunk_backfiller.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/chunk_codec.h"
#include "chunk/state_file.h"

namespace quorumfs::replication {
namespace {

constexpr const char* kWatermarkPath = "chunks/backfill.state";
constexpr Duration kWatermarkInterval = 2s;

constexpr size_t kMaxPushedIdCount = 28'000;
constexpr size_t kMaxQueueSize = 65'536;
constexpr size_t kMaxUnavailableCount = 65'536;
constexpr size_t kMaxSuspectCount = 1024;
constexpr size_t kPageSize = 4096;

// A round of up to this size ends so soon that its order is not worth a probe of the sources.
constexpr uint64_t kMaxUnorderedSize = 8 * kMiB;

// A master outside the fastest majority applies a transaction before it has written the chunk.
// Fetching at once would double the load on exactly the master that is slow.
constexpr Duration kPushPollInterval = 50ms;
constexpr Duration kMaxPushDelay = 1s;

// A chunk can wait for one round and then take another.
constexpr Duration kMaxHealthyLag = 3 * kMaxPushDelay;

constexpr Duration kRetryInterval = 500ms;

}  // namespace

ChunkBackfiller::ChunkBackfiller(ChunkEnvironment environment, ChunkTableReader& table,
                                 chunk::ChunkStore& store, ChunkRestorer& restorer,
                                 GetChunkSources get_sources)
    : runtime_(environment.runtime),
      disk_(environment.disk),
      table_(table),
      store_(store),
      restorer_(restorer),
      copy_counter_(environment, store, std::move(get_sources), [this](const auto& record) {
        return record.birth_txid <= get_complete_txid() || was_pushed(record.chunk.id);
      }) {}

Task<> ChunkBackfiller::start_backfill() {
  examined_txid_ = (co_await chunk::decode_state_file<Txid>(disk_, kWatermarkPath)).value_or(0);
  request_diff();
  tasks_.spawn(save_watermarks());
  tasks_.spawn(run_rounds());
  tasks_.spawn(run_repairs());
}

Task<Status> ChunkBackfiller::track_push(ChunkId id, Task<Status> write) {
  ++active_push_count_;
  const absl::Cleanup finish_push = [this] { --active_push_count_; };
  QFS_CO_TRY(co_await write);
  last_push_time_ = runtime_.get_time();
  if (pushed_ids_.size() == kMaxPushedIdCount) older_pushed_ids_ = std::exchange(pushed_ids_, {});
  pushed_ids_.insert(id);
  co_return {};
}

void ChunkBackfiller::record_birth(const fs::ChunkRecord& record) {
  if (needs_diff_ || record.birth_txid <= examined_txid_ || was_pushed(record.chunk.id)) return;
  if (queue_.size() == kMaxQueueSize) return request_diff();
  if (queue_.empty()) queue_start_time_ = runtime_.get_time();
  queue_.push_back(record);
  birth_recorded_.notify_all();
}

void ChunkBackfiller::record_transaction() {
  recorded_txid_ = table_.observe_txid();
  if (round_ || has_new_births()) return;
  examined_txid_ = std::max(examined_txid_, recorded_txid_);
  progress_made_.notify_all();
}

void ChunkBackfiller::request_diff() {
  recorded_txid_ = table_.observe_txid();
  needs_diff_ = true;
  queue_.clear();
  birth_recorded_.notify_all();
}

void ChunkBackfiller::request_repair(ChunkId id) {
  if (suspect_ids_.size() < kMaxSuspectCount) suspect_ids_.insert(id);
  repair_requested_.notify_all();
}

Task<> ChunkBackfiller::wait_until_examined(Txid txid) {
  while (examined_txid_ < txid) co_await progress_made_.wait();
}

Task<> ChunkBackfiller::wait_for_data(Txid txid) {
  while (get_complete_txid() < txid) co_await progress_made_.wait();
  co_await store_.sync_buffered_chunks();
}

bool ChunkBackfiller::is_data_complete() const {
  if (needs_diff_ || !unavailable_.empty()) return false;
  return !round_ || (!round_->is_diff && runtime_.get_time() - round_->birth_time < kMaxHealthyLag);
}

uint64_t ChunkBackfiller::get_missing_count() const {
  return queue_.size() + (round_ ? round_->chunk_count : 0) + unavailable_.size();
}

bool ChunkBackfiller::was_pushed(ChunkId id) const {
  return pushed_ids_.contains(id) || older_pushed_ids_.contains(id);
}

Txid ChunkBackfiller::get_complete_txid() const {
  if (unavailable_.empty()) return examined_txid_;
  return std::min(examined_txid_, *unavailable_birth_txids_.begin() - 1);
}

Task<> ChunkBackfiller::run_rounds() {
  while (true) {
    while (!has_new_births()) co_await birth_recorded_.wait();
    const Txid target_txid = recorded_txid_;
    round_ = Round{.is_diff = std::exchange(needs_diff_, false), .birth_time = queue_start_time_};
    if (!round_->is_diff) {
      co_await restore_queued_chunks();
    } else if (const Status status = co_await restore_changed_chunks(target_txid); !status) {
      QFS_LOG(warning, "cannot diff the chunk table: {}", status.error());
      request_diff();
      co_await runtime_.sleep_for(kRetryInterval);
      continue;
    }
    round_.reset();
    examined_txid_ = std::max(examined_txid_, has_new_births() ? target_txid : recorded_txid_);
    progress_made_.notify_all();
  }
}

Task<> ChunkBackfiller::restore_queued_chunks() {
  Records records = std::exchange(queue_, {});
  co_await wait_for_pushes(records);
  co_await restore_in_order(records, ChunkRestorer::Priority::foreground);
}

// Removes from `records` the chunks that arrive while pushes keep arriving.
Task<> ChunkBackfiller::wait_for_pushes(Records& records) {
  const MonotonicTime deadline = runtime_.get_time() + kMaxPushDelay;
  while (!records.empty() && runtime_.get_time() < deadline) {
    round_->chunk_count = records.size();
    const MonotonicTime poll_time = runtime_.get_time();
    co_await runtime_.sleep_for(kPushPollInterval);
    std::erase_if(records,
                  [&](const fs::ChunkRecord& record) { return was_pushed(record.chunk.id); });
    if (active_push_count_ == 0 && last_push_time_ < poll_time) break;
  }
}

// Calls `visit_page(records, is_only_page)` for the unexamined chunks born up to `target_txid`.
template <typename Visitor>
Task<Status> ChunkBackfiller::visit_changed_chunks(Txid target_txid, Visitor visit_page) {
  std::optional<std::string> key = fs::get_chunk_key_range().begin;
  for (bool is_first_page = true; key; is_first_page = false) {
    Records page;
    while (key && page.size() < kPageSize) {
      auto changed = QFS_CO_TRY(co_await table_.diff_chunks(examined_txid_, *key));
      key = std::move(changed.resume_key);
      std::ranges::copy_if(changed.records, std::back_inserter(page), [&](const auto& record) {
        return record.birth_txid > examined_txid_ && record.birth_txid <= target_txid;
      });
    }
    round_->chunk_count = page.size();
    co_await visit_page(page, is_first_page && !key);
  }
  co_return {};
}

// A diff need not fit in memory, so it takes one pass for each copy count that occurs. Counts
// change between passes, so the last pass takes every chunk.
Task<Status> ChunkBackfiller::restore_changed_chunks(Txid target_txid) {
  constexpr auto kPriority = ChunkRestorer::Priority::background;
  size_t min_count = 1;
  size_t max_count = 1;
  absl::btree_set<size_t> higher_counts;
  bool is_finished = false;
  const auto restore_selected = [&](const Records& page, bool is_only_page) -> Task<> {
    is_finished = is_only_page;
    if (is_only_page) co_return co_await restore_in_order(page, kPriority);
    for (const auto& [count, records] : co_await copy_counter_.group_by_copy_count(page)) {
      if (count > max_count) higher_counts.insert(count);
      if (count >= min_count && count <= max_count) co_await restore_page(records, kPriority);
    }
  };
  while (true) {
    QFS_CO_TRY(co_await visit_changed_chunks(target_txid, restore_selected));
    if (is_finished) co_return {};
    if (higher_counts.size() <= 1) break;
    min_count = std::exchange(max_count, *higher_counts.begin()) + 1;
    higher_counts.clear();
  }
  co_return co_await visit_changed_chunks(
      target_txid, [&](const Records& page, bool) { return restore_page(page, kPriority); });
}

Task<> ChunkBackfiller::restore_in_order(const Records& records, ChunkRestorer::Priority priority) {
  uint64_t size = 0;
  for (const fs::ChunkRecord& record : records) size += record.chunk.stored_size;
  round_->chunk_count = records.size();
  auto groups = size > kMaxUnorderedSize ? co_await copy_counter_.group_by_copy_count(records)
                                         : ChunkCopyCounter::RecordsByCopyCount{{0, records}};
  for (auto& [copy_count, group] : groups) {
    for (std::span remaining(group); !remaining.empty();) {
      const std::span page = remaining.first(std::min(remaining.size(), kPageSize));
      std::ranges::sort(page, {}, [](const fs::ChunkRecord& record) { return record.chunk.id; });
      co_await restore_page(page, priority);
      round_->chunk_count -= page.size();
      remaining = remaining.subspan(page.size());
    }
  }
}

Task<> ChunkBackfiller::restore_page(std::span<const fs::ChunkRecord> records,
                                     ChunkRestorer::Priority priority) {
  while (unavailable_.size() >= kMaxUnavailableCount) co_await progress_made_.wait();
  const auto outcome = co_await restorer_.restore_chunks(records, priority);
  if (outcome.unavailable.empty()) co_return;
  QFS_LOG(warning, "no source has some missing chunks: chunk_count={} first: {}",
          outcome.unavailable.size(), chunk::format_chunk_id(outcome.unavailable.front().chunk.id));
  record_unavailable_chunks(outcome.unavailable);
}

void ChunkBackfiller::record_unavailable_chunks(const Records& records) {
  for (const fs::ChunkRecord& record : records) {
    if (unavailable_.emplace(record.chunk.id, record.birth_txid).second) {
      unavailable_birth_txids_.insert(record.birth_txid);
    }
  }
  repair_requested_.notify_all();
}

Task<> ChunkBackfiller::run_repairs() {
  while (true) {
    while (suspect_ids_.empty() && unavailable_.empty()) co_await repair_requested_.wait();
    // Most suspects were read just before they arrived, and the delay lets them arrive.
    const auto suspect_ids = std::exchange(suspect_ids_, {});
    co_await runtime_.sleep_for(kRetryInterval);
    co_await repair_chunks({suspect_ids.begin(), suspect_ids.end()});
    for (auto position = unavailable_.begin(); position != unavailable_.end();) {
      std::vector<ChunkId> ids;
      for (; position != unavailable_.end() && ids.size() < kMaxSuspectCount; ++position) {
        ids.push_back(position->first);
      }
      co_await repair_chunks(ids);
      position = unavailable_.upper_bound(ids.back());
    }
  }
}

// Takes each reference from the table, so a request with a forged one cannot overwrite anything.
Task<> ChunkBackfiller::repair_chunks(std::vector<ChunkId> ids) {
  const auto records = co_await table_.find_chunks(ids);
  if (!records) {
    QFS_LOG(warning, "cannot read the chunk table: {}", records.error());
    co_return;
  }
  // An ID that a round adds to `unavailable_` from here on may be newer than `records`.
  std::erase_if(ids, [this](ChunkId id) { return !unavailable_.contains(id); });
  const auto outcome =
      co_await restorer_.restore_chunks(*records, ChunkRestorer::Priority::foreground);
  for (const ChunkId id : ids) {
    if (const auto node = unavailable_.extract(id)) {
      unavailable_birth_txids_.erase(unavailable_birth_txids_.find(node.mapped()));
    }
  }
  record_unavailable_chunks(outcome.unavailable);
  progress_made_.notify_all();
}

Task<> ChunkBackfiller::save_watermarks() {
  for (Txid saved_txid = examined_txid_;; co_await runtime_.sleep_for(kWatermarkInterval)) {
    const Txid txid = std::max(saved_txid + 1, get_complete_txid());
    co_await wait_for_data(txid);
    // After a failure the file is old or invalid, and either only lengthens the next diff.
    if (co_await chunk::write_state_file(disk_, kWatermarkPath, encode_to_buffer(txid))) {
      saved_txid = txid;
    }
  }
}

}  // namespace quorumfs::replication
