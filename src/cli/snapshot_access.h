// What the commands that work on snapshots share.
#pragma once

#include <functional>
#include <span>

#include "client/client.h"

namespace quorumfs::cli {

// Includes the temporary ones.
Task<Result<std::vector<SnapshotInfo>>> list_all_snapshots(client::Client& client);

Task<Result<SnapshotInfo>> find_snapshot(client::Client& client, std::string name);

// Ignores a failure, because the snapshot expires.
Task<> release_temporary_snapshot(client::Client& client, std::string name);

using ChangeVisitor = std::function<Task<Status>(const std::vector<PathChange>&)>;

// Calls `visitor` with each non-empty page of the diff that ends at the snapshot `target_txid`.
Task<Status> visit_changes(client::Client& client, query::ListChanges page_query, Txid target_txid,
                           ChangeVisitor visitor);

// Returns the number of extents that refer to each of `chunks`, in any number of queries.
Task<Result<std::vector<uint64_t>>> count_chunk_references(client::Client& client,
                                                           std::span<const ChunkId> chunks,
                                                           Txid view_txid);

}  // namespace quorumfs::cli
