// Reads of the filesystem. They are synchronous and have no side effects: call them through
// btree::run_read.
#pragma once

#include "btree/record_source.h"
#include "consensus/log_entry.h"
#include "fs/schema/path_cache.h"
#include "protocol/client_messages.h"

namespace quorumfs::fs {

constexpr uint32_t kMaxDirectoryPageSize = 4096;  // Entries in a DirectoryPage.
constexpr uint32_t kMaxExtentCount = 512;         // Extents in a FileContents.

// True if run_query enforces Caller::confinement for `query`. Any other must be refused.
bool is_confined_query(const Query& query);

// `caller` and `query` may be untrusted. Attaches no chunk slices, and gives seals no token.
// `path_cache` is that of the Applier of the tree, if it has one. With a `claim`, `source` must
// hold the sessions' records.
Result<QueryAnswer> run_query(btree::RecordSource& source, const Caller& caller, const Query& query,
                              PathCache* path_cache = nullptr, const SessionClaim& claim = {});

// All zero in an empty tree.
Result<consensus::AppliedState> read_applied_state(btree::RecordSource& source);

// Returns up to 4,096 of the recalled leases of `session`.
Result<LeaseRecalls> read_lease_recalls(btree::RecordSource& source, SessionId session);

}  // namespace quorumfs::fs
