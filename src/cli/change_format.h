// The text and JSON forms of a PathChange.
#pragma once

#include "cli/output.h"
#include "protocol/path_changes.h"

namespace quorumfs::cli {

Json convert_change_to_json(const PathChange& change);

// Returns one line, with its newline.
std::string format_change(const PathChange& change);

}  // namespace quorumfs::cli
