#include "replication/chunks/chunk_backfiller.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kMaxQueueSize = 65'536;
constexpr size_t kMaxAwaitedCount = 65'536;
constexpr size_t kPageSize = 4096;
constexpr size_t kAnyCopyCount = SIZE_MAX;

// A round of up to this size ends so soon that its order is not worth a probe of the sources.
constexpr uint64_t kMaxUnorderedSize = 8 * kMiB;

// A master outside the fastest majority applies a transaction before it has written the chunk.
// Fetching at once would double the load on exactly the master that is slow.
constexpr Duration kPushPollInterval = 50ms;
constexpr Duration kMaxPushDelay = 1s;

// A chunk can wait for one round and then take another.
constexpr Duration kMaxHealthyLag = 3 * kMaxPushDelay;

// A check that is late shows that the process was not running. After an absence, the transactions
// that it missed take a moment to arrive.
constexpr Duration kLivenessCheckInterval = 100ms;
constexpr Duration kMaxLivenessCheckGap = 1s;
constexpr Duration kRejoinDuration = 200ms;

constexpr Duration kRetryInterval = 500ms;

}  // namespace

ChunkBackfiller::ChunkBackfiller(Runtime& runtime, Parts parts, std::function<bool()> is_live)
    : runtime_(runtime),
      table_(parts.table),
      store_(parts.store),
      inventory_(parts.inventory),
      restorer_(parts.restorer),
      copy_counter_(parts.copy_counter),
      is_live_(std::move(is_live)) {}

void ChunkBackfiller::start_backfill() {
  liveness_check_time_ = runtime_.get_time();
  request_diff();
  tasks_.spawn(detect_absences());
  tasks_.spawn(run_rounds());
}

Task<Status> ChunkBackfiller::track_push(ChunkId id, Task<Status> write) {
  ++active_push_count_;
  const absl::Cleanup finish_push = [this] { --active_push_count_; };
  const uint64_t reset_count = inventory_.get_reset_count();
  QFS_CO_TRY(co_await write);
  last_push_time_ = runtime_.get_time();
  inventory_.record_held(id, reset_count);
  co_return {};
}

void ChunkBackfiller::record_birth(const fs::ChunkRecord& record) {
  if (inventory_.is_held(record)) return;
  if (queue_.size() == kMaxQueueSize) request_diff();
  if (needs_diff_) {
    ++unqueued_.chunk_count;
    unqueued_.size += record.chunk.stored_size;
    return;
  }
  if (queue_.empty()) queue_start_time_ = runtime_.get_time();
  queue_.push_back(record);
  birth_recorded_.notify_all();
}

void ChunkBackfiller::record_transaction() {
  recorded_txid_ = table_.observe_txid();
  if (was_recently_absent()) missed_txid_ = recorded_txid_;
  if (!round_ && !has_new_births()) inventory_.record_examined(recorded_txid_);
}

void ChunkBackfiller::request_diff() {
  missed_txid_ = recorded_txid_ = table_.observe_txid();
  needs_diff_ = true;
  unqueued_.chunk_count += queue_.size();
  unqueued_.size += sum_stored_sizes(queue_);
  queue_.clear();
  birth_recorded_.notify_all();
}

bool ChunkBackfiller::is_up_to_date() const {
  if (needs_diff_ || was_recently_absent() || inventory_.get_examined_txid() < missed_txid_) {
    return false;
  }
  return !round_ || runtime_.get_time() - round_->start_time < kMaxHealthyLag;
}

ChunkBackfiller::Backlog ChunkBackfiller::get_backlog() const {
  Backlog backlog = round_ ? round_->backlog : Backlog{};
  backlog.chunk_count += queue_.size() + unqueued_.chunk_count;
  backlog.size += sum_stored_sizes(queue_) + unqueued_.size;
  if (round_ && round_->examined_size > 0) {
    const double ratio = static_cast<double>(backlog.size) / round_->examined_size;
    backlog.remaining_time =
        std::chrono::duration_cast<Duration>((runtime_.get_time() - round_->start_time) * ratio);
  }
  return backlog;
}

uint64_t ChunkBackfiller::get_queued_size() const {
  uint64_t size = round_ && !round_->is_diff ? round_->backlog.size : 0;
  for (const fs::ChunkRecord& record : queue_) {
    if (!inventory_.is_held(record)) size += record.chunk.stored_size;
  }
  return size;
}

bool ChunkBackfiller::was_recently_absent() const {
  const MonotonicTime now = runtime_.get_time();
  return !is_live_() || now > liveness_check_time_ + kMaxLivenessCheckGap ||
         now < absence_time_ + kRejoinDuration;
}

Task<> ChunkBackfiller::detect_absences() {
  while (true) {
    const MonotonicTime now = runtime_.get_time();
    if (!is_live_() || now > liveness_check_time_ + kMaxLivenessCheckGap) absence_time_ = now;
    liveness_check_time_ = now;
    co_await runtime_.sleep_for(kLivenessCheckInterval);
  }
}

Task<> ChunkBackfiller::run_rounds() {
  while (true) {
    while (!has_new_births()) co_await birth_recorded_.wait();
    const bool is_diff = std::exchange(needs_diff_, false);
    round_ = Round{recorded_txid_, is_diff, is_diff ? runtime_.get_time() : queue_start_time_,
                   std::exchange(unqueued_, {})};
    if (!is_diff) {
      co_await restore_queued_chunks();
    } else if (const Status status = co_await restore_changed_segments(); !status) {
      QFS_LOG(warning, "cannot diff the chunk table: {}", status.error());
      request_diff();
      co_await runtime_.sleep_for(kRetryInterval);
      continue;
    }
    inventory_.record_examined(has_new_births() ? round_->target_txid : recorded_txid_);
    round_.reset();
  }
}

Task<> ChunkBackfiller::restore_queued_chunks() {
  Records records = std::exchange(queue_, {});
  co_await wait_for_pushes(records);
  co_await restore_page(std::move(records), Priority::foreground, kAnyCopyCount);
}

// Removes from `records` the chunks that arrive while pushes keep arriving.
Task<> ChunkBackfiller::wait_for_pushes(Records& records) {
  const MonotonicTime deadline = runtime_.get_time() + kMaxPushDelay;
  for (bool are_pushes_arriving = true;;) {
    std::erase_if(records, [&](const auto& record) { return inventory_.is_held(record); });
    round_->backlog = {records.size(), sum_stored_sizes(records)};
    const MonotonicTime poll_time = runtime_.get_time();
    if (records.empty() || !are_pushes_arriving || poll_time >= deadline) break;
    // A chunk from before an absence is not pushed again. The pushes that do arrive may be repeated
    // until this master has caught up.
    if (inventory_.get_examined_txid() < missed_txid_) break;
    co_await runtime_.sleep_for(kPushPollInterval);
    are_pushes_arriving = active_push_count_ > 0 || last_push_time_ >= poll_time;
  }
}

// The chunks need not fit in memory, so it takes one pass over the segments for each copy count
// that occurs. The limit rises with each pass, so a count that changes affects only the order.
Task<Status> ChunkBackfiller::restore_changed_segments() {
  inventory_.begin_examination();
  // A buffered chunk reads as present, although it may be on its way to a file that was removed.
  co_await store_.get_buffer().wait_until_written();
  for (size_t max_copy_count = 1; max_copy_count != kAnyCopyCount;) {
    const std::vector<SegmentId> ids = QFS_CO_TRY(co_await find_unexamined_segments());
    size_t next_copy_count = kAnyCopyCount;
    for (auto id = ids.begin(); id != ids.end() && !inventory_.is_reset();) {
      const bool is_first_page = id == ids.begin();
      Records page;
      for (; id != ids.end() && page.size() < kPageSize; ++id) {
        std::ranges::copy(QFS_CO_TRY(co_await list_unexamined_chunks(*id)),
                          std::back_inserter(page));
      }
      const size_t limit = is_first_page && id == ids.end() ? kAnyCopyCount : max_copy_count;
      next_copy_count = std::min(
          next_copy_count, co_await restore_page(std::move(page), Priority::background, limit));
    }
    max_copy_count = next_copy_count;
  }
  co_return {};
}

// Also measures the backlog. A segment whose stamp is up to date costs no read of its chunk
// records.
Task<Result<std::vector<SegmentId>>> ChunkBackfiller::find_unexamined_segments() {
  std::vector<SegmentId> ids;
  Backlog backlog;
  const Txid base_txid = inventory_.get_examined_txid();
  for (std::optional<std::string> key = fs::get_segment_key_range().begin; key;) {
    auto changed = QFS_CO_TRY(co_await table_.diff_segments(base_txid, *key));
    key = std::move(changed.resume_key);
    for (const auto& [segment, change_txid] : changed.segments) {
      if (segment.chunk_count == 0) continue;
      inventory_.record_segment_change(segment.id, change_txid);
      const Txid examined_txid = inventory_.get_examined_txid(segment.id);
      if (examined_txid >= std::min(change_txid, round_->target_txid)) continue;
      Backlog part{segment.chunk_count, segment.stored_bytes};
      if (examined_txid > 0) {
        const Records records = QFS_CO_TRY(co_await list_unexamined_chunks(segment.id));
        part = {records.size(), sum_stored_sizes(records)};
      }
      if (part.chunk_count > 0) ids.push_back(segment.id);
      backlog.chunk_count += part.chunk_count;
      backlog.size += part.size;
    }
  }
  round_->backlog = backlog;
  co_return ids;
}

Task<Result<ChunkBackfiller::Records>> ChunkBackfiller::list_unexamined_chunks(SegmentId id) {
  Records records = QFS_CO_TRY(co_await table_.list_segment_chunks(
      id, inventory_.get_examined_txid(id), round_->target_txid));
  std::erase_if(records, [&](const auto& record) { return inventory_.is_held(record); });
  if (records.empty()) inventory_.record_examined(id, round_->target_txid);
  co_return records;
}

// `records` are all the unexamined chunks of their segments, up to the round's target. Restores
// those with at most `max_copy_count` copies, and returns the lowest count among the others.
Task<size_t> ChunkBackfiller::restore_page(Records records, Priority priority,
                                           size_t max_copy_count) {
  // A segment is examined up to the first birth among its remaining chunks, which lets a restart
  // resume in the middle of it.
  absl::btree_multiset<std::pair<SegmentId, Txid>> births;
  for (const fs::ChunkRecord& record : records) {
    births.insert({record.chunk.id.segment, record.birth_txid});
  }
  const auto record_progress = [&](const fs::ChunkRecord& record) {
    const SegmentId id = record.chunk.id.segment;
    births.erase(births.find({id, record.birth_txid}));
    const auto next = births.lower_bound({id, 0});
    const bool is_finished = next == births.end() || next->first != id;
    inventory_.record_examined(id, is_finished ? round_->target_txid : next->second - 1);
    Backlog& backlog = round_->backlog;
    backlog.chunk_count -= std::min<uint64_t>(backlog.chunk_count, 1);
    backlog.size -= std::min<uint64_t>(backlog.size, record.chunk.stored_size);
    round_->examined_size += record.chunk.stored_size;
  };

  ChunkCopyCounter::RecordsByCopyCount groups;
  if (max_copy_count != kAnyCopyCount || sum_stored_sizes(records) > kMaxUnorderedSize) {
    groups = co_await copy_counter_.group_by_copy_count(records);
  } else {
    groups[0] = std::move(records);
  }
  for (auto& [copy_count, group] : groups) {
    if (copy_count > max_copy_count) co_return copy_count;
    while (inventory_.get_unavailable_chunks().size() - inventory_.get_lost_count() >=
           kMaxAwaitedCount) {
      co_await inventory_.get_progress_notifier().wait();
    }
    std::ranges::sort(group, {}, [](const fs::ChunkRecord& record) { return record.chunk.id; });
    const auto outcome = co_await restorer_.restore_chunks(group, priority, record_progress);
    if (outcome.unavailable.empty()) continue;
    QFS_LOG(warning, "no source has some missing chunks: chunk_count={} first: {}",
            outcome.unavailable.size(),
            chunk::format_chunk_id(outcome.unavailable.front().chunk.id));
  }
  co_return kAnyCopyCount;
}

}  // namespace quorumfs::replication
