// The steps of an operation::Batch. A client runs each on its own records before the masters do.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// Runs `step` with the caller and the data of `context`, and checks no checksum.
OperationResult run_step(OperationContext context, const operation::BatchStep& step);

// Covers all that a client reports of a step's result, except the allocated size, which follow-up
// work can change.
Checksum compute_result_checksum(const MutationResult& result);

}  // namespace quorumfs::fs
