// The .snapshots directory that every live directory has.
#pragma once

#include "mount/operations/operations.h"

namespace quorumfs::mount {

// Fails with not_found if no snapshot has that name. `uses_time_names` is as in Node.
Task<Result<Txid>> find_snapshot(client::Client& client, std::string_view name,
                                 bool uses_time_names = false);

// Returns the attributes of the .snapshots directory in the directory with `anchor_attributes`.
Attributes make_snapshot_list_attributes(Attributes anchor_attributes);

// Looks up .snapshots in the request's directory.
EntryTask look_up_snapshot_list(Request& request);

// These take a request about a .snapshots directory, which shows only the snapshots that contain
// its anchor.
EntryTask look_up_snapshot(Request& request, const char* name);
Task<Result<DirectoryPage>> list_snapshots(Request& request);

// Returns the node that a lookup of `entry` in `directory` finds, for its inode number.
Node get_listed_node(const Node& directory, const DirectoryEntry& entry);

}  // namespace quorumfs::mount
