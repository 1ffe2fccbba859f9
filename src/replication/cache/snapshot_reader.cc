#include "replication/cache/snapshot_reader.h"

#include <algorithm>

#include "btree/key_range.h"

namespace quorumfs::replication {
namespace {

// Neighboring keys usually share a range, so each round loads only a few, evenly spaced.
constexpr size_t kMaxFillsPerRound = 8;

const btree::DiffRecord* find_in_range(const RecordRange& range, std::string_view key) {
  const size_t index = find_lower_bound(range, key);
  const bool is_found = index < range.records.size() && range.records[index].key == key;
  return is_found ? &range.records[index] : nullptr;
}

}  // namespace

std::shared_ptr<RangeCache> SnapshotRanges::find_ranges(Txid snapshot_txid) {
  const auto snapshot = std::ranges::find_if(
      snapshots_, [&](const auto& candidate) { return candidate.first == snapshot_txid; });
  if (snapshot == snapshots_.end()) return nullptr;
  snapshots_.splice(snapshots_.begin(), snapshots_, snapshot);
  return snapshot->second;
}

std::shared_ptr<RangeCache> SnapshotRanges::add_ranges(Txid snapshot_txid) {
  if (auto ranges = find_ranges(snapshot_txid)) return ranges;
  if (snapshots_.size() == kMaxSnapshotCount) snapshots_.pop_back();
  snapshots_.emplace_front(
      snapshot_txid, std::make_shared<RangeCache>(capacity_ / kMaxSnapshotCount, use_numbers_));
  return snapshots_.front().second;
}

uint64_t SnapshotRanges::get_size() const {
  uint64_t size = 0;
  for (const auto& [txid, ranges] : snapshots_) size += ranges->get_size();
  return size;
}

std::optional<btree::RecordView> SnapshotReader::find_record(std::string_view key) {
  // A record that is older than the snapshot is valid even if its neighbors have changed.
  const auto [state, live_range] = live_ranges_.find_range(key);
  const btree::DiffRecord* record =
      state == RangeCache::State::readable ? find_in_range(*live_range, key) : nullptr;
  if (record == nullptr || record->txid > txid_) {
    const RecordRange* range = find_valid_range(key);
    record = range != nullptr ? find_in_range(*range, key) : nullptr;
  }
  if (record == nullptr) return std::nullopt;
  return btree::RecordView{record->key, record->value, record->txid};
}

void SnapshotReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  while (btree::is_before_end(begin, end)) {
    const RecordRange* range = find_valid_range(begin);
    if (range == nullptr) return;
    for (size_t index = find_lower_bound(*range, begin); index < range->records.size(); ++index) {
      const btree::DiffRecord& record = range->records[index];
      if (!btree::is_before_end(record.key, end)) return;
      if (!visitor({record.key, record.value, record.txid})) return;
    }
    if (range->keys.end.empty()) return;
    begin = range->keys.end;
  }
}

Task<Status> SnapshotReader::load_misses() {
  if (!live_pin_.is_linked()) live_ranges_.add_pin(live_pin_);
  std::vector<Task<Status>> loads;
  loads.push_back(filler_.load_ranges(std::exchange(absent_keys_, {})));
  std::vector<std::string> keys = std::exchange(changed_keys_, {});
  if (!keys.empty() && !own_ranges_) own_ranges_ = snapshots_.add_ranges(txid_);
  if (own_ranges_ && !own_pin_.is_linked()) own_ranges_->add_pin(own_pin_);
  std::ranges::sort(keys);
  const size_t stride = (keys.size() + kMaxFillsPerRound - 1) / kMaxFillsPerRound;
  for (size_t index = 0; index < keys.size(); index += stride) {
    loads.push_back(load_changed_range(std::move(keys[index])));
  }
  return run_concurrently(std::move(loads));
}

const RecordRange* SnapshotReader::find_valid_range(std::string_view key) {
  if (const RecordRange* range = own_ranges_ ? own_ranges_->find_range(key).range : nullptr) {
    return range;
  }
  const auto [state, range] = live_ranges_.find_range(key);
  const bool is_readable = state == RangeCache::State::readable;
  if (is_readable && range->change_txid <= txid_) return range;
  (is_readable ? changed_keys_ : absent_keys_).emplace_back(key);
  return nullptr;
}

Task<Status> SnapshotReader::load_changed_range(std::string key) {
  RecordRange range = QFS_CO_TRY(co_await filler_.fetch_snapshot_range(txid_, key));
  if (own_ranges_->find_range(key).range != nullptr) co_return {};
  range.change_txid = range.txid = 0;
  own_ranges_->insert_range(std::move(range), key);
  co_return {};
}

}  // namespace quorumfs::replication
