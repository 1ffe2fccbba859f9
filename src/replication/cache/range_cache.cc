#include "replication/cache/range_cache.h"

#include "base/units.h"
#include "btree/key_range.h"

namespace quorumfs::replication {
namespace {

// A range that grows beyond this size is split, so that its parts can be evicted separately and an
// insertion moves few records.
constexpr uint64_t kMaxRangeSize = 6 * kKiB;
// Pins may hold this many bytes beyond the capacity.
constexpr uint64_t kMaxExcessSize = 256 * kMiB;

}  // namespace

RangeCache::Lookup RangeCache::find_range(std::string_view key) {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return {};
  mark_used(*entry);
  return make_lookup(*entry);
}

RangeCache::Lookup RangeCache::find_shared_range(std::string_view key) const {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return {};
  if (!entry->has_shared_use) entry->has_shared_use.store(true, std::memory_order_relaxed);
  return make_lookup(*entry);
}

std::optional<std::string_view> RangeCache::find_next_range(std::string_view key) const {
  const auto next = entries_.lower_bound(key);
  if (next == entries_.end()) return std::nullopt;
  return next->first;
}

RecordRange RangeCache::copy_range(std::string_view key) const {
  const Entry& entry = *find_entry(key);
  RecordRange range = entry.range;
  range.txid = get_last_valid_txid(entry);
  return range;
}

RecordRange RangeCache::take_range(std::string_view key) {
  Entry& entry = *find_entry(key);
  entry.range.txid = get_last_valid_txid(entry);
  RecordRange range = std::move(entry.range);
  size_ -= entry.size;
  entries_.erase(range.keys.begin);
  ++version_;
  return range;
}

void RangeCache::insert_range(RecordRange range, std::string_view key) {
  QFS_ASSERT(range.txid >= txid_ && range.keys.contains(key) && find_entry(key) == nullptr,
             "range_txid={} txid={}", range.txid, txid_);
  const auto next = entries_.upper_bound(key);
  if (next != entries_.end() && range.keys.contains(next->first)) split_range(range, next->first);
  if (next != entries_.begin()) {
    const std::string& gap_begin = std::prev(next)->second->range.keys.end;
    if (range.keys.begin < gap_begin) range = split_range(range, gap_begin);
  }
  mark_used(add_entry(std::move(range)));
  ++version_;
  evict_entries();
}

void RangeCache::append_stale_range(RecordRange range) {
  if (find_entry(range.keys.begin) != nullptr || find_next_range(range.keys.begin)) return;
  Entry& entry = add_entry(std::move(range));
  entry.is_stale = true;
  mark_used(entry);
  evict_entries();
}

void RangeCache::apply_changes(const btree::ChangeSet& change_set) {
  QFS_ASSERT(change_set.txid == txid_ + 1, "txid={} cache_txid={}", change_set.txid, txid_);
  txid_ = change_set.txid;
  Entry* entry = nullptr;
  for (const btree::RecordChange& change : change_set.changes) {
    if (entry == nullptr || !entry->range.keys.contains(change.key)) entry = find_entry(change.key);
    // A pending range already shows this transaction.
    if (entry == nullptr || entry->is_stale || entry->range.change_txid > txid_) continue;
    const int64_t added_size = apply_change(entry->range, change, txid_);
    entry->size += added_size;
    size_ += added_size;
    ++version_;
    if (entry->size > kMaxRangeSize && entry->range.records.size() > 1) split_entry(*entry);
  }
  evict_entries();
}

void RangeCache::skip_to_txid(Txid txid) {
  for (Entry& entry : eviction_order_) {
    entry.range.txid = get_last_valid_txid(entry);
    entry.is_stale = true;
  }
  txid_ = txid;
}

void RangeCache::add_pin(Pin& pin) {
  pin.first_use_number = use_numbers_->next;
  pins_.push_back(pin);
}

RangeCache::Entry* RangeCache::find_entry(std::string_view key) const {
  const auto next = entries_.upper_bound(key);
  if (next == entries_.begin()) return nullptr;
  Entry* entry = std::prev(next)->second.get();
  return btree::is_before_end(key, entry->range.keys.end) ? entry : nullptr;
}

RangeCache::Lookup RangeCache::make_lookup(const Entry& entry) const {
  if (entry.is_stale) return {State::stale, &entry.range};
  return {entry.range.change_txid > txid_ ? State::pending : State::readable, &entry.range};
}

Txid RangeCache::get_last_valid_txid(const Entry& entry) const {
  return entry.is_stale ? entry.range.txid : std::max(entry.range.txid, txid_);
}

RangeCache::Entry& RangeCache::add_entry(RecordRange range) {
  Entry& entry = *(entries_[range.keys.begin] = std::make_unique<Entry>());
  entry.size = estimate_memory_size(range);
  entry.range = std::move(range);
  size_ += entry.size;
  return entry;
}

void RangeCache::mark_used(Entry& entry) {
  entry.has_shared_use.store(false, std::memory_order_relaxed);
  entry.use_number = use_numbers_->next++;
  entry.unlink();
  eviction_order_.push_back(entry);
}

void RangeCache::split_entry(Entry& entry) {
  RecordRange& range = entry.range;
  Entry& upper_half = add_entry(split_range(range, range.records[range.records.size() / 2].key));
  // Writes alone must not push the ranges that clients read out of the cache.
  upper_half.use_number = entry.use_number;
  eviction_order_.insert(eviction_order_.iterator_to(entry), upper_half);
  size_ -= std::exchange(entry.size, estimate_memory_size(range));
  size_ += entry.size;
}

void RangeCache::evict_entries() {
  while (size_ > capacity_) {
    Entry& entry = eviction_order_.front();
    if (entry.has_shared_use) {
      mark_used(entry);
      continue;
    }
    const bool is_pinned = !pins_.empty() && entry.use_number >= pins_.front().first_use_number;
    if (is_pinned && size_ <= capacity_ + kMaxExcessSize) return;
    use_numbers_->first_retained = std::max(use_numbers_->first_retained, entry.use_number + 1);
    take_range(entry.range.keys.begin);
  }
}

}  // namespace quorumfs::replication
