#include "fs/operations/result_table.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxWindowSize = 1 << 20;  // In sequences.
constexpr size_t kMaxErasedRecordCount = 64;  // In one step.

// Of the results in one record, each counted with the largest encoding of its other fields.
// It is small because each transaction rewrites the window of each of its sessions.
constexpr size_t kMaxBatchSize = 512;
constexpr size_t kResultOverhead = 13;

using ResultBatch = std::vector<StoredResult>;

Status check_sequence(uint64_t sequence, uint64_t floor) {
  if (sequence < floor || sequence == UINT64_MAX) {
    return make_error(ErrorCode::invalid_argument,
                      "sequence is out of range: sequence={} sequence_floor={}", sequence, floor);
  }
  return sequence - floor < kMaxWindowSize ? Status() : ErrorCode::retry;
}

auto find_position(ResultBatch& results, uint64_t sequence) {
  if (results.empty() || results.back().sequence < sequence) return results.end();
  return std::ranges::lower_bound(results, sequence, {}, &StoredResult::sequence);
}

std::optional<OperationResult> find_result(Reader& reader, ResultBatch& results,
                                           uint64_t sequence) {
  const auto position = find_position(results, sequence);
  if (position == results.end() || position->sequence != sequence) return std::nullopt;
  return reader.decode_value<OperationResult>(position->encoded_result);
}

std::optional<OperationResult> find_spilled_result(Reader& reader, const RequestId& id) {
  std::optional<OperationResult> result;
  const Key prefix = make_key(id.session, SessionPart::spilled_results);
  reader.scan_prefix(prefix, Key(prefix, id.sequence), [&](KeyParser key, std::string_view value) {
    key.read_integer();
    if (const uint64_t first_sequence = key.read_integer(); first_sequence > id.sequence) {
      return true;
    }
    auto results = reader.decode_value<ResultBatch>(value);
    if (results) result = find_result(reader, *results, id.sequence);
    return !result;
  });
  return result;
}

// Erases a bounded number of the spilled records below `floor`. Returns the last sequence of the
// first record that remains, or zero.
uint64_t erase_spilled_results(Transaction& transaction, SessionId session, uint64_t floor) {
  const Key prefix = make_key(session, SessionPart::spilled_results);
  absl::InlinedVector<std::pair<uint64_t, uint64_t>, kMaxErasedRecordCount> erased;
  uint64_t first_remaining = 0;
  transaction.scan_prefix(prefix, [&](KeyParser key, std::string_view) {
    const uint64_t last_sequence = key.read_integer();
    if (last_sequence >= floor || erased.size() == kMaxErasedRecordCount) {
      first_remaining = last_sequence;
      return false;
    }
    erased.emplace_back(last_sequence, key.read_integer());
    return true;
  });
  for (const auto& [last, first] : erased) transaction.erase_record(Key(prefix, last, first));
  return first_remaining;
}

// Drops the results below the floor, and spills full batches until the rest fits into one record.
void shrink_window(Transaction& transaction, SessionId session, ResultWindow& window) {
  auto batch_begin = find_position(window.results, window.sequence_floor);
  size_t batch_size = 0;
  for (auto result = batch_begin; result != window.results.end(); ++result) {
    const size_t size = result->encoded_result.size() + kResultOverhead;
    batch_size += size;
    if (batch_size <= kMaxBatchSize || result == batch_begin) continue;

    const ResultBatch batch{std::move_iterator(batch_begin), std::move_iterator(result)};
    const uint64_t last = batch.back().sequence;
    transaction.put_value(
        make_key(session, SessionPart::spilled_results, last, batch.front().sequence), batch);
    if (window.first_spilled_sequence == 0 || last < window.first_spilled_sequence) {
      window.first_spilled_sequence = last;
    }
    window.last_spilled_sequence = std::max(window.last_spilled_sequence, last);
    batch_begin = result;
    batch_size = size;
  }
  window.results.erase(window.results.begin(), batch_begin);
}

}  // namespace

UnusedSequences::UnusedSequences(const ResultWindow& window)
    : last_used_sequence_(std::max(window.last_spilled_sequence,
                                   window.results.empty() ? 0 : window.results.back().sequence)) {}

bool UnusedSequences::contains_sequence(uint64_t sequence) const {
  if (sequence > last_used_sequence_) return true;
  return last_used_sequence_ - sequence < kTrackedCount && is_unused_[sequence % kTrackedCount];
}

void UnusedSequences::remove_sequence(uint64_t sequence) {
  if (sequence > last_used_sequence_) {
    const uint64_t distance = std::min(sequence - last_used_sequence_, kTrackedCount);
    for (uint64_t skipped = sequence - distance + 1; skipped < sequence; ++skipped) {
      is_unused_[skipped % kTrackedCount] = true;
    }
    last_used_sequence_ = sequence;
  }
  is_unused_[sequence % kTrackedCount] = false;
}

OperationResult ResultTable::run_once(Transaction& transaction, const RequestId& id,
                                      absl::FunctionRef<OperationResult()> run_request) {
  auto cached = windows_.find(id.session);
  if (cached == windows_.end()) {
    auto stored = transaction.find_value<ResultWindow>(make_key(id.session, SessionPart::results));
    if (transaction.has_misses()) return run_request();  // Only to collect its misses too.
    cached = windows_.emplace(id.session, CachedWindow{stored.value_or(ResultWindow())}).first;
  }
  auto& [window, unused_sequences, is_dirty] = cached->second;
  const uint64_t floor = std::max(window.sequence_floor, id.sequence_floor);
  QFS_TRY(check_sequence(id.sequence, floor));
  if (!unused_sequences.contains_sequence(id.sequence)) {
    std::optional<OperationResult> stored = find_result(transaction, window.results, id.sequence);
    if (!stored && id.sequence <= window.last_spilled_sequence) {
      stored = find_spilled_result(transaction, id);
    }
    if (stored) return std::move(*stored);
  }

  OperationResult result = run_request();
  if (result.has_error(ErrorCode::retry)) return result;
  uint64_t first_spilled = window.first_spilled_sequence;
  if (first_spilled != 0 && first_spilled < floor) {
    first_spilled = erase_spilled_results(transaction, id.session, floor);
  }
  if (transaction.has_misses()) return result;

  // Nothing can fail from here on, so the window needs no undo log.
  unused_sequences.remove_sequence(id.sequence);
  window.sequence_floor = floor;
  window.first_spilled_sequence = first_spilled;
  auto owned_changes = result ? std::exchange(result->owned_changes, std::nullopt) : std::nullopt;
  window.results.insert(find_position(window.results, id.sequence),
                        {id.sequence, encode_to_string(result)});
  if (result) result->owned_changes = std::move(owned_changes);
  if (!std::exchange(is_dirty, true)) dirty_sessions_.push_back(id.session);
  return result;
}

void ResultTable::flush_results(Transaction& transaction) {
  for (const SessionId session : dirty_sessions_) {
    if (!transaction.find_session_owner(session)) {
      windows_.erase(session);
      continue;
    }
    auto& [window, unused_sequences, is_dirty] = windows_.at(session);
    is_dirty = false;
    shrink_window(transaction, session, window);
    transaction.put_value(make_key(session, SessionPart::results), window);
  }
  dirty_sessions_.clear();
}

bool remove_session_results(Transaction& transaction, SessionId session) {
  transaction.erase_record(make_key(session, SessionPart::results));
  return erase_spilled_results(transaction, session, UINT64_MAX) == 0;
}

}  // namespace quorumfs::fs
