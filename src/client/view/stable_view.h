#pragma once

#include "client/view/inode_cache.h"
#include "client/view/pending_changes.h"
#include "client/view/subscription.h"
#include "client/view/window_cache.h"

namespace quorumfs::client {

// Decides which versions in the InodeCache are current at this instant. That needs an open window,
// and one of two proofs. See journal/claims-and-windows.md.
// - The version is watched, and no other session has a claim on it.
// - It is the result of an own change, whose claim the session still has.
//
// The session needs no permission to use its own claims, so what those cover is not current while
// an own mutation may be changing it.
class StableView {
 public:
  // Keeps the view right across one own mutation, and must exist while that is in flight. If it is
  // destroyed without record_result, the outcome is unknown.
  class Mutation {
   public:
    Mutation(StableView& view, const MutateRequest& request);
    Mutation(const Mutation&) = delete;
    ~Mutation();

    void record_result(const Result<MutationResult>& result);

   private:
    StableView& view_;
    const RequestId id_;
    const PendingChanges::Change change_;
    bool is_outcome_known_ = false;
  };

  // Whether other sessions can change a version without the client's acknowledgement.
  enum class Protection : uint8_t { none, pending, complete };

  StableView(Router& router, InodeCache& cache, Subscription& subscription);

  // False if each call needs a barrier, because the cluster or the node is too old.
  bool is_supported() const { return subscription_.get_window().is_supported(); }

  // Returns true if a window is open. It and the next four functions keep the windows coming.
  bool check_window() { return subscription_.check_window(); }

  // Returns the cached version if it misses no change beyond `scope`. The pointer is valid until
  // the cache is next modified.
  const Attributes* find_version(InodeId inode, ClaimScope scope);

  // Returns the cached version of a renamed file if its size, data and permissions are current. The
  // file was linked at the version's txid.
  std::optional<FileVersion> find_renamed_file(InodeId inode);

  // Returns the inode that `name` has, or zero if it is absent. It checks no permission.
  std::optional<InodeId> find_child(InodeId directory, std::string_view name);

  // Starts to watch `version` if that is all that it lacks.
  Protection protect_version(const FileVersion& version);

  // True if another session is known to have a claim beyond `scope`.
  bool is_claimed(InodeId inode, ClaimScope scope) const;

  // The same for any claim that makes the cached version useless.
  bool is_claimed(InodeId inode);

  // True if the inode is watched, and no session, the own included, has a claim beyond `scope`.
  bool is_unclaimed(InodeId inode, ClaimScope scope) const;

  // True if the cached version is watched, or the result of an own change.
  bool is_tracked(InodeId inode);

  // True if that version only lacks an update to be current, at least in its permissions.
  bool is_pending(InodeId inode);

  // Waits while that is true, unless the subscription's node has failed or grants no window.
  Task<> wait_until_current(InodeId inode);

  // When the cache's answers end, unless another window follows.
  MonotonicTime get_window_end() const { return subscription_.get_window().get_end_time(); }
  void request_update() { subscription_.request_update(); }
  Notifier& get_update_notifier() { return update_recorded_; }

  void add_cache(WindowCache& cache);
  void remove_cache(WindowCache& cache);

  // Makes the windows continue without any call.
  void set_window_user(bool has_user) { subscription_.set_window_user(has_user); }

  // For a strict client: caches and watches what an answer at `txid` shows.
  void record_version(const Attributes& attributes, Txid txid);
  void record_entries(const FetchedInode& directory, Txid txid);

  // For the batches up to `txid`, which no Mutation tracks. Until then, the inodes that they change
  // may have old versions.
  void record_batches(Txid txid);

  // Returns the txid of the own change that made the cached version, or zero.
  Txid find_own_txid(InodeId inode);

  // The View calls these after it has cached the changes of `update`, and when the subscription has
  // ended.
  void record_update(const SubscriptionUpdate& update);
  void record_reset();

 private:
  struct OwnVersion {
    Txid txid = 0;
    WallTime change_time;
  };

  const OwnVersion* find_own_version(const Attributes& attributes) const;
  bool has_current_watch(const CachedInode& cached, ClaimScope scope) const;
  bool may_be_changing(const Attributes& file, ClaimScope scope) const;
  void record_result(const RequestId& id, const MutationResult& result, bool is_inert);
  void record_own_change(const OwnedChange& change, Txid txid);
  void record_report(const ClaimReport& report);
  void drop_own_versions(InodeRange range);
  void drop_all_own_versions();
  void revoke_inode(InodeId inode, ClaimScope scope);
  Task<> acknowledge_revocations();

  Runtime& runtime_;
  InodeCache& cache_;
  Subscription& subscription_;
  std::vector<WindowCache*> caches_;

  PendingChanges pending_changes_;
  absl::btree_map<InodeId, OwnVersion> own_versions_;
  // The subscription reports the claims that this session loses after `report_txid_`.
  SessionId session_{};
  Txid report_txid_ = 0;
  Txid loss_txid_ = 0;  // A result up to here may rely on a claim whose loss was already reported.
  Txid own_txid_ = 0;   // Own changes up to here may be missing from `own_versions_`.
  std::optional<RequestId> unknown_request_;  // The last mutation that may still run unnoticed.

  std::optional<MonotonicTime> update_deadline_;  // Of the update that the calls await.
  Notifier update_recorded_;
  bool has_new_revocations_ = false;
  Notifier revocation_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
