#pragma once

#include <absl/container/btree_set.h>

#include "base/task_scope.h"
#include "node/claim_table.h"
#include "node/contended_claims.h"
#include "node/watch_index.h"
#include "node/window_lengths.h"
#include "protocol/barrier_messages.h"
#include "protocol/rpc_server.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Grants windows to the subscribers of a node, tells them the claims of their watched inodes and
// the loss of their own, and serves ConfirmClaimsRequest. SubscriptionService reports each event of
// a subscriber to it. See journal/claims-and-windows.md.
class WindowService {
 public:
  struct Options {
    NodeDescriptor self;
    std::function<std::unique_ptr<btree::RecordSource>()> open_source;  // The newest transaction.
    std::function<Task<Status>()> pass_barrier;
    // Passes the proposals to a master, at the latest with the next barrier. They may be lost.
    std::function<void(ReadBarrierRequest)> add_proposals;
  };

  // `apply_feed` passes all that `feed` has to `index` and to apply_changes.
  WindowService(Runtime& runtime, RpcServer& server, const WatchIndex& index,
                replication::ChangeFeed& feed, std::function<void()> apply_feed, Options options);

  // Waits briefly for what grant_window needs.
  Task<> prepare_window(WindowRequest request);

  // Returns what remains of the window for an update at the feed's txid. From the first window on,
  // the updates of `subscriber` must include make_report.
  WindowGrant grant_window(Subscriber& subscriber, const WindowRequest& request);

  std::optional<ClaimReport> make_report(const Subscriber& subscriber) const;
  // True if a poll should end now. For a strict client only an awaited claim is that urgent.
  bool has_news(const Subscriber& subscriber) const;
  // Returns nullopt unless `subscriber` gets reports.
  std::optional<InodeClaim> find_claim(const Subscriber& subscriber, InodeId inode) const;

  // Records the acknowledgements and the contended inodes in `request`.
  void record_request(const Subscriber& subscriber, const UpdateSubscriptionRequest& request);
  void add_watch(const Subscriber& subscriber, InodeId inode);
  void remove_subscriber(const Subscriber& subscriber);

  // Call it for each transaction that the WatchIndex gets.
  void apply_changes(const btree::ChangeSet& change_set);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Holder {
    Subscriber* subscriber = nullptr;
    uint64_t number =
        0;  // Orders the holders, which their addresses would do differently in each run.
    MonotonicTime window_end;
    bool is_strict = false;
    SessionId session{};
    Txid session_txid = 0;                          // From which its losses are recorded.
    Txid received_txid = 0;                         // Of the last update that it has processed.
    absl::btree_map<InodeId, Txid> notices;         // The claims that it has not received.
    absl::btree_map<fs::ClaimTarget, Txid> losses;  // Until they are acknowledged.
    absl::btree_set<Txid> awaited_txids;            // Of the claims that need its acknowledgement.
  };

  Task<Result<ClaimConfirmation>> handle_request(ConfirmClaimsRequest request);
  MonotonicTime get_confirmation_time(Txid txid) const;
  void update_table();
  bool has_current_registration() const;
  void request_refresh();
  Task<> refresh_state();
  ReadBarrierRequest take_proposals();
  InodeClaim get_claim(const Holder& holder, InodeId inode) const;
  void record_contention(const Holder& holder, InodeId inode);
  void add_current_claim(Holder& holder, InodeId inode);
  void notify_watchers(fs::ClaimTarget target);
  void notify_former_owner(const ClaimTable::Change& change);

  Runtime& runtime_;
  const WatchIndex& index_;
  replication::ChangeFeed& feed_;
  const std::function<void()> apply_feed_;
  const Options options_;
  WindowLengths lengths_;
  ContendedClaims contended_claims_;
  std::optional<ClaimTable> table_;  // At the txid of `index_` while there are holders.
  absl::flat_hash_map<const Subscriber*, Holder> holders_;
  MonotonicTime orphan_window_end_;            // Of the removed subscribers.
  MonotonicTime request_time_;                 // Of a window.
  std::optional<MonotonicTime> barrier_time_;  // The start of the last round that has passed.
  MonotonicTime next_barrier_time_;
  MonotonicTime next_registration_time_;
  Txid min_txid_ = 0;  // Of a window: that of the barrier, and of each confirmation.
  bool needs_registration_ = false;
  bool needs_refresh_ = false;
  bool is_refreshing_ = false;
  uint64_t window_count_ = 0;
  Notifier refresh_finished_;
  Notifier holders_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
