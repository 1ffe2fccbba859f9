#include "replication/chunks/chunk_backfiller.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kMaxQueueSize = 65'536;
constexpr size_t kMaxAwaitedCount = 65'536;
constexpr size_t kPageSize = 4096;
// One is listed and probed while the chunks of another are in transit.
constexpr size_t kConcurrentPageCount = 2;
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

using Backlog = ChunkBackfiller::Backlog;

Backlog measure_backlog(std::span<const fs::ChunkRecord> records) {
  return {records.size(), sum_stored_sizes(records)};
}

Backlog operator+(Backlog left, Backlog right) {
  return {left.chunk_count + right.chunk_count, left.size + right.size};
}

// Stops at zero.
Backlog operator-(Backlog left, Backlog right) {
  return {left.chunk_count - std::min(left.chunk_count, right.chunk_count),
          left.size - std::min(left.size, right.size)};
}

}  // namespace

void ChunkBackfiller::Round::set_segment_backlog(SegmentId id, Backlog part) {
  backlog = backlog - std::exchange(segments[id], part) + part;
}

ChunkBackfiller::ChunkBackfiller(Runtime& runtime, Parts parts, std::function<bool()> is_live,
                                 OnSegmentFound on_segment_found)
    : runtime_(runtime),
      table_(parts.table),
      store_(parts.store),
      inventory_(parts.inventory),
      restorer_(parts.restorer),
      copy_counter_(parts.copy_counter),
      is_live_(std::move(is_live)),
      on_segment_found_(std::move(on_segment_found)) {}

void ChunkBackfiller::start_backfill() {
  liveness_check_time_ = runtime_.get_time();
  restart_backfill();
  tasks_.spawn(detect_absences());
  tasks_.spawn(run_queue_rounds());
  tasks_.spawn(run_diffs());
  tasks_.spawn(run_gap_rounds());
}

Task<Status> ChunkBackfiller::track_push(ChunkReference chunk, Task<Status> write) {
  ++active_push_count_;
  const absl::Cleanup finish_push = [this] { --active_push_count_; };
  const uint64_t reset_count = inventory_.get_reset_count();
  QFS_CO_TRY(co_await write);
  last_push_time_ = runtime_.get_time();
  inventory_.record_held(chunk, ChunkInventory::Age::recent, reset_count);
  co_return {};
}

void ChunkBackfiller::record_birth(const fs::ChunkRecord& record) {
  if (inventory_.is_held(record)) return;
  if (queue_.empty()) queue_start_time_ = runtime_.get_time();
  queue_.push_back(record);
}

// Freed chunks leave the backlog at once, although their turn may be hours away.
void ChunkBackfiller::record_segment_change(const fs::SegmentRecord& segment) {
  if (gap_rounds_.empty()) return;
  Round& round = gap_rounds_.front();
  const auto part = round.segments.find(segment.id);
  if (part != round.segments.end() && part->second.chunk_count > segment.chunk_count) {
    round.set_segment_backlog(segment.id, {segment.chunk_count, segment.stored_bytes});
  }
}

void ChunkBackfiller::record_transaction() {
  queue_txids_.last = table_.observe_txid();
  if (was_recently_absent()) missed_txid_ = queue_txids_.last;
  if (queue_.size() > kMaxQueueSize) return request_diff();
  if (!queue_.empty()) return birth_recorded_.notify_all();
  inventory_.record_examined(queue_txids_, inventory_.get_reset_count());
  queue_txids_.base = queue_txids_.last;
}

void ChunkBackfiller::request_diff() {
  missed_txid_ = table_.observe_txid();
  if (!new_gap_) new_gap_ = Round{{.base = queue_txids_.base}, inventory_.get_reset_count()};
  new_gap_->txids.last = missed_txid_;
  new_gap_->backlog = new_gap_->backlog + measure_backlog(std::exchange(queue_, {}));
  queue_txids_ = {missed_txid_, missed_txid_};
  gap_added_.notify_all();
}

void ChunkBackfiller::restart_backfill() {
  new_gap_.reset();
  queue_txids_.base = 0;
  request_diff();
  inventory_.get_progress_notifier().notify_all();  // An outdated round may be waiting for it.
}

bool ChunkBackfiller::is_up_to_date() const {
  if (new_gap_ || was_recently_absent() || inventory_.get_examined_txid() < missed_txid_) {
    return false;
  }
  return !queue_round_ || runtime_.get_time() - queue_round_->start_time < kMaxHealthyLag;
}

ChunkBackfiller::Backlog ChunkBackfiller::get_backlog() const {
  Backlog backlog = measure_backlog(queue_);
  for (const auto* round : {&queue_round_, &new_gap_, &diffed_gap_}) {
    if (*round && !is_outdated(**round)) backlog = backlog + (*round)->backlog;
  }
  for (const Round& round : gap_rounds_) {
    if (!is_outdated(round)) backlog = backlog + round.backlog;
  }
  return backlog;
}

// New births do not add to a gap, so its own rate tells when it will be closed.
std::optional<Duration> ChunkBackfiller::estimate_remaining_time() const {
  const Round* round = queue_round_ ? &*queue_round_ : nullptr;
  if (!gap_rounds_.empty()) round = &gap_rounds_.front();
  if (round == nullptr || round->examined_size == 0) return std::nullopt;
  const double ratio = static_cast<double>(get_backlog().size) / round->examined_size;
  return std::chrono::duration_cast<Duration>((runtime_.get_time() - round->start_time) * ratio);
}

uint64_t ChunkBackfiller::get_queued_size() const {
  uint64_t size = queue_round_ ? queue_round_->backlog.size : 0;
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

Task<> ChunkBackfiller::run_queue_rounds() {
  while (true) {
    while (queue_.empty()) co_await birth_recorded_.wait();
    queue_round_ = Round{queue_txids_, inventory_.get_reset_count(), queue_start_time_};
    Round& round = *queue_round_;
    queue_txids_.base = queue_txids_.last;
    Records records = std::exchange(queue_, {});
    co_await wait_for_pushes(records);

    absl::btree_multiset<Txid> birth_txids;
    for (const fs::ChunkRecord& record : records) birth_txids.insert(record.birth_txid);
    const auto record_progress = [&](const fs::ChunkRecord& record) {
      const auto next = birth_txids.erase(birth_txids.find(record.birth_txid));
      if (next == birth_txids.begin() && next != birth_txids.end()) {
        inventory_.record_examined({round.txids.base, *next - 1}, round.reset_count);
      }
      round.backlog = round.backlog - measure_backlog({&record, 1});
      round.examined_size += record.chunk.stored_size;
    };
    co_await restore_by_copy_count(std::move(records), Priority::foreground, kAnyCopyCount,
                                   record_progress);
    inventory_.record_examined(round.txids, round.reset_count);
    queue_round_.reset();
  }
}

// Removes from `records` the chunks that arrive while pushes keep arriving.
Task<> ChunkBackfiller::wait_for_pushes(Records& records) {
  const MonotonicTime deadline = runtime_.get_time() + kMaxPushDelay;
  for (bool are_pushes_arriving = true;;) {
    std::erase_if(records, [&](const auto& record) { return inventory_.is_held(record); });
    queue_round_->backlog = measure_backlog(records);
    const MonotonicTime poll_time = runtime_.get_time();
    if (records.empty() || !are_pushes_arriving || poll_time >= deadline) break;
    // A chunk from before an absence is not pushed again. The pushes that do arrive may be repeated
    // until this master has caught up.
    if (queue_round_->txids.base < missed_txid_) break;
    co_await runtime_.sleep_for(kPushPollInterval);
    are_pushes_arriving = active_push_count_ > 0 || last_push_time_ >= poll_time;
  }
}

// A gap is measured as soon as it occurs, even if an earlier one will take hours.
Task<> ChunkBackfiller::run_diffs() {
  co_await store_.get_files().wait_for_stamps();
  while (true) {
    while (!new_gap_) co_await gap_added_.wait();
    diffed_gap_ = std::exchange(new_gap_, {});
    // A buffered chunk reads as present, although it may be on its way to a file that was removed.
    co_await store_.get_buffer().wait_until_written();
    Round round{diffed_gap_->txids, diffed_gap_->reset_count};
    while (!is_outdated(round)) {
      const Status status = co_await find_unexamined_segments(round);
      if (status) break;
      QFS_LOG(warning, "cannot diff the chunk table: {}", status.error());
      co_await runtime_.sleep_for(kRetryInterval);
    }
    diffed_gap_.reset();
    if (round.segments.empty()) {
      inventory_.record_examined(round.txids, round.reset_count);
    } else {
      gap_rounds_.push_back(std::move(round));
      gap_added_.notify_all();
    }
  }
}

// A segment that has an up-to-date stamp, or no file at all, costs no read of its chunk records.
Task<Status> ChunkBackfiller::find_unexamined_segments(Round& round) {
  for (std::optional<std::string> key = fs::get_segment_key_range().begin; key;) {
    auto changed = QFS_CO_TRY(co_await table_.diff_segments(round.txids.base, *key));
    key = std::move(changed.resume_key);
    for (const fs::SegmentState& state : changed.segments) {
      const fs::SegmentRecord& segment = state.record;
      const Txid change_txid = state.get_birth_bound();
      if (segment.chunk_count == 0) continue;
      on_segment_found_(segment);
      const Txid base_txid = std::max(round.txids.base, inventory_.get_examined_txid(segment.id));
      Backlog part;
      if (base_txid == 0 && !store_.get_files().get_segments().contains(segment.id)) {
        part = {segment.chunk_count, segment.stored_bytes};
      } else if (base_txid < std::min(change_txid, round.txids.last)) {
        part =
            measure_backlog(QFS_CO_TRY(co_await list_unexamined_chunks(segment.id, round.txids)));
      }
      if (part.chunk_count > 0) {
        round.set_segment_backlog(segment.id, part);
        continue;
      }
      if (base_txid < change_txid)
        inventory_.record_examined(segment.id, round.txids, round.reset_count);
      inventory_.record_segment_change(segment.id, change_txid);
    }
    if (round.backlog.size > diffed_gap_->backlog.size) diffed_gap_->backlog = round.backlog;
  }
  co_return {};
}

// The chunks need not fit in memory, so a round takes one pass over its segments for each copy
// count that occurs. The limit rises with each pass, so a count that changes affects only the
// order.
Task<> ChunkBackfiller::run_gap_rounds() {
  while (true) {
    while (gap_rounds_.empty()) co_await gap_added_.wait();
    Round& round = gap_rounds_.front();
    // The progress within a segment counts only once the earlier chunks are examined.
    while (inventory_.get_examined_txid() < round.txids.base && !is_outdated(round)) {
      co_await inventory_.get_progress_notifier().wait();
    }
    round.start_time = runtime_.get_time();
    size_t max_copy_count = round.backlog.chunk_count <= kPageSize ? kAnyCopyCount : 1;
    while (!round.segments.empty() && !is_outdated(round)) {
      std::vector<SegmentId> ids;
      for (const auto& [id, part] : round.segments) ids.push_back(id);
      std::span<const SegmentId> remaining_ids(ids);
      size_t next_copy_count = kAnyCopyCount;
      TaskScope workers;
      for (size_t index = 0; index < kConcurrentPageCount; ++index) {
        workers.spawn(restore_pages(round, remaining_ids, max_copy_count, next_copy_count));
      }
      co_await workers.join_all();
      max_copy_count = next_copy_count;
    }
    inventory_.record_examined(round.txids, round.reset_count);
    gap_rounds_.pop_front();
  }
}

// Takes its segments from `ids`. Lowers `next_copy_count` to that of each chunk that it leaves.
Task<> ChunkBackfiller::restore_pages(Round& round, std::span<const SegmentId>& ids,
                                      size_t max_copy_count, size_t& next_copy_count) {
  while (!ids.empty() && !is_outdated(round)) {
    size_t segment_count = 0;
    for (uint64_t count = 0; segment_count < ids.size() && count < kPageSize; ++segment_count) {
      count += std::max<uint64_t>(round.segments.at(ids[segment_count]).chunk_count, 1);
    }
    Records page;
    for (const SegmentId id : std::exchange(ids, ids.subspan(segment_count)).first(segment_count)) {
      const Result<Records> records = co_await list_unexamined_chunks(id, round.txids);
      if (!records) {
        QFS_LOG(warning, "cannot read the chunk table: {}", records.error());
        co_await runtime_.sleep_for(kRetryInterval);
        continue;  // The next pass tries again.
      }
      round.set_segment_backlog(id, measure_backlog(*records));
      page.insert(page.end(), records->begin(), records->end());
      if (!records->empty()) continue;
      round.segments.erase(id);
      inventory_.record_examined(id, round.txids, round.reset_count);
      inventory_.record_segment_change(id, round.txids.last);
    }
    const size_t copy_count = co_await restore_page(round, std::move(page), max_copy_count);
    next_copy_count = std::min(next_copy_count, copy_count);
  }
}

// `records` are all the unexamined chunks of their segments in the round.
Task<size_t> ChunkBackfiller::restore_page(Round& round, Records records, size_t max_copy_count) {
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
    inventory_.record_examined(
        id, {round.txids.base, is_finished ? round.txids.last : next->second - 1},
        round.reset_count);
    inventory_.record_segment_change(id, round.txids.last);
    round.examined_size += record.chunk.stored_size;
    round.set_segment_backlog(
        id, is_finished ? Backlog() : round.segments.at(id) - measure_backlog({&record, 1}));
    if (is_finished) round.segments.erase(id);
  };
  co_return co_await restore_by_copy_count(std::move(records), Priority::background, max_copy_count,
                                           record_progress);
}

Task<Result<ChunkBackfiller::Records>> ChunkBackfiller::list_unexamined_chunks(SegmentId id,
                                                                               TxidRange txids) {
  Records records = QFS_CO_TRY(co_await table_.list_segment_chunks(
      id, std::max(txids.base, inventory_.get_examined_txid(id)), txids.last));
  std::erase_if(records, [&](const auto& record) { return inventory_.is_held(record); });
  co_return records;
}

bool ChunkBackfiller::is_outdated(const Round& round) const {
  return round.reset_count != inventory_.get_reset_count();
}

// Restores the chunks with at most `max_copy_count` copies, and returns the lowest count among the
// others.
Task<size_t> ChunkBackfiller::restore_by_copy_count(Records records, Priority priority,
                                                    size_t max_copy_count,
                                                    ChunkRestorer::OnExamined on_examined) {
  if (records.empty()) co_return kAnyCopyCount;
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
    const auto outcome = co_await restorer_.backfill_chunks(group, priority, on_examined);
    if (outcome.unavailable.empty()) continue;
    QFS_LOG(warning, "no source has some missing chunks: chunk_count={} first: {}",
            outcome.unavailable.size(),
            chunk::format_chunk_id(outcome.unavailable.front().chunk.id));
  }
  co_return kAnyCopyCount;
}

}  // namespace quorumfs::replication
