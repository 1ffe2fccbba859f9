#pragma once

#include "client/view/inode_cache.h"
#include "client/view/query_sender.h"
#include "client/view/reader_table.h"
#include "client/view/stable_view.h"
#include "client/view/tree_view.h"

namespace quorumfs::client {

// The transaction that a client shows, which never goes backward, whichever node answers.
//
// For most clients that is simply the highest txid that they have seen. A lagging client that
// caches also answers from memory, and its view moves only once that memory is right for the new
// txid: changed inodes have left the InodeCache, and the ExternalCache has invalidated the changed
// open files. An answer from a node needs no move if nothing that it depends on has changed since
// the view. See journal/lagging-view.md.
class View final : public TreeView {
 public:
  View(Router& router, const ClientOptions& options, ReaderTable& readers);

  // True for a lagging client with a Subscription.
  bool is_caching() const override { return subscription_ && router_.is_lagging(); }
  // True for a strict client with one, which answers from its StableView alone.
  bool is_strict_with_windows() const override { return subscription_ && !router_.is_lagging(); }
  // True for a strict client that reads through a read node, where a barrier takes several hops.
  bool waits_for_barriers() const override {
    return !router_.is_lagging() && !router_.get_preferred_read_nodes().empty();
  }
  InodeCache& get_cache() override { return cache_; }
  QuerySender& get_sender() { return sender_; }
  void set_session_source(const std::function<SessionId()>& source);

  Txid get_txid() const { return txid_; }

  // The highest txid that the client has seen. It is never below get_txid().
  Txid get_required_txid() const { return required_txid_; }
  // Makes the reads that start later show at least `txid`.
  void require_txid(Txid txid);

  // Like require_txid, for the transaction of an own mutation, which the read nodes may lack.
  void record_own_change(Txid txid, InodeId inode = {});

  // Waits until the view has reached an own change that its caller has not acknowledged yet. So
  // meanwhile only the reads of the changed inode must show it.
  Task<Status> wait_for_own_change(Txid txid);

  // Return the txid that a read must show if it starts now.
  Txid get_minimum_txid() const override;
  Txid get_minimum_txid(InodeId inode) const;

  // Caches a file that an own change has created in `txid`, so that its first use needs no query.
  // `parent` is needed only for a directory.
  void record_new_file(const Attributes& file, InodeId parent, Txid txid);

  bool is_current() const override { return txid_ == required_txid_ && !is_invalidating_; }

  // True if the view cannot move without an update of the open files.
  bool is_held_by_readers() const override { return !readers_.is_empty() || is_invalidating_; }

  // One update validates all cached inodes, which saves a query for each that the call will use.
  Task<Status> wait_for_txid(Txid txid) override {
    return advance_to(txid, /*may_skip_updates=*/false);
  }

  // Returns an answer that calls may show: the view includes its last change. It is strict unless
  // the client is lagging and `destination` is `reader`. A strict client caches it only if
  // `request.includes_inodes` is set.
  Task<Result<QueryResponse>> send_query(QueryRequest request,
                                         Destination destination = Destination::reader) override;

  // Never waits for the view, so the answer may be newer than anything that calls may show.
  Task<Result<QueryResponse>> fetch_answer(QueryRequest request,
                                           Destination destination = Destination::reader) override;

  bool has_reached(Txid txid) const override { return txid_ >= txid; }

  // Returns the cached version at the view, provided that the view has reached `minimum_txid`, the
  // txid that was required when the call began. It is valid until the cache is next modified.
  const Attributes* find_version(InodeId inode, Txid minimum_txid) override;

  // Returns null without a Subscription. Calls may show its answers only while the second is true.
  StableView* get_stable_view() override { return stable_ ? &*stable_ : nullptr; }
  bool shows_stable_view() const override;

  // The functions of StableView for a WindowCache, to which the own claims count as foreign.
  bool check_window() { return stable_ && stable_->check_window(); }
  const Attributes* find_stable_version(InodeId inode, ClaimScope scope);
  std::optional<InodeId> find_stable_child(InodeId directory, std::string_view name);

  // Call it with null before `cache` is destroyed. It has no effect without a Subscription.
  void set_window_cache(WindowCache* cache);

  bool is_watched(InodeId inode) override;

  // True if `inode` is cached, and only lacks an update to show that it is the version at the view.
  bool is_watch_pending(InodeId inode) override;

  // Waits while that is true, but for no longer than a query should take.
  Task<> wait_for_watch(InodeId inode) override;

  // Keeps `file` current from now on, given a version that a call may show. Returns the version at
  // the view, which the caller must pass to the ExternalCache without suspending.
  Task<Result<FileVersion>> expose_file(ReaderTable::File& file, FileVersion version);

  // Like expose_file, for a version that may be newer than the view, and with no wait. The handler
  // runs before the view shows any changed file or directory.
  using DirectoryHandler = std::function<Task<>(std::span<const FileVersion>)>;
  void watch_directory(ReaderTable::File& directory, const FileVersion& version);
  void set_directory_handler(DirectoryHandler handler) { directory_handler_ = std::move(handler); }

  // Keeps the inode current for as long as the result lives, like an open file. Calls must be
  // allowed to show `attributes`. Returns null unless they are certain to be the version at the
  // view, which `is_leased` asserts. It never waits.
  std::shared_ptr<ReaderTable::File> hold_version(const Attributes& attributes, bool is_leased);

  // The handler runs first whenever the view is about to show a change of an open or held inode. It
  // gets the new attributes, whose mode is zero if the inode was deleted.
  using ChangeHandler = std::function<Task<>(std::vector<Attributes>)>;
  void set_change_handler(ChangeHandler handler) { change_handler_ = std::move(handler); }
  bool has_change_handler() const { return change_handler_ != nullptr; }

  // Starts the Subscription, which any query does too.
  void start_following();

  // Call it when `inode` has left the ReaderTable or the InodeCache.
  void release_inode(InodeId inode);

 private:
  void raise_required_txid(Txid txid);
  void record_answer(const QueryResponse& response);
  void record_version(const Attributes& attributes, const QueryResponse& response);
  Task<Status> wait_for_view(absl::FunctionRef<bool()> is_satisfied);
  Task<Status> advance_to(Txid txid, bool may_skip_updates);
  void move_to(Txid txid);

  Task<> follow_changes();
  Task<> leave_stalled_nodes();
  void record_change(const InodeChange& change);
  bool cache_new_version(const InodeChange& change, Checksum previous_fingerprint, bool is_open);
  Txid get_last_valid_txid_of_readers(Txid update_txid) const;
  Task<> invalidate_changed_files(Txid txid);

  Router& router_;
  Runtime& runtime_;
  ReaderTable& readers_;
  QuerySender sender_;
  InodeCache cache_;
  std::optional<Subscription> subscription_;
  std::optional<StableView> stable_;  // Set with `subscription_`.
  WindowCache* window_cache_ = nullptr;
  DirectoryHandler directory_handler_;
  ChangeHandler change_handler_;

  Txid txid_;
  Txid required_txid_;
  Txid minimum_txid_;  // Like required_txid_, without the own changes.
  // The own changes after the view: those that no call waits for, and the last of each inode.
  absl::btree_multiset<Txid> unawaited_txids_;
  absl::btree_map<InodeId, Txid> own_changes_;
  Txid requested_txid_ = 0;  // A call waits, or has waited, for the view to reach it.
  absl::btree_set<InodeId> changed_files_;  // Open files that have changed after the view.
  bool is_invalidating_ = false;
  // Files that were opened during an update have kept the view from moving, so further opens wait.
  bool is_blocked_ = false;
  bool is_following_ = false;
  std::optional<MonotonicTime> update_deadline_;  // Of the update that wait_for_watch awaits.
  Notifier view_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
