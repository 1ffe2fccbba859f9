#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/leases/lease_policy.h"
#include "client/session/directory_watcher.h"
#include "client/session/session.h"

namespace quorumfs::client {

// Answers from the directory leases of a session. In the background it acquires those that its
// LeasePolicy selects, and releases those that are recalled or unused.
class LeaseManager {
 public:
  // Runs when a lease has come to cover the files of an existing directory. The second argument
  // tells whether the callers seem to walk it.
  using CoverageHandler = std::function<void(InodeId, bool)>;

  LeaseManager(Router& router, View& view, Session& session, DirectoryWatcher& directories,
               CoverageHandler on_coverage);

  // Each returns the answer of the same function of LeaseCache, if the leases are valid.
  std::optional<Result<Attributes>> lookup(const Caller& caller, CallerDetail detail,
                                           InodeId parent, std::string_view name);
  std::optional<Attributes> find_file(const Caller& caller, CallerDetail detail, InodeId inode,
                                      uint32_t access_mask);
  std::optional<Attributes> find_permissions(const Caller& caller, CallerDetail detail,
                                             InodeId directory, uint32_t access_mask);
  std::optional<FileVersion> find_renamed_file(const Caller& caller, CallerDetail detail,
                                               InodeId inode, uint32_t access_mask);

  // Returns the permissions of a directory whose other attributes keep changing.
  std::optional<Attributes> find_changing_directory(InodeId directory);

  // Records that a node had to answer a GetAttributes of `location`.
  void record_miss(const Caller& caller, const Location& location,
                   const Result<Attributes>& answer);

  // The same for a read of `file`, and for anything about a file in `directory`.
  void record_read_miss(const Caller& caller, const Attributes& file);
  void record_file_miss(const Caller& caller, InodeId directory);

  LeaseCache& get_cache() { return cache_; }

  void record_listing(const Caller& caller, InodeId directory);
  void record_own_change(const MutationResult& result);

  // Returns the lease to request with a new directory at `location`.
  LeaseScope prepare_new_directory(const Location& location);

  // Renews the leases and polls for recalls. It must precede each request for a lease.
  void start_maintenance();

 private:
  LeaseCache::Reader make_reader(const Caller& caller, CallerDetail detail) const;
  bool confirm_lease_use();
  bool may_request_leases() const;
  void record_lookup(const Caller& caller, const Location& location,
                     const Result<Attributes>& answer);
  void record_child_use(const Caller& caller, InodeId child, LeasePolicy::ChildUse use);
  void request_lease(const Caller& caller, const Location& location, InodeId directory,
                     LeaseScope scope, Txid quiet_txid = 0);
  Task<> acquire_lease(Caller caller, operation::AcquireLease acquire, InodeId directory,
                       Txid quiet_txid);
  Task<bool> is_subtree_quiet(const Caller& caller, InodeId directory, Txid quiet_txid);
  Task<> maintain_leases();
  Task<> poll_recalls();
  Task<Result<LeaseRecalls>> poll_next_master();
  void start_releases(std::vector<InodeId> directories);
  Task<> release_leases(std::vector<InodeId> directories);

  Router& router_;
  Runtime& runtime_;
  View& view_;
  Session& session_;
  DirectoryWatcher& directory_watcher_;
  const CoverageHandler on_coverage_;
  LeaseCache& cache_;
  LeasePolicy policy_;
  // The directories with such a request in flight.
  absl::flat_hash_set<InodeId> requested_directories_;
  absl::flat_hash_set<InodeId> released_directories_;
  bool is_maintaining_ = false;
  MonotonicTime last_request_time_;
  absl::flat_hash_set<const NodeLink*> polled_masters_;
  Txid recall_txid_ = 0;  // All recalls up to here are being handled.
  TaskScope tasks_;
};

}  // namespace quorumfs::client
