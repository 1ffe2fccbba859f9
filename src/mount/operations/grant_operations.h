// The requests that concern MetadataGrants and MoveBarriers.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Call it when a request arrives.
void record_request(Request& request);

}  // namespace quorumfs::mount
