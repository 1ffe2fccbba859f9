#include "fs/operations/overlay.h"

#include <algorithm>

#include "base/units.h"
#include "btree/key_range.h"

namespace quorumfs::fs {
namespace {

// Followers keep change sets for a while, so a small transaction must not pin a large block.
constexpr size_t kMinArenaBlockSize = kKiB;
constexpr size_t kMaxArenaBlockSize = 64 * kKiB;

}  // namespace

Overlay::IndexEntry::IndexEntry(btree::RecordChange& indexed_change) : change(&indexed_change) {
  const std::string_view key = change->key;
  prefix = static_cast<unsigned __int128>(btree::load_leading_bytes<8>(key)) << 64;
  if (key.size() > 8) prefix |= btree::load_leading_bytes<8>(key.substr(8));
}

size_t Overlay::IndexEntry::get_filter_index() const {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t folded = __builtin_bswap64(static_cast<uint64_t>(prefix ^ prefix >> 64));
  return folded * kFibonacciMultiplier >> (64 - kFilterIndexBits);
}

std::optional<btree::RecordView> Overlay::find_record(std::string_view key) {
  ++access_count_;
  btree::RecordChange probe{key};
  const IndexEntry entry(probe);
  const auto write = key_filter_[entry.get_filter_index()] ? index_.find(entry) : index_.end();
  if (write != index_.end()) {
    if (!write->change->value) return std::nullopt;
    return btree::RecordView{key, *write->change->value, txid_};
  }
  if (key == last_absent_key_) return std::nullopt;
  auto record = base_.find_record(key);
  if (!record && !base_.has_misses()) last_absent_key_ = key;
  return record;
}

void Overlay::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  btree::RecordChange probe{begin};
  auto write = index_.lower_bound(IndexEntry(probe));
  bool is_active = true;
  const auto visit_writes_before = [&](std::string_view bound) {
    for (; is_active && write != index_.end(); ++write) {
      if (!btree::is_before_end(write->change->key, bound)) return;
      if (write->change->value) {
        is_active = visitor({write->change->key, *write->change->value, txid_});
      }
    }
  };
  base_.scan_records(begin, end, [&](const btree::RecordView& record) {
    ++access_count_;
    visit_writes_before(record.key);
    const bool is_overwritten = write != index_.end() && write->change->key == record.key;
    if (is_active && !is_overwritten) is_active = visitor(record);
    return is_active;
  });
  visit_writes_before(end);
}

void Overlay::write_record(std::string_view key, std::optional<std::string_view> value) {
  ++access_count_;
  if (value) value = copy_to_arena(*value);
  changes_.push_back({key});
  const auto [write, was_inserted] = index_.insert(IndexEntry(changes_.back()));
  if (was_inserted) {
    changes_.back().key = copy_to_arena(key);
    key_filter_[write->get_filter_index()] = true;
  } else {
    changes_.pop_back();
  }
  undo_log_.push_back({write->change, std::exchange(write->change->value, value), was_inserted});
}

bool Overlay::has_oversized_record() const {
  return std::ranges::any_of(undo_log_, [](const UndoEntry& entry) {
    return entry.change->key.size() > btree::kMaxKeySize ||
           entry.change->value.value_or("").size() > btree::kMaxValueSize;
  });
}

void Overlay::roll_back() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    const auto& [change, previous_value, was_inserted] = undo_log_.back();
    change->value = previous_value;
    if (!was_inserted) continue;
    index_.erase(IndexEntry(*change));
    changes_.pop_back();
  }
}

btree::OwnedChangeSet Overlay::take_changes() {
  btree::OwnedChangeSet owned{{.txid = txid_}, std::exchange(arena_, {})};
  owned.change_set.changes.reserve(index_.size());
  for (const IndexEntry& write : index_) owned.change_set.changes.push_back(*write.change);
  return owned;
}

std::string_view Overlay::copy_to_arena(std::string_view bytes) {
  const size_t block_size = arena_.empty() ? 0 : arena_.back().size();
  if (arena_offset_ + bytes.size() >= block_size) {
    const size_t new_size = std::clamp(2 * block_size, kMinArenaBlockSize, kMaxArenaBlockSize);
    arena_.push_back(Buffer::allocate(std::max(new_size, bytes.size())));
    arena_offset_ = 0;
  }
  char* copy = arena_.back().mutable_data() + arena_offset_;
  arena_offset_ += bytes.copy(copy, bytes.size());
  return {copy, bytes.size()};
}

}  // namespace quorumfs::fs
