// The messages of a diff. All are encodable with base/codec.h.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "btree/key_list.h"

namespace quorumfs::btree {

// Bounds the work for a batch whose leaves have few changes each.
constexpr size_t kMaxDiffRangeCount = 128;

struct DiffRecord {
  std::string key;
  std::string value;
  Txid txid = 0;

  bool operator==(const DiffRecord&) const = default;
};

// A key range, at most one leaf of the sender, that may have changed since the base.
struct DiffRange {
  KeyRange range;
  Txid max_txid = 0;                // No record in `range` was written or deleted after this txid.
  Txid deletion_txid = 0;           // No record in `range` was deleted after this txid.
  std::vector<DiffRecord> records;  // Those newer than the base, sorted by key.
  // Set if the base is 0 or precedes deletion_txid. The receiver then removes each key in `range`
  // that is in neither `records` nor `surviving_keys`.
  bool lists_all_keys = false;
  KeyList surviving_keys;  // The keys of the other records.
};

struct DiffBatch {
  Txid base_txid = 0;
  Txid target_txid = 0;
  // Keys in `covered_range` but in none of `ranges` did not change. With base 0 there are no such
  // gaps. The next batch, or a resumed diff, begins at covered_range.end.
  KeyRange covered_range;
  std::vector<DiffRange> ranges;  // Sorted and disjoint.
  bool is_last = false;           // covered_range reaches the end of the requested range.
};

struct DiffStatistics {
  uint64_t page_count = 0;  // Pages that the producer visited, cached or not.
  uint64_t record_count = 0;
  uint64_t record_byte_count = 0;  // Of their keys and values.
  uint64_t surviving_key_count = 0;
  uint64_t byte_count = 0;  // Approximate encoded size.
};

// Returns the stamp of batch.covered_range: its records are the same at every txid from the stamp
// to batch.target_txid. The stamp is at least batch.base_txid.
Txid get_range_stamp(const DiffBatch& batch);

// Checks the order, bounds, sizes and stamps of an untrusted batch. Fails with invalid_argument.
Status validate_batch(const DiffBatch& batch);

}  // namespace quorumfs::btree
