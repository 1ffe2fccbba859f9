#pragma once

#include "btree/diff.h"
#include "btree/tree.h"

namespace quorumfs::btree {

struct DiffOptions {
  Txid base_txid = 0;  // 0 yields every record.
  KeyRange range;
  // A batch ends with the leaf that reaches this size.
  size_t max_batch_size = 128 * kKiB;
  // Extends `range` at both ends to the bounds of the changed leaves that it overlaps.
  bool widens_to_leaves = false;
};

// Yields the changes between options.base_txid and a pinned root, in key order. Its only state is a
// key, so a new producer, on any node, can resume at the end of any batch.
class DiffProducer {
 public:
  DiffProducer(Tree& tree, PinnedRoot root, DiffOptions options);

  // True once a batch with is_last was returned.
  bool is_finished() const { return is_finished_; }

  // Requires !is_finished(), and one call at a time. Fails with invalid_argument if options.range
  // is empty.
  Task<Result<DiffBatch>> produce_batch();

  const DiffStatistics& get_statistics() const { return statistics_; }

 private:
  TreeState& state_;
  PinnedRoot root_;
  DiffOptions options_;  // range.begin advances with each batch.
  DiffStatistics statistics_;
  bool is_finished_ = false;
};

}  // namespace quorumfs::btree
