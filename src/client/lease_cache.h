#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/client_messages.h"

namespace quorumfs::client {

// Returns true if `path` is one ordinary name, so that its parent is known without resolving it.
bool is_plain_name(std::string_view path);

// The directory leases of one session, and the lookups that they can answer. It does no I/O.
//
// The cluster recalls a lease before another session changes what it covers, but not before this
// session does. So each own mutation invalidates the leases that it may affect before it is sent,
// and a grant is trusted only if no such mutation overlapped the request for it.
class LeaseCache {
 private:
  // The own mutations of the names and inodes that share a hash.
  struct Slot {
    uint64_t pending_count = 0;
    uint64_t change_version = 0;  // The cache's version when one last began or ended.
  };

 public:
  // Must exist while `request` is in flight. If it is destroyed without record_result, the outcome
  // is unknown.
  class PendingChange {
   public:
    PendingChange(LeaseCache& cache, const MutateRequest& request);
    PendingChange(const PendingChange&) = delete;
    ~PendingChange();

    void record_result(const Result<MutationResult>& result);

   private:
    void add_name(const Location& location);
    void change_binding(const Location& location);
    void hold_slot(Slot& slot);
    void record_grant(const Location& location, const MutationResult& result, bool is_new);

    LeaseCache& cache_;
    const MutateRequest& request_;
    absl::InlinedVector<Slot*, 2> slots_;
    uint64_t start_version_ = 0;
    bool is_outcome_known_ = false;
  };

  // Returns the answer if the leases determine it for all transactions from `minimum_txid` on. It
  // holds only if is_term_valid.
  std::optional<Result<Attributes>> lookup(const Caller& caller, InodeId parent,
                                           std::string_view name, Txid minimum_txid);

  bool is_term_valid(MonotonicTime now) const { return now < term_end_time_; }
  void extend_term(uint64_t epoch, MonotonicTime send_time);

  bool has_attributes(InodeId directory) { return find_trusted_lease(directory) != nullptr; }
  bool has_binding(InodeId directory);
  bool has_entries(InodeId directory);

  // Counts all leases that the cluster has granted, trusted or not.
  size_t get_lease_count() const { return leases_.size(); }

  // Returns the directories whose lease was not used during the last `max_age` calls.
  std::vector<InodeId> age_leases(uint32_t max_age);

 private:
  struct Lease {
    bool is_trusted = false;
    bool covers_entries = false;  // Only if this session created the directory.
    uint64_t version = 0;         // The cache's version when it was requested.
    Txid txid = 0;
    Attributes attributes;
    Location binding;  // The path is empty if the name is not known.
    uint32_t age = 0;  // The number of calls of age_leases since the last use.
  };

  Lease* find_trusted_lease(InodeId directory);
  Lease* find_child(InodeId parent, std::string_view name);
  void distrust_lease(Lease& lease);
  bool adopt_epoch(uint64_t epoch);
  bool may_search(const Caller& caller, const Attributes& directory) const;
  Slot& get_slot(InodeId base, std::string_view name);

  uint64_t epoch_ = 0;
  MonotonicTime term_end_time_;
  absl::btree_map<InodeId, Lease> leases_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> children_;

  // A Bloom filter of the names that this session may have added to any directory. A directory that
  // the session created and has leased ever since holds no other name.
  std::vector<bool> added_names_;
  size_t added_name_count_ = 0;

  uint64_t version_ = 0;
  std::array<Slot, 4096> slots_;
  Slot unresolved_slot_;           // For mutations by longer paths, which may affect any directory.
  uint64_t unknown_sequence_ = 0;  // The last relevant mutation whose outcome is unknown.
  bool is_root_allowed_ = false;   // Set once the cluster has shown that it does not squash root.
};

}  // namespace quorumfs::client
