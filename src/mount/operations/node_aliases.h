// Decides when a lookup returns an alias: a further kernel inode for the same file. See
// journal/mount-rename-race.md.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// How to answer a lookup that may be the second of a rename whose first found the same inode.
enum class RenameAnswer : uint8_t {
  ordinary,
  alias,
  // The rename changes only the letter case. The kernel would refuse RENAME_NOREPLACE, and mv then
  // reports that both names are the same file.
  absent,
};

// Also records that a lookup of `name` found `file`.
Task<RenameAnswer> choose_rename_answer(Request& request, std::string_view name,
                                        const Result<Attributes>& file);

// Returns the node for the reply to a lookup of `name` that found `file`.
Task<Node> choose_node(Request& request, const char* name, const Attributes& file,
                       bool is_second_name);

}  // namespace quorumfs::mount
