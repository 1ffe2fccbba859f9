#pragma once

#include "node/admission_queue.h"
#include "node/subscription_service.h"
#include "replication/chunks/chunk_service.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Serves QueryRequest and UpdateSubscriptionRequest on a master, a slave or a cache.
class QueryService {
 public:
  QueryService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
               replication::ChunkService& chunks, replication::ChangeFeed& feed,
               WaitUntilReadable wait_until_readable);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Result<QueryResponse>> handle_request(const PeerIdentity& peer, QueryRequest request);
  Task<> attach_slices(const query::ReadFile& read, FileContents& contents);
  Task<Status> attach_slice(FileExtent& extent);

  Runtime& runtime_;
  QueryExecutor& executor_;
  replication::ChunkService& chunks_;
  const replication::ChangeFeed& feed_;
  const WaitUntilReadable wait_until_readable_;
  SubscriptionService subscriptions_;
  AdmissionQueue admission_{runtime_};
  uint64_t query_count_ = 0;
  Duration total_latency_{};
};

}  // namespace quorumfs::node
