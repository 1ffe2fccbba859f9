// Operands that can only be paths in the cluster, so that their kClusterPrefix is optional.
#pragma once

#include "client/path_resolver.h"

namespace quorumfs::cli {

// Marks a path on the command line as one in the cluster.
constexpr std::string_view kClusterPrefix = "quorumfs:";

std::string remove_cluster_prefix(std::string_view operand);

// Returns the path. Refuses an empty one, as from an unset shell variable, which is not the root.
Result<std::string> parse_cluster_operand(std::string_view operand);

// For a command that has no meaning for a symbolic link itself, and so always follows one.
Task<Result<client::ResolvedPath>> resolve_existing_operand(client::PathContext context,
                                                            std::string_view operand);

// Resolves the path whose changes are to be listed: at `target_txid` if it exists there, and else
// at `base_txid` unless that is zero. The result has no attributes if it exists in neither.
// Fails if symbolic links lead it to different paths at the two txids.
Task<Result<client::ResolvedPath>> resolve_changed_operand(client::Client& client,
                                                           std::string operand, Txid base_txid,
                                                           Txid target_txid);

}  // namespace quorumfs::cli
