#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Answers a request by which a thread of the Kernel opens or measures a file, and returns the body
// of the reply. It must not wait for the view or for own writes, which may be waiting for it.
Task<Result<std::string>> answer_own_request(Request& request);

}  // namespace quorumfs::mount
