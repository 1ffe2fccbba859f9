// Directory quotas. Unlike totals, their usage is updated at once, so that each check is exact.
// A volume without quotas pays nothing.
#pragma once

#include "fs/operations/transaction.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

struct Quota {
  static constexpr size_t kMinFieldCount = 3;

  uint64_t max_bytes = 0;
  uint64_t max_file_count = 0;
  Totals usage;  // Only byte_count and file_count are maintained.
  // Of the files without a name that are open or have grown. With `usage` they may reach twice
  // `max_bytes`, so that a full directory can still replace its files.
  uint64_t orphan_bytes = 0;
};

// Returns no limits for a directory without a quota.
Quota read_quota(Reader& reader, InodeId directory);

// Returns each quota at or above `directory`.
Result<std::vector<Quota>> read_quotas(Transaction& transaction, InodeId directory);

// Returns the limit for the files with a name.
uint64_t get_byte_limit(const Quota& quota);

// Lowers the room in `usage` to that of `quota`.
void narrow_room(const Quota& quota, SpaceUsage& usage);

// Makes the nearest limit of size above a regular file that is left without a name its
// `orphan_quota`. Its directory can be removed or moved afterwards.
Status select_orphan_quota(Transaction& transaction, Inode& orphan);

// Both set `charged_orphan_bytes`, to the size of `orphan` or to zero, and update its quota. The
// caller stores the inode.
Status charge_orphan(Transaction& transaction, Inode& orphan, bool checks_limit);
void release_orphan_charge(Transaction& transaction, Inode& orphan);

// Adds `change` to each quota at or above `directory`. Fails with quota_exceeded if a count rises
// and ends above its limit.
Status charge_quotas(Transaction& transaction, InodeId directory, const Totals& change);

// Fails if charge_quotas would, and changes nothing.
Status check_quotas(Transaction& transaction, InodeId directory, const Totals& change);

// Fails if `file` would not fit into a quota that it enters by a further link in `directory`, since
// that quota is charged without a check when the other links are removed. `old_directory` is where
// that link comes from.
Status check_link_quotas(Transaction& transaction, const Inode& file, InodeId old_directory,
                         InodeId directory);

// Moves the usage of `inode`, with all below it, from `old_parent` to `new_parent`. Checks no
// limit.
Status transfer_quotas(Transaction& transaction, const Inode& inode, InodeId old_parent,
                       InodeId new_parent);

// Runs `change`, and fails like charge_quotas by its net effect on the quotas of `directories`.
Status enforce_quotas(Transaction& transaction, std::initializer_list<InodeId> directories,
                      absl::FunctionRef<Status()> change);

}  // namespace quorumfs::fs
