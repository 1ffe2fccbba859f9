#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <deque>

#include "base/semaphore.h"
#include "client/client.h"
#include "client/session/session.h"
#include "client/staging/predictor.h"

namespace quorumfs::client {

// The changes that a StagingClient has reported and the cluster has yet to commit. They are
// numbered from 1, and sent in that order, one batch at a time, however long that takes. So the
// cluster always holds a prefix. If a batch fails, the stream drops all changes and stays failed.
class ChangeStream {
 public:
  struct Change {
    InodeId root{};
    operation::BatchStep step;
    BufferChain data;  // Of a Write.
    SpaceCost cost;
    absl::InlinedVector<InodeId, 2> recalled_leases;
  };

  enum class Milestone : uint8_t {
    committed,
    confirmed,  // The caches of other sessions show the change too.
  };

  // `has_unsaved_changes` is true from before a change is appended until all are committed. If it
  // is true now, the stream starts as failed. `state_changed` is notified of each progress.
  ChangeStream(Client& client, uint64_t max_backlog_size, std::atomic<bool>& has_unsaved_changes,
               Notifier& state_changed);

  const Status& get_status() const { return status_; }
  void clear_failure();

  // The second must follow once `root` has no change left.
  void add_root(std::shared_ptr<Session> session, InodeId root, const SubtreeState& state);
  void remove_root(InodeId root) { rooms_.erase(root); }

  // Returns a time after each earlier one, that the cluster's clock has passed.
  WallTime take_time();
  void record_time(WallTime time) { last_time_ = std::max(last_time_, time); }

  bool needs_inodes() const;
  InodeId get_next_inode() const;  // Zero if none is reserved.

  // False while the backlog would take too long to drain.
  bool accepts_changes();
  // True if a change that costs so much leaves a margin below the limits of `root`.
  bool has_room(InodeId root, const SpaceCost& cost) const;

  // Accounts for a change that the masters have committed. Any root may share a quota with it.
  void reduce_rooms(const SpaceCost& cost);

  // Returns its number. A Write that continues the last one joins it.
  uint64_t append_change(const Caller& caller, Change change);

  uint64_t get_last_number() const { return committed_number_ + queue_.size(); }
  bool is_empty() const { return queue_.empty(); }
  Txid get_txid() const { return txid_; }  // Of the last batch.

  // Also true for a change that was dropped.
  bool has_reached(uint64_t number, Milestone milestone) const {
    return number <= (milestone == Milestone::committed ? committed_number_ : confirmed_number_);
  }
  // Makes the changes up to `number` leave without waiting for later ones.
  void expedite_changes(uint64_t number);

  // Waits for `condition`, which `state_changed` must report. Returns false if no batch has
  // committed for `timeout`.
  Task<bool> wait_until(absl::FunctionRef<bool()> condition, Duration timeout);

 private:
  struct QueuedChange : Change {
    std::shared_ptr<const Caller> caller;
    MonotonicTime append_time;
    uint64_t data_size = 0;
    bool is_sealed = false;                 // No Write joins it any more.
    std::optional<StagedData> staged_data;  // Of a large Write, once that is prepared.
  };

  // What the volume and the quotas of a root can take, as of its last batch and less the later
  // changes.
  using Room = SpaceCost;

  bool join_write(const Change& change);
  void seal_change(const std::shared_ptr<QueuedChange>& change);
  Task<> prepare_data(std::shared_ptr<QueuedChange> change);
  bool is_batch_due();
  MutateRequest make_request();
  Task<> send_batches();
  Status record_commit(const operation::Batch& batch, const MutationResult& result);
  void record_state(const SubtreeState& state);
  void adapt_backlog_limit(Duration delay, uint64_t committed_size);
  Task<> confirm_changes();
  void fail_stream(const Error& cause);

  Client& client_;
  Runtime& runtime_;
  const uint64_t max_backlog_limit_;
  std::atomic<bool>& has_unsaved_changes_;
  Notifier& state_changed_;
  Status status_;
  std::shared_ptr<Session> session_;
  absl::flat_hash_map<InodeId, Room> rooms_;
  std::deque<InodeRange> reserved_inodes_;

  WallTime cluster_time_;
  MonotonicTime cluster_time_arrival_;
  WallTime last_time_;

  std::deque<std::shared_ptr<QueuedChange>> queue_;
  std::shared_ptr<const Caller> last_caller_;
  std::string encoded_last_caller_;
  uint64_t backlog_size_ = 0;
  uint64_t backlog_limit_;
  SpaceCost backlog_cost_;
  uint64_t expedited_number_ = 0;
  uint64_t committed_number_ = 0;
  uint64_t confirmed_number_ = 0;
  Txid txid_ = 0;
  absl::btree_set<InodeId> unconfirmed_leases_;
  bool is_confirming_ = false;
  Semaphore transfers_;
  Notifier queue_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
