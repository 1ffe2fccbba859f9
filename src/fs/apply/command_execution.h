#pragma once

#include "fs/operations/result_table.h"

namespace quorumfs::fs {

// Runs one command of the entry with `timestamp` and sets a savepoint. If the transaction has
// misses afterwards, the command had no effect and the result is meaningless.
OperationResult run_command(Transaction& transaction, ResultTable& results, WallTime timestamp,
                            const CommandBody& command);

// Runs the operation of `command` and rolls it back, which leaves only its misses.
void collect_misses(Transaction& transaction, const CommandBody& command);

}  // namespace quorumfs::fs
