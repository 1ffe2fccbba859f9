#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/sharded_map.h"
#include "client/routing/router.h"
#include "client/view/node_selector.h"
#include "client/view/reader_table.h"
#include "client/view/window.h"
#include "protocol/client_messages.h"
#include "protocol/subscription_messages.h"

namespace quorumfs::client {

// Knows up to which txid one version of each watched inode is valid. That starts as the txid of the
// answer that showed the version. Once a node has confirmed the watch, it rises with each update
// from that node, at no cost for the inode.
//
// Watches are sent in batches, apart from queries, so any node may answer a query. After a change
// of node, the confirmed watches are carried over: they are sent a few at a time, and stay
// confirmed meanwhile unless the node's list of all changes names them.
class Subscription {
 public:
  struct Claim {
    ClaimScope scope = ClaimScope::none;
    bool is_own = false;
    bool is_contended = false;
  };

  // It may drop the watch of any inode that is not in `readers`.
  Subscription(Router& router, const ReaderTable& readers, Txid minimum_txid)
      : router_(router), readers_(readers), minimum_txid_(minimum_txid) {}

  // Watches the version with `attributes`, in place of any other. It is valid up to `txid`, and
  // began at or before the minimum txid. `first_txid` must be that beginning unless the view has
  // reached it.
  void watch_version(const Attributes& attributes, Txid txid, Txid first_txid = 0);
  void remove_watch(InodeId inode);

  // Returns zero unless `inode` is watched.
  Txid get_last_valid_txid(InodeId inode) const;
  // Returns true if the watched version is known to be the one at `txid`.
  bool is_valid_at(InodeId inode, Txid txid) const;
  bool is_confirmed(InodeId inode) const;
  bool is_watching(const Attributes& attributes) const;

  // Makes the watch refer to the new version in `change`, which the last update has reported.
  // Returns the fingerprint of the previous version.
  Checksum accept_change(const InodeChange& change);

  // Returns the watches that no request has carried yet.
  const absl::btree_set<InodeId>& get_unsent_watches() const { return unsent_inodes_; }

  // Makes the updates that are requested from now on show at least `txid`.
  void raise_minimum_txid(Txid txid) { minimum_txid_ = std::max(minimum_txid_, txid); }

  // Requests an update without delay, even if nothing has changed.
  void request_update();

  // Returns true if a window is open. Requests the next one if that is due.
  bool check_window();
  const Window& get_window() const { return window_; }
  void set_window_margin(Duration margin) { window_.set_margin(margin); }
  void set_window_user(bool has_user);
  void set_session_source(std::function<SessionId()> source) {
    get_session_id_ = std::move(source);
  }
  Txid get_txid() const { return txid_; }

  // Returns the claim as of the last update, or null unless the present node reports it.
  const Claim* find_claim(InodeId inode) const;
  // Asks for the release of a foreign claim that a call has had to wait for.
  void record_contention(InodeId inode);

  // The second needs a `channel` for which the first is true. It watches the inodes of the response
  // that were not watched yet, and their claims are known at once.
  bool has_reports_on(const RpcChannel& channel) const;
  Task<Result<QueryResponse>> send_watched_query(RpcChannel& channel, const QueryRequest& request,
                                                 bool needs_barrier);

  // Sends the watch without delay, if the present node lacks it.
  void expedite_watch(InodeId inode);
  // `handler` runs when a watch ends or is replaced whose claims were reported.
  void set_loss_handler(std::function<void(InodeId)> handler) { on_loss_ = std::move(handler); }

  // `handler` runs when the subscription has given up a watch by itself.
  void set_drop_handler(std::function<void(InodeId)> handler) { on_drop_ = std::move(handler); }

  // From the first call until the third, the node is told of no removed watch, and the claims of
  // the update in progress and of later ones are acknowledged only up to the second's `txid`.
  void hold_acknowledgement();
  void advance_acknowledgement(Txid txid);
  void release_acknowledgement();
  // Reports that a writer waits for the acknowledgement of the last update.
  void expedite_acknowledgement();

  // Returns the next update, with the changes of confirmed watches. Pass each to accept_change
  // before suspending. After an error, the next call subscribes again.
  // Calls must not overlap. Within a few seconds, it moves to the best node.
  Task<Result<SubscriptionUpdate>> receive_update();

  // Returns false if changes may be going unreported. While it is called, it also probes the node.
  bool check_liveness();

  // Waits until the updates have stopped advancing, and their node reports that it has lost its
  // feed or is behind it.
  Task<> wait_until_node_stalls();

 private:
  struct WatchState {
    bool is_carried() const { return is_confirmed && !is_sent; }

    Checksum fingerprint = 0;
    Txid txid = 0;
    bool is_confirmed = false;
    bool is_sent = false;        // To the current subscription.
    Txid first_txid = 0;         // Set for a version that no call could show when it was watched.
    std::optional<Claim> claim;  // Set once the current subscription has the watch.
  };

  void request_delivery();
  bool may_be_removed(InodeId inode, uint64_t removal_count) const;
  Status choose_node();
  MonotonicTime get_next_request_time() const;
  UpdateSubscriptionRequest make_request();
  void add_window_request(UpdateSubscriptionRequest& request);
  Task<std::optional<Result<SubscriptionUpdate>>> exchange_unless_superseded(
      const UpdateSubscriptionRequest& request);
  void record_update(const UpdateSubscriptionRequest& request, SubscriptionUpdate& update);
  void extend_unsent_watches(const SubscriptionUpdate& update);
  void suspend_watch(InodeId inode);
  void abandon_carried_watches();
  void reset_subscription();

  Router& router_;
  const ReaderTable& readers_;
  Runtime& runtime_ = router_.get_runtime();
  ShardedMap<absl::flat_hash_map<InodeId, WatchState>> watches_;
  absl::btree_set<InodeId> unsent_inodes_;
  std::vector<InodeId> carried_inodes_;  // A heap with each watch that is confirmed and not sent.
  absl::btree_set<InodeId> removed_inodes_;    // The node may still watch them.
  std::array<InodeId, 64> recent_removals_{};  // A ring of those that the node has confirmed.
  uint64_t removal_count_ = 0;
  Txid minimum_txid_;
  bool is_urgent_ = false;
  bool has_message_ = false;  // For the node, which need not respond at once.
  std::vector<InodeId> contended_inodes_;
  Notifier state_changed_;

  Window window_;
  std::function<SessionId()> get_session_id_;
  std::function<void(InodeId)> on_loss_;
  std::function<void(InodeId)> on_drop_;
  bool has_reports_ = false;        // The present node reports the claims.
  std::optional<bool> has_window_;  // Set while the selector has not learned of the last request.
  Txid processed_txid_ = 0;         // Of the update before the last request.
  std::optional<Txid> held_txid_;
  bool is_acknowledgement_awaited_ = false;

  NodeSelector selector_{router_};
  NodeLink* link_ = nullptr;  // Null between two subscriptions.
  uint64_t id_ = 0;
  uint64_t sequence_ = 0;
  Txid txid_ = 0;  // Of the last update, or zero before the first.
  MonotonicTime request_time_;
  MonotonicTime update_time_ = MonotonicTime::min();  // Also after two failures in a row.
  MonotonicTime next_request_time_;
  MonotonicTime next_probe_time_;
  Duration retry_delay_{};
};

}  // namespace quorumfs::client
