#pragma once

#include <span>

#include "base/checksum.h"
#include "base/result.h"
#include "btree/diff.h"

namespace quorumfs::replication {

// All records in `keys`, as they are at every txid in [change_txid, txid].
struct RecordRange {
  btree::KeyRange keys;
  Txid change_txid = 0;
  Txid txid = 0;
  std::vector<btree::DiffRecord> records;  // Sorted by key.
};

// Fails with `corruption` if `range`, which came from a peer or a disk, is inconsistent.
Status validate_range(const RecordRange& range);

// Returns the index of the first record whose key is not below `key`.
size_t find_lower_bound(const RecordRange& range, std::string_view key);

std::span<const btree::DiffRecord> select_records(const RecordRange& range,
                                                  const btree::KeyRange& keys);

// Returns the digest that a tree has for a range with `records`.
Digest sum_record_hashes(std::span<const btree::DiffRecord> records);

uint64_t estimate_memory_size(const RecordRange& range);

// Applies a change of the transaction `txid` to a key in `range`. Returns the change of the range's
// memory size.
int64_t apply_change(RecordRange& range, const btree::RecordChange& change, Txid txid);

// Applies the transaction that follows `range.txid`.
void advance_range(RecordRange& range, const btree::ChangeSet& change_set);

// Shortens `range` to end at `key`, and returns the rest.
RecordRange split_range(RecordRange& range, std::string key);

}  // namespace quorumfs::replication
