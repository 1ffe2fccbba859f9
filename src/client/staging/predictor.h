#pragma once

#include <memory>

#include "client/staging/subtree_store.h"
#include "protocol/client_messages.h"

namespace quorumfs::fs {
class PathCache;
}

namespace quorumfs::client {

// An upper bound of what a change takes from the volume and from each quota.
struct SpaceCost {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
};

struct Prediction {
  MutationResult result;
  Checksum result_checksum = 0;
  btree::OwnedChangeSet changes;
  bool changes_inodes = false;
  SpaceCost cost;
  // The contents and positions whose leases the change recalls. See operation::CheckConfirmations.
  absl::InlinedVector<InodeId, 2> recalled_leases;
};

// Runs the masters' own operations and queries on a SubtreeStore. If the store has a miss
// afterwards, the result means nothing.
class Predictor {
 public:
  Predictor();
  ~Predictor();

  static uint32_t get_semantics_version();

  // Leaves `store` unchanged. `data_size` is that of a Write.
  Result<Prediction> predict_step(SubtreeStore& store, const Caller& caller,
                                  const operation::BatchStep& step, size_t data_size,
                                  const Preconditions& preconditions);

  static Result<QueryAnswer> run_query(SubtreeStore& store, const Caller& caller,
                                       const Query& query);

 private:
  std::unique_ptr<fs::PathCache> path_cache_;
  uint64_t next_chunk_offset_ = 0;
};

}  // namespace quorumfs::client
