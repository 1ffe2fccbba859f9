#pragma once

#include "client/routing/router.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::client {

// Sends a CheckLeasesRequest, and retries until the client's timeout. A node that is too old for it
// counts as having answered with no epoch.
Task<Result<LeaseCheck>> check_leases(Router& router, SessionId session);

}  // namespace quorumfs::client
