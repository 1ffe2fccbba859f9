// The quotas and subtree leases above a changed directory. A volume that has neither pays nothing.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Each command walks from `directory` once. Later calls return the same lists.
Result<Ancestry> read_ancestry(Transaction& transaction, InodeId directory);

}  // namespace quorumfs::fs
