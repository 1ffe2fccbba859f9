#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Call it once for each request. Returns true for the GETATTR and GETXATTR with which an
// open checks the permissions of the file that it has just created.
bool follows_create(const Request& request);

}  // namespace quorumfs::mount
