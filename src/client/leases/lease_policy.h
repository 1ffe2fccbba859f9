#pragma once

#include <array>

#include "protocol/file_types.h"

namespace quorumfs::client {

// Decides which directory leases are worth their two mutations, from the queries that they would
// have saved, the refusals and the recalls. It does no I/O. See journal/subtree-leases.md.
class LeasePolicy {
 public:
  // Each records a query, and returns the scope to request on the directory now, or `none`.
  // The lookup of the directory, or one in it that needed its permissions:
  LeaseScope record_binding_miss(InodeId directory, MonotonicTime now);
  // A query of its attributes, with this answer:
  LeaseScope record_attribute_miss(const Attributes& directory, MonotonicTime now);
  // The lookup of a file or of an absent name in it:
  LeaseScope record_file_miss(InodeId directory, MonotonicTime now);
  // The read of a renamed file in it:
  LeaseScope record_renamed_file_miss(InodeId directory, MonotonicTime now);
  // Its listing, which also makes lookups of its entries likely:
  LeaseScope record_listing(InodeId directory, MonotonicTime now);

  bool is_listed(InodeId directory) { return get_candidate(directory).is_listed; }

  // How strongly the use of a subdirectory suggests that its siblings will be used too.
  enum class ChildUse : uint8_t { lookup, miss, lease };

  // Records a use of the subdirectory `child` at `txid`. If the subtree of `parent` is now worth a
  // lease, returns the txid since which no other session must have changed it.
  std::optional<Txid> record_child_use(InodeId parent, InodeId child, ChildUse use, Txid txid,
                                       MonotonicTime now);

  // The directories in which files were recently looked up. find_parent returns zero if unknown.
  void record_parent(InodeId inode, InodeId parent) { get_parent_slot(inode) = {inode, parent}; }
  InodeId find_parent(InodeId inode);

  // A directory that only this session changes counts as quiet.
  void record_own_change(Txid txid, WallTime change_time);
  bool is_own_txid(Txid txid) const;

  // True for a short while after a query has shown that others change `directory`. The next query
  // then tells whether they still do.
  bool is_changing(InodeId directory, MonotonicTime now);

  // False during the back-off after a refusal or a recall.
  bool may_request(InodeId directory, LeaseScope scope, MonotonicTime now);
  bool is_within_recall_budget(MonotonicTime now) const;

  void record_grant(InodeId directory, LeaseScope requested_scope, LeaseScope granted_scope,
                    MonotonicTime now);
  void record_recall(InodeId directory, LeaseScope scope, uint64_t use_count, MonotonicTime now);

 private:
  // The demand for one scope of one directory.
  struct Demand {
    uint32_t count_miss(MonotonicTime now, Duration max_interval, uint32_t weight = 1);

    uint32_t miss_count = 0;
    uint32_t refusal_count = 0;
    MonotonicTime last_miss_time;
    MonotonicTime earliest_request_time;
  };

  struct Candidate {
    Demand& get_demand(LeaseScope scope);

    InodeId directory{};
    WallTime change_time;  // In the last answer.
    MonotonicTime changing_end_time;
    InodeId last_child{};    // Counted for the subtree.
    Txid subtree_txid = 0;   // When the first child was counted.
    bool is_listed = false;  // When that count began.
    std::array<Demand, std::size(kDirectoryLeaseScopes)> demands;
  };

  struct OwnChange {
    Txid txid = 0;
    WallTime change_time;
  };

  Candidate& get_candidate(InodeId directory);
  std::pair<InodeId, InodeId>& get_parent_slot(InodeId inode);
  LeaseScope record_miss(InodeId directory, LeaseScope scope, MonotonicTime now,
                         Duration max_interval);

  // Both are indexed by a hash; a collision evicts.
  std::array<Candidate, 4096> candidates_;
  std::array<std::pair<InodeId, InodeId>, 4096> parents_;
  std::array<OwnChange, 64> own_changes_;  // A ring.
  size_t own_change_count_ = 0;
  MonotonicTime recall_budget_time_;  // Each recall that it counts moves it into the future.
};

}  // namespace quorumfs::client
