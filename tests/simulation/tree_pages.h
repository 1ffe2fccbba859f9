#pragma once

#include "btree/record.h"
#include "support/simulated_machine.h"

namespace quorumfs {

struct TreePage {
  uint64_t offset = 0;  // In the file "tree/pages".
  size_t level = 0;
  btree::KeyRange range;
};

// Returns the pages of the last checkpoint of a stopped node. Each level is in key order.
Task<Result<std::vector<TreePage>>> list_tree_pages(SimulatedMachine& machine);

}  // namespace quorumfs
