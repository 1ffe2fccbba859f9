// The results that make each request run exactly once. A session's newest results share one record
// with its floor, so a transaction normally writes one record per session. Older ones that do not
// fit are spilled to further records until the floor passes them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "fs/operations/operations.h"

namespace quorumfs::fs {

struct StoredResult {
  uint64_t sequence = 0;
  std::string encoded_result;
};

struct ResultWindow {
  uint64_t sequence_floor = 1;
  // The range of the last sequences of the spilled records. The first is zero if there is none.
  uint64_t first_spilled_sequence = 0;
  uint64_t last_spilled_sequence = 0;
  std::vector<StoredResult> results;  // Sorted by sequence.
};

// Knows which of a session's newest sequences have no result. Requests that travel through
// different masters arrive out of order, and each would otherwise search the spilled results.
class UnusedSequences {
 public:
  explicit UnusedSequences(const ResultWindow& window);

  // May be false for an unused `sequence`, but is never true for a used one.
  bool contains_sequence(uint64_t sequence) const;
  void remove_sequence(uint64_t sequence);

 private:
  static constexpr uint64_t kTrackedCount = 1024;

  uint64_t last_used_sequence_;
  std::bitset<kTrackedCount> is_unused_;  // A ring that ends at `last_used_sequence_`.
};

// Holds the decoded windows across transactions, and writes them back at the end of each.
class ResultTable {
 public:
  // Returns the stored result of the request `id`, or calls `run_request` and stores its result
  // unless that is `retry`. The session must exist. Afterwards the caller must roll back if there
  // are misses, and otherwise must not.
  OperationResult run_once(Transaction& transaction, const RequestId& id,
                           absl::FunctionRef<OperationResult()> run_request);

  // Call it after the last command. Causes no miss.
  void flush_results(Transaction& transaction);

 private:
  struct CachedWindow {
    ResultWindow window;
    UnusedSequences unused_sequences{window};
    bool is_dirty = false;
  };

  absl::flat_hash_map<SessionId, CachedWindow> windows_;
  std::vector<SessionId> dirty_sessions_;
};

// Removes a bounded number of the results of an ended session. Returns whether none is left.
bool remove_session_results(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
