// Directory quotas. Unlike totals, their usage is updated at once, so that each check is exact.
// A volume without quotas pays nothing.
#pragma once

#include "fs/transaction.h"

namespace quorumfs::fs {

struct Quota {
  uint64_t max_bytes = 0;
  uint64_t max_file_count = 0;
  Totals usage;  // Only byte_count and file_count are maintained.
};

// Returns no limits for a directory without a quota.
Quota read_quota(Reader& reader, InodeId directory);

// Adds `change` to each quota at or above `directory`. Does so even if it then fails with
// quota_exceeded, because a count has risen above its limit.
Status charge_quotas(Transaction& transaction, InodeId directory, const Totals& change);

// The same for moving `inode`, with all below it, from `old_parent` to `new_parent`.
Status transfer_quotas(Transaction& transaction, const Inode& inode, InodeId old_parent,
                       InodeId new_parent);

}  // namespace quorumfs::fs
