// The requests that concern MetadataGrants.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Call it when a request arrives on a mount with MetadataGrants.
void record_request(Request& request);

}  // namespace quorumfs::mount
