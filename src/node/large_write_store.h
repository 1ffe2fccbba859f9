#pragma once

#include "fs/schema/records.h"
#include "replication/chunks/chunk_service.h"
#include "replication/matching/source_files.h"

namespace quorumfs::replication {
class WriteMatcher;
}

namespace quorumfs::node {

// Data up to this size travels in the log entry and commits in one round.
constexpr size_t kMaxEmbeddedChunkSize = 33 * kKiB;

// What the command of a large write holds instead of its bytes.
struct StoredWrite {
  fs::MutationData data;
  std::vector<fs::Anchor> anchors;
};

// Makes the data of a large write durable on a majority: it refers to the bytes that the volume
// already has, and stores the others.
class LargeWriteStore {
 public:
  using LargeChunk = std::shared_ptr<chunk::ArrivingChunk>;

  // `volume` follows the applied state. `matcher` is null if matching is disabled.
  LargeWriteStore(Runtime& runtime, replication::MasterChunkReplica& chunks,
                  replication::WriteMatcher* matcher, const fs::Volume& volume)
      : runtime_(runtime), chunks_(chunks), matcher_(matcher), volume_(volume) {}

  // Validates `data`. Fails like MasterChunkReplica::store_chunk.
  Task<Result<StoredWrite>> store_write(const PeerIdentity& peer, LargeChunk data,
                                        replication::WriteOrigin origin, bool may_match);

  // True if the small write `mutation` may be the rest of a large one that has matched.
  bool is_tail(const fs::ClientMutation& mutation) const;
  // `encoded` is its valid data. Returns nothing unless all of it matches.
  Task<std::optional<fs::MatchedData>> match_tail(const fs::ClientMutation& mutation,
                                                  Buffer encoded);

 private:
  Task<bool> should_wait_for_parts(const replication::WriteOrigin& origin, Buffer prefix);
  Task<Result<StoredWrite>> store_whole_chunk(LargeChunk data, replication::WriteOrigin origin);
  Task<Result<StoredWrite>> store_unmatched_bytes(LargeChunk data, replication::WriteOrigin origin);
  bool is_matching() const;

  Runtime& runtime_;
  replication::MasterChunkReplica& chunks_;
  replication::WriteMatcher* const matcher_;
  const fs::Volume& volume_;
};

}  // namespace quorumfs::node
