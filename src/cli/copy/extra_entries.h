#pragma once

#include "cli/copy/copy_context.h"

namespace quorumfs::cli {

// Copies from `old_tree` into `staged_tree`, both of the destination, what a `sync` in place would
// have left: the excluded entries, and unless it `deletes`, all that the source lacks. Returns the
// number of those files. Adds each file that it cannot copy to the failures of `context`.
Task<Result<uint64_t>> keep_extra_entries(CopyContext& context, const TreeFile& old_tree,
                                          const TreeFile& staged_tree, bool deletes);

}  // namespace quorumfs::cli
