#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/session/directory_watcher.h"
#include "client/session/session.h"

namespace quorumfs::client {

// Decides which leases a session holds. In the background it acquires them for directories that are
// looked up repeatedly, lists those directories, and releases those that are recalled or unused.
class LeaseManager {
 public:
  LeaseManager(Router& router, View& view, Session& session, DirectoryWatcher& directories);

  // Returns the answer if valid leases determine it.
  std::optional<Result<Attributes>> lookup(const Caller& caller, InodeId parent,
                                           std::string_view name);

  // Records a node's answer to a lookup that was sent at the cache's `version`.
  void record_remote_lookup(const Caller& caller, const Location& location,
                            const Result<Attributes>& answer, uint64_t version, Txid txid);

  // Returns the current attributes of a file if valid leases determine them and grant
  // `access_mask`.
  std::optional<Attributes> find_file(const Caller& caller, InodeId inode, uint32_t access_mask);

  // Returns true if valid leases prove that `access_mask` is granted.
  bool grants_directory_access(const Caller& caller, InodeId directory, uint32_t access_mask);

  // Records that `directory` was listed, which makes lookups of its entries likely.
  void record_listing(InodeId directory);

  // Returns the lease to request with a new directory at `location`.
  LeaseScope prepare_new_directory(const Location& location);

  // Renews the leases and polls for recalls. It must precede each request for a lease.
  void start_maintenance();

 private:
  // The demand for one scope of one directory.
  struct Demand {
    uint32_t lookup_count = 0;
    MonotonicTime last_lookup_time;
    MonotonicTime earliest_request_time;
  };

  struct Candidate {
    InodeId directory{};
    Demand binding;
    Demand entries;
  };

  Txid get_minimum_txid() const;
  bool confirm_lease_use();
  Candidate& get_candidate(InodeId directory);
  bool may_request_lease(LeaseScope scope) const;
  void request_binding(const Caller& caller, const Location& location, InodeId directory);
  void request_entries(const Caller& caller, InodeId directory);
  void request_lease(const Caller& caller, operation::AcquireLease acquire, Demand& demand);
  Task<> acquire_lease(Caller caller, operation::AcquireLease acquire);
  void start_listing(const Caller& caller, InodeId directory);
  Task<> list_page(Caller caller, InodeId directory, uint64_t offset, uint64_t version);
  void record_recall(InodeId directory);
  Task<> maintain_leases();
  Task<> poll_recalls();
  Task<Result<LeaseRecalls>> poll_next_master();
  Task<> release_leases(std::vector<InodeId> directories);

  Router& router_;
  Runtime& runtime_;
  View& view_;
  Session& session_;
  DirectoryWatcher& directory_watcher_;
  LeaseCache& cache_;
  std::array<Candidate, 4096> candidates_;  // Indexed by a hash; a collision evicts.
  size_t pending_request_count_ = 0;
  absl::flat_hash_set<InodeId> listed_directories_;  // Those with a page in flight.
  bool is_maintaining_ = false;
  MonotonicTime last_request_time_;
  MonotonicTime recall_budget_time_;  // Each recall of entries moves it into the future.
  absl::flat_hash_set<const NodeLink*> polled_masters_;
  Txid recall_txid_ = 0;  // All recalls up to here are being handled.
  TaskScope tasks_;
};

}  // namespace quorumfs::client
