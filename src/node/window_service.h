#pragma once

#include "base/task_scope.h"
#include "node/claim_table.h"
#include "node/watch_index.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Grants windows to the subscribers of a read node, tells them the claims of their watched inodes,
// and serves ConfirmClaimsRequest. SubscriptionService reports each event of a subscriber to it.
// See journal/claims-and-windows.md.
class WindowService {
 public:
  struct Options {
    NodeDescriptor self;
    std::function<std::unique_ptr<btree::RecordSource>()> open_source;  // The newest transaction.
    std::function<Task<Status>()> pass_barrier;
    std::function<void(const WindowNode&)> request_registration;  // It may have no effect.
  };

  WindowService(Runtime& runtime, RpcServer& server, const WatchIndex& index, Options options);

  // Waits briefly for what grant_window needs.
  Task<> prepare_window();

  // Returns what remains of the window for an update at `txid`, or zero. From then on the updates
  // of `subscriber` must include list_claims.
  Duration grant_window(Subscriber& subscriber, Txid txid);

  // Returns the claims that `subscriber` has not acknowledged.
  std::vector<InodeClaim> list_claims(const Subscriber& subscriber) const;
  bool has_claims_to_report(const Subscriber& subscriber) const;

  void acknowledge_claims(const Subscriber& subscriber, Txid txid);
  void add_watch(const Subscriber& subscriber, InodeId inode);
  void remove_subscriber(const Subscriber& subscriber);

  // Call it for each transaction that the WatchIndex gets.
  void apply_changes(const btree::ChangeSet& change_set);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  // The transactions in which the claim of one inode has changed.
  struct Notice {
    Txid first_txid = 0;
    Txid last_txid = 0;
  };

  struct Holder {
    MonotonicTime window_end;
    absl::btree_map<InodeId, Notice> notices;
  };

  Task<Result<ClaimConfirmation>> handle_request(ConfirmClaimsRequest request);
  MonotonicTime get_confirmation_time(Txid txid) const;
  Task<> refresh_state();
  void add_current_claim(Holder& holder, InodeId inode);

  Runtime& runtime_;
  const WatchIndex& index_;
  const Options options_;
  const WindowNode node_;
  std::optional<ClaimTable> table_;  // At the txid of `index_` while there are holders.
  absl::flat_hash_map<const Subscriber*, Holder> holders_;
  MonotonicTime orphan_window_end_;            // Of the removed subscribers.
  MonotonicTime request_time_;                 // Of a window.
  std::optional<MonotonicTime> barrier_time_;  // The start of the last round that has passed.
  Txid barrier_txid_ = 0;
  Txid confirmed_txid_ = 0;
  bool is_refreshing_ = false;
  uint64_t window_count_ = 0;
  Notifier refresh_finished_;
  Notifier holders_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
