#pragma once

#include "base/semaphore.h"
#include "protocol/piece_messages.h"
#include "protocol/rpc_server.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::node {

// Serves HashPiecesRequest and ReadRangesRequest on a master, a slave or a cache.
class PieceService {
 public:
  // Answers a query as for that peer, with extents that ChunkService can read.
  using RunQuery = std::function<Task<Result<QueryResponse>>(const PeerIdentity&, QueryRequest)>;

  PieceService(Runtime& runtime, RpcServer& server, replication::ChunkService& chunks,
               RunQuery run_query);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Result<std::vector<Piece>>> hash_pieces(const PeerIdentity& peer, HashPiecesRequest request);
  Task<Result<Buffer>> read_ranges(const PeerIdentity& peer, ReadRangesRequest request);
  template <typename Function>
  Task<Result<std::invoke_result_t<Function, Buffer>>> process_range(const PeerIdentity& peer,
                                                                     const FileSelection& file,
                                                                     FileRange range,
                                                                     Function function);
  Task<Result<Buffer>> read_range(const PeerIdentity& peer, const FileSelection& file,
                                  FileRange range);
  Task<Result<FileContents>> read_extents(const PeerIdentity& peer, const FileSelection& file,
                                          uint64_t begin, uint64_t end);
  Task<Status> copy_extents(std::vector<FileExtent>& extents, Buffer output,
                            uint64_t output_offset);

  Runtime& runtime_;
  RpcServer& server_;
  replication::ChunkService& chunks_;
  const RunQuery run_query_;
  Semaphore memory_;
  MonotonicTime progress_time_;  // When a request last started to read, or read an extent.
  uint64_t hashed_bytes_ = 0;
};

}  // namespace quorumfs::node
