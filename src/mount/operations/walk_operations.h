// The requests that concern WorkingDirectories.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Call it before a successful reply to the request that a chdir or fchdir would send.
Task<Status> detect_working_directory(Request& request);

// Call it for each GETATTR of a `directory`, which precedes each use of its "..". If another client
// has moved the directory, it makes the kernel move the entry first.
Task<Status> update_parent_entry(Request& request, Attributes directory);

// Must be the last wait before the reply to a LOOKUP that has found `directory` under `name`.
Task<> prepare_directory_entry(Request& request, Node directory, std::string_view name);

// Answers a LOOKUP, GETATTR or GETXATTR of the PathWalker, with no permission check and no query.
Task<Result<std::string>> answer_walk_request(Request& request);

}  // namespace quorumfs::mount
