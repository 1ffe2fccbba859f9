// The errors of the requests with which the kernel resolves a path. A timeout becomes no_quorum if
// the caller's system call is a change, which was then never sent. See
// journal/mount-lookup-errors.md.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// For a GETATTR, with which the kernel may check search permission.
Task<Error> convert_attribute_error(const Request& request, Error error);

// Also replaces an error for which the kernel would drop a valid entry of `name`.
Task<Error> convert_lookup_error(const Request& request, std::string_view name, Error error);

}  // namespace quorumfs::mount
