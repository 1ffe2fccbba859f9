#pragma once

#include <deque>

#include "consensus/commit_history.h"
#include "consensus/encoded_entry.h"

namespace quorumfs::consensus {

// Lets another master find the end of the prefix that two logs have in common.
struct LogSummary {
  Txid commit_txid = 0;
  std::vector<LogPosition> uncommitted;  // Bounded by the sequencer's pipeline.
};

// The entries in (base, last], with how far they are committed and durable. The base is always
// committed. The disk is read only at start, so peers and the state machine are served from here.
class MemoryLog {
 public:
  const LogPosition& get_base() const { return base_; }
  const LogPosition& get_last() const { return get_position(base_.txid + slots_.size()); }
  Txid get_commit_txid() const { return commit_txid_; }
  Txid get_durable_txid() const { return durable_txid_; }

  // Requires `txid` in [base, last].
  const LogPosition& get_position(Txid txid) const;
  // Requires `txid` in (base, last].
  const EntryPointer& get_entry(Txid txid) const { return get_slot(txid).entry; }
  bool contains(const LogPosition& position) const;

  // Returns the memory that the entries after `txid` occupy.
  uint64_t get_size_after(Txid txid) const;

  // Returns the entries after `previous_txid` that fit in `max_size`, and at least one if any
  // exist.
  EntryBatch read_batch(Txid previous_txid, uint64_t max_size) const;

  LogSummary make_summary() const;

  // Returns the txid in [base, last] after which the log behind `summary` needs this log's entries.
  Txid find_common_txid(const LogSummary& summary) const;

  // The newest membership. It has no members if it is unknown, as it is after reset.
  const Membership& get_membership() const { return memberships_.back().membership; }
  const Membership& get_committed_membership() const { return memberships_.front().membership; }
  bool is_membership_committed() const { return memberships_.back().txid <= commit_txid_; }
  // Rises whenever get_membership changes, also through a truncation.
  uint64_t get_membership_version() const { return membership_version_; }

  void append_entry(EntryPointer entry);

  // Returns whether a batch that follows `previous` connects to this log.
  bool can_merge_after(const LogPosition& previous) const;

  // Adds the entries of `batch` and removes those that conflict with them. Requires
  // can_merge_after(batch.previous). Fails with `corruption`, leaving the log unchanged.
  Status merge_batch(const EntryBatch& batch);

  // Removes all entries and continues after the committed position `base`.
  void reset(const LogPosition& base);

  // Makes the log agree with a committed state at or after the base. Keeps the entries that follow
  // it.
  void install_state(const AppliedState& state);

  // Raises the commit txid to `txid`, or to the last txid if that is lower.
  void advance_commit(Txid txid);

  const CommitHistory& get_commit_history() const { return commit_history_; }

  // Adds `history` to this log's, and commits the entries that it proves committed.
  void merge_commit_history(const CommitHistory& history);

  // Records that the disk holds the log up to `position`, unless that entry was removed since.
  void mark_durable(const LogPosition& position);
  bool is_durable(Txid txid) const { return is_base_durable_ && txid <= durable_txid_; }

  // Removes the oldest entries, up to the committed `max_txid`, while they exceed `retained_size`.
  void evict_entries(Txid max_txid, uint64_t retained_size);

 private:
  struct Slot {
    EntryPointer entry;
    uint64_t preceding_size = 0;  // The value of appended_size_ before this entry.
  };
  struct MembershipRecord {
    Txid txid = 0;
    Membership membership;
  };

  const Slot& get_slot(Txid txid) const;
  void truncate_after(Txid txid);

  LogPosition base_;
  std::deque<Slot> slots_;
  uint64_t appended_size_ = 0;
  Txid commit_txid_ = 0;
  CommitHistory commit_history_;
  Txid durable_txid_ = 0;
  bool is_base_durable_ = true;
  // The newest committed membership, then the uncommitted ones.
  std::vector<MembershipRecord> memberships_{1};
  uint64_t membership_version_ = 1;
};

}  // namespace quorumfs::consensus
