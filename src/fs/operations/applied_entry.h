#pragma once

#include <vector>

#include "base/result.h"
#include "btree/record.h"
#include "fs/schema/anchor.h"
#include "protocol/operations.h"

namespace quorumfs::fs {

struct CommandResult {
  uint64_t tag = 0;
  Result<MutationResult> result;
  Txid claim_txid = 0;  // If set, the result is `retry` until the claims up to this txid are ready.
};

// Data that travelled in the log. Its only other copy is the log entry, so it must be durable
// before a checkpoint covers the transaction.
struct EmbeddedChunk {
  ChunkReference chunk;
  Buffer encoded;
};

// All that results from one log entry.
struct AppliedEntry {
  btree::OwnedChangeSet changes;
  std::vector<CommandResult> results;          // In the order of the commands.
  std::vector<EmbeddedChunk> embedded_chunks;  // Sorted by ID; adjacent within a segment.
  std::vector<SessionId> recalled_sessions;    // They have new recalls: see read_lease_recalls.
  uint32_t follow_up_count = 0;                // The number of RunFollowUp commands.
  std::vector<WrittenAnchors> anchors;
};

}  // namespace quorumfs::fs
