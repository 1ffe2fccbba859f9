#include "replication/cache/record_range.h"

#include <algorithm>

#include "btree/key_order.h"
#include "btree/page.h"

namespace quorumfs::replication {
namespace {

int64_t get_record_size(const btree::DiffRecord& record) {
  return sizeof record + record.key.size() + record.value.size();
}

}  // namespace

Status validate_range(const RecordRange& range) {
  bool is_valid = range.change_txid <= range.txid && range.keys.contains(range.keys.begin);
  std::string_view previous_key;
  for (const btree::DiffRecord& record : range.records) {
    is_valid = is_valid && record.key > previous_key && range.keys.contains(record.key) &&
               record.key.size() <= btree::kMaxKeySize &&
               record.value.size() <= btree::kMaxValueSize;
    previous_key = record.key;
  }
  if (is_valid) return {};
  return make_error(ErrorCode::corruption,
                    "record range is inconsistent: change_txid={} txid={} record_count={}",
                    range.change_txid, range.txid, range.records.size());
}

size_t find_lower_bound(const RecordRange& range, std::string_view key) {
  const auto is_below = [&](const btree::DiffRecord& record) {
    return btree::compare_keys(record.key, key) < 0;
  };
  return std::ranges::partition_point(range.records, is_below) - range.records.begin();
}

std::span<const btree::DiffRecord> select_records(const RecordRange& range,
                                                  const btree::KeyRange& keys) {
  const size_t end = keys.end.empty() ? range.records.size() : find_lower_bound(range, keys.end);
  return std::span(range.records).first(end).subspan(find_lower_bound(range, keys.begin));
}

Digest sum_record_hashes(std::span<const btree::DiffRecord> records) {
  Digest digest;
  for (const auto& [key, value, txid] : records) {
    digest += btree::hash_record({key, value, txid});
  }
  return digest;
}

uint64_t estimate_memory_size(const RecordRange& range) {
  uint64_t size = sizeof range + range.keys.begin.size() + range.keys.end.size();
  for (const btree::DiffRecord& record : range.records) size += get_record_size(record);
  return size;
}

int64_t apply_change(RecordRange& range, const btree::RecordChange& change, Txid txid) {
  range.change_txid = txid;
  auto record = range.records.begin() + find_lower_bound(range, change.key);
  const bool exists = record != range.records.end() && record->key == change.key;
  const int64_t old_size = exists ? get_record_size(*record) : 0;
  if (!change.value) {
    if (exists) range.records.erase(record);
    return -old_size;
  }
  if (!exists) record = range.records.insert(record, {.key = std::string(change.key)});
  record->value = *change.value;
  record->txid = txid;
  return get_record_size(*record) - old_size;
}

void advance_range(RecordRange& range, const btree::ChangeSet& change_set) {
  auto change = std::ranges::lower_bound(change_set.changes, std::string_view(range.keys.begin), {},
                                         &btree::RecordChange::key);
  for (; change != change_set.changes.end() && range.keys.contains(change->key); ++change) {
    apply_change(range, *change, change_set.txid);
  }
  range.txid = change_set.txid;
}

RecordRange split_range(RecordRange& range, std::string key) {
  const auto middle = range.records.begin() + find_lower_bound(range, key);
  RecordRange rest{
      .keys = {key, range.keys.end},
      .change_txid = range.change_txid,
      .txid = range.txid,
      .records = {std::make_move_iterator(middle), std::make_move_iterator(range.records.end())}};
  range.records.erase(middle, range.records.end());
  range.records.shrink_to_fit();
  range.keys.end = std::move(key);
  return rest;
}

}  // namespace quorumfs::replication
