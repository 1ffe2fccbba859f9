#pragma once

#include "client/session.h"

namespace quorumfs::client {

// Decides which leases a session holds. In the background it acquires them for directories that are
// looked up repeatedly, and releases those that are recalled or unused.
class LeaseManager {
 public:
  LeaseManager(Router& router, Session& session);

  // Returns the answer if valid leases determine it. See LeaseCache::lookup.
  std::optional<Result<Attributes>> lookup(const Caller& caller, InodeId parent,
                                           std::string_view name, Txid minimum_txid);

  // Records that a node had to resolve `location`, and found `directory`.
  void record_remote_lookup(const Caller& caller, const Location& location, InodeId directory);

  // Returns the lease to request with a new directory at `location`.
  LeaseScope prepare_new_directory(const Location& location);

 private:
  struct Candidate {
    InodeId directory{};
    uint32_t lookup_count = 0;
    MonotonicTime earliest_request_time;
  };

  Candidate& get_candidate(InodeId directory);
  bool may_request_lease() const;
  void request_lease(const Caller& caller, const Location& location, InodeId directory);
  Task<> acquire_lease(Caller caller, Location location);
  void start_maintenance();
  Task<> maintain_leases();
  Task<> poll_recalls(size_t rank);
  Task<> release_leases(std::vector<InodeId> directories);

  Router& router_;
  Runtime& runtime_;
  Session& session_;
  LeaseCache& cache_;
  std::array<Candidate, 4096> candidates_;  // Indexed by a hash; a collision evicts.
  size_t pending_request_count_ = 0;
  bool is_maintaining_ = false;
  MonotonicTime last_request_time_;
  MonotonicTime earliest_entries_time_;
  Txid recall_txid_ = 0;  // All recalls up to here are being handled.
  TaskScope tasks_;
};

}  // namespace quorumfs::client
