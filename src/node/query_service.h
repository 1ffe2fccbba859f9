#pragma once

#include "node/admission_queue.h"
#include "node/client_counter.h"
#include "node/extent_service.h"
#include "node/load_sampler.h"
#include "node/piece_service.h"
#include "node/request_metrics.h"
#include "node/revocation_monitor.h"
#include "node/subscription_service.h"
#include "protocol/watched_query.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Serves QueryRequest and UpdateSubscriptionRequest on a master, a slave or a cache.
class QueryService {
 public:
  QueryService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
               replication::ChunkService& chunks, replication::ChangeFeed& feed,
               WaitUntilReadable wait_until_readable);

  // Also serves StrictQueryRequest, each after a call of `pass_barrier` has succeeded.
  void serve_strict_queries(RpcServer& server, std::function<Task<Status>()> pass_barrier);

  void grant_windows(RpcServer& server, WindowService::Options options) {
    subscriptions_.grant_windows(server, std::move(options));
  }

  RevocationMonitor& get_revocations() { return revocations_; }
  LoadSampler& get_load_sampler() { return load_sampler_; }
  void append_metrics(std::vector<Metric>& metrics) const;

  // Refuses the queries in progress, which may have read a forked tree.
  void record_fork() { ++fork_count_; }

 private:
  enum class QueryKind : uint8_t {
    ordinary,
    strict,    // Needs a barrier.
    internal,  // A ReadFile whose extents stay on this node, so they are not sealed.
  };

  Task<Status> confirm_catch_up();
  Task<> wait_until_caught_up();
  Task<Status> check_recipient(const PeerIdentity& peer, bool is_offline);
  Task<Result<QueryResponse>> handle_request(const PeerIdentity& peer, QueryRequest request,
                                             QueryKind kind);
  Task<Result<WatchedQueryResponse>> handle_watched_query(const PeerIdentity& peer,
                                                          WatchedQueryRequest watched);
  Task<Result<QueryResponse>> answer_request(const PeerIdentity& peer, QueryRequest& request,
                                             QueryKind kind);

  Runtime& runtime_;
  QueryExecutor& executor_;
  replication::ChunkService& chunks_;
  ExtentService extents_;
  const WaitUntilReadable wait_until_readable_;
  std::function<Task<Status>()> pass_barrier_;
  ClientCounter clients_;
  bool has_caught_up_ = false;  // At any time since the start of the process.
  uint64_t fork_count_ = 0;
  RevocationMonitor revocations_;
  SubscriptionService subscriptions_;
  PieceService pieces_;
  LoadSampler load_sampler_;
  AdmissionQueue admission_{runtime_};
  RequestMetrics metrics_{runtime_, "query", "queries"};
  TaskScope tasks_;
};

}  // namespace quorumfs::node
