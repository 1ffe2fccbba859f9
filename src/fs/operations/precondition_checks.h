#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// Returns the error of the first of `preconditions` that does not hold.
Status check_preconditions(const OperationContext& context, const Preconditions& preconditions);

}  // namespace quorumfs::fs
