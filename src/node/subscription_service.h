#pragma once

#include "node/change_history.h"
#include "node/query_executor.h"
#include "node/window_service.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Serves UpdateSubscriptionRequest on a master, a slave or a cache. A client learns only the
// attributes and entries of inodes that it names, as a query would show them. See
// journal/lagging-view.md.
//
// A connection has at most one subscription. The node may drop it at any time, which costs its
// client the cached answers, and does so after a gap in the feed, past a limit, or when it is idle.
class SubscriptionService {
 public:
  static constexpr size_t kMaxTotalWatchCount = 1 << 24;  // About 1 GiB.
  static constexpr size_t kMaxChangeCount = 1 << 15;      // Of one response.
  static constexpr Duration kIdleTimeout = 2 * kMaxSubscriptionWait;

  SubscriptionService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
                      replication::ChangeFeed& feed, WaitUntilReadable wait_until_readable);

  void grant_windows(RpcServer& server, WindowService::Options options);

  // Serves WatchedQueryRequest, unless a later transaction has been applied.
  std::vector<InodeClaim> watch_response(const PeerIdentity& peer, uint64_t id,
                                         const QueryResponse& response);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Subscription : AutoUnlinkHook {
    bool is_dropped() const { return !is_linked(); }

    uint64_t connection_number = 0;
    uint64_t id = 0;
    uint64_t sequence = 0;  // Of the last request.
    MonotonicTime request_time;
    Subscriber subscriber;
    // Reported as absent by a WatchFilter. Each watch ends when that txid is acknowledged.
    absl::btree_map<InodeId, Txid> hidden_inodes;
  };

  Task<Result<SubscriptionUpdate>> handle_request(const PeerIdentity& peer,
                                                  UpdateSubscriptionRequest request);
  Result<std::shared_ptr<Subscription>> begin_request(const PeerIdentity& peer,
                                                      const UpdateSubscriptionRequest& request);
  Task<Status> add_watches(Subscription& subscription, std::vector<Watch> watches);
  void add_watch(Subscriber& subscriber, const Watch& watch, const std::optional<Attributes>& file,
                 Txid& replay_budget);
  bool has_news(const Subscriber& subscriber) const;
  Status check_limits(Subscription& subscription, size_t added_count);
  void drop_subscription(Subscription& subscription);
  Task<> remove_watches(std::shared_ptr<Subscription> subscription);
  void apply_feed();
  Task<> follow_feed();

  Runtime& runtime_;
  QueryExecutor& executor_;
  replication::ChangeFeed& feed_;
  const WaitUntilReadable wait_until_readable_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Subscription>> subscriptions_;  // By connection.
  AutoUnlinkList<Subscription> expiry_order_;
  ChangeHistory history_{feed_};
  WatchIndex index_;
  std::optional<WindowService> windows_;
  Txid txid_ = 0;  // The last transaction that `index_` has seen.
  bool is_following_ = false;
  uint64_t update_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
