#include "btree/diff.h"

#include <algorithm>

#include "btree/key_range.h"

namespace quorumfs::btree {
namespace {

// Both are true if the keys are valid, strictly ascending and in `range`.
bool has_valid_keys(const std::vector<DiffRecord>& records, const KeyRange& range) {
  std::string_view previous_key;
  for (const DiffRecord& record : records) {
    if (compare_keys(record.key, previous_key) <= 0 || record.key.size() > kMaxKeySize) {
      return false;
    }
    previous_key = record.key;
  }
  return records.empty() || (range.contains(records.front().key) && range.contains(previous_key));
}

bool has_valid_keys(const KeyList& keys, const KeyRange& range) {
  KeyListReader reader(keys);
  if (reader.has_key() && reader.get_key() < range.begin) return false;
  while (reader.has_key() && is_before_end(reader.get_key(), range.end)) reader.advance_key();
  return !reader.has_key() && !reader.is_malformed();
}

// Returns the name of an invalid field, if there is one.
std::optional<std::string_view> find_invalid_field(const DiffBatch& batch, size_t index) {
  const DiffRange& diff = batch.ranges[index];
  if (!is_before_end(diff.range.begin, diff.range.end) ||
      diff.range.begin < batch.covered_range.begin ||
      !reaches_end(batch.covered_range.end, diff.range.end) ||
      (index > 0 && is_before_end(diff.range.begin, batch.ranges[index - 1].range.end))) {
    return "range";
  }
  if (diff.max_txid > batch.target_txid) return "max_txid";
  if (diff.deletion_txid > diff.max_txid) return "deletion_txid";
  if (!diff.lists_all_keys && (batch.base_txid == 0 || diff.deletion_txid > batch.base_txid)) {
    return "lists_all_keys";
  }
  const auto is_valid_record = [&](const DiffRecord& record) {
    return record.value.size() <= kMaxValueSize && record.txid <= diff.max_txid;
  };
  if (!has_valid_keys(diff.records, diff.range) ||
      !std::ranges::all_of(diff.records, is_valid_record)) {
    return "records";
  }
  if (!has_valid_keys(diff.surviving_keys, diff.range)) return "surviving_keys";
  return std::nullopt;
}

}  // namespace

Txid get_range_stamp(const DiffBatch& batch) {
  Txid stamp = batch.base_txid;
  for (const DiffRange& diff : batch.ranges) stamp = std::max(stamp, diff.max_txid);
  return stamp;
}

Status validate_batch(const DiffBatch& batch) {
  QFS_TRY(check_range(batch.covered_range));
  for (size_t index = 0; index < batch.ranges.size(); ++index) {
    if (const auto field = find_invalid_field(batch, index)) {
      return make_error(ErrorCode::invalid_argument,
                        "invalid diff batch: field=ranges[{}].{} base_txid={} target_txid={}",
                        index, *field, batch.base_txid, batch.target_txid);
    }
  }
  return {};
}

}  // namespace quorumfs::btree
