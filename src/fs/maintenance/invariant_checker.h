#pragma once

#include <functional>
#include <memory>

#include "btree/record_source.h"
#include "io/runtime.h"

namespace quorumfs::fs {

constexpr size_t kMaxProblemCount = 100;

struct InvariantReport {
  uint64_t record_count = 0;
  std::vector<std::string> problems;  // The first kMaxProblemCount.
};

// Checks that entries, back-references and link counts agree, that each directory is reachable,
// that extents agree with the chunk table, and that usage, totals and quotas add up. Reads each
// record once in key order, with constant memory, and updates `report` after each slice.
//
// `open_root` is called for each slice and must always open the same root. An error means that the
// root could not be read.
Task<Status> check_invariants(Runtime& runtime,
                              std::function<std::unique_ptr<btree::RecordSource>()> open_root,
                              InvariantReport& report);

}  // namespace quorumfs::fs
