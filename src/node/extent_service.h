#pragma once

#include "node/query_executor.h"
#include "protocol/sealed_range_messages.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::node {

// Until the upgrade is finalized, every node refuses a confined credential.
inline Error make_unfinalized_error(const PeerIdentity& peer) {
  return make_error(ErrorCode::unauthorized,
                    "a confined credential needs `quorumfs upgrade finalize`: credential={}",
                    peer.name);
}

inline bool has_extents(const QueryResponse& response) {
  return !response.inodes.empty() ||
         (response.answer && (std::holds_alternative<FileContents>(*response.answer) ||
                              std::holds_alternative<std::vector<FetchedInode>>(*response.answer)));
}

// Prepares the extents of each answer for its recipient: attaches their data, and seals those that
// cover only a part of their chunk. Serves the requests for sealed ranges.
class ExtentService {
 public:
  ExtentService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
                replication::ChunkService& chunks);

  // Fails for a confined credential until the upgrade is finalized.
  Task<Status> check_confinement_support(const PeerIdentity& peer);

  // Call it for each `response` that has_extents. After an error, that must not be sent.
  Task<Status> prepare_extents(const PeerIdentity& peer, const Query& query,
                               QueryResponse& response);

 private:
  Task<Result<std::string>> load_key();
  Task<Result<ChunkRange>> unseal_range(ChunkRange range);
  Task<Result<Buffer>> read_sealed_range(const PeerIdentity& peer, ChunkRange range);
  Task<Result<CachePlacement>> warm_sealed_range(ChunkRange range);
  Task<Result<Buffer>> read_bytes(ChunkRange range);
  Task<> attach_data(std::vector<FileExtent*> extents);
  Task<Status> attach_data(FileExtent& extent);
  Task<Status> embed_sealed_extents(FileContents& contents);

  Runtime& runtime_;
  QueryExecutor& executor_;
  replication::ChunkService& chunks_;
  std::string key_;
  MonotonicTime key_expiry_time_;
};

}  // namespace quorumfs::node
