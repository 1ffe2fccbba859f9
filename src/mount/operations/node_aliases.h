// Decides when a lookup returns an alias: a further kernel inode for the same file. See
// journal/mount-rename-race.md.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Records that a lookup of `name` found `file`, and returns whether it may be the second lookup of
// a rename whose first found the same inode.
Task<bool> is_second_rename_name(Request& request, std::string_view name,
                                 const Result<Attributes>& file);

// Returns the node for the reply to a lookup of `name` that found `file`.
Task<Node> choose_node(Request& request, const char* name, const Attributes& file,
                       bool is_second_name);

}  // namespace quorumfs::mount
