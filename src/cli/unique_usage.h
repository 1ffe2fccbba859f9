#pragma once

#include "client/client.h"

namespace quorumfs::cli {

// The stored file data that no file outside a directory refers to.
struct UniqueUsage {
  uint64_t unique_bytes = 0;    // Deleting the directory frees these.
  uint64_t snapshot_bytes = 0;  // The newest snapshot holds these too.
};

// Walks the live tree below `directory`, so concurrent changes make the result approximate.
Task<Result<UniqueUsage>> measure_unique_usage(client::Client& client, InodeId directory);

}  // namespace quorumfs::cli
