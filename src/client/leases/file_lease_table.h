#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "client/leases/contents_cache.h"
#include "client/leases/lease_cache.h"
#include "client/routing/router.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

// The contents lease of one file. It is in use while anything but its table refers to it.
struct FileLease {
  bool needs_update() const { return has_lapsed || confirmed_txid < recall_txid; }

  InodeId file{};
  uint64_t epoch = 0;  // The lease epoch in which it is held, or zero.
  // The file's entry, if the lease on that directory's entries serves instead of a grant.
  std::optional<Location> covering_entry;
  size_t request_count = 0;  // Of the AcquireLease requests in flight.
  uint64_t version = 0;      // Counts the calls of the ContentsCache.
  Semaphore update_mutex{1};
  Txid recall_txid = 0;
  Txid confirmed_txid = 0;
  bool has_lapsed = false;    // Since the last update.
  bool is_suspended = false;  // In the ContentsCache, for every open so far.
  bool is_synchronizing = false;
  bool is_releasing = false;
};

// The contents leases of one session, which keep a ContentsCache current. The session's mutations
// must locate each file by its inode, or by its parent and name.
class FileLeaseTable {
 public:
  // The calls of Session that send the table's requests.
  class Sender {
   public:
    virtual ~Sender() = default;
    virtual Task<Result<MutationResult>> submit(MutateRequest request, bool has_timeout) = 0;
    virtual Task<Result<MutationResult>> submit_nested(MutateRequest request) = 0;
  };

  // `directories` is null if the table stays empty.
  FileLeaseTable(Router& router, Sender& session, const LeaseCache* directories)
      : router_(router), session_(session), directories_(directories) {}

  bool is_empty() const { return leases_.empty(); }
  bool has_covered_files() const { return !covered_files_.empty(); }

  // Returns the lease of `file`, which is not held if it is new.
  std::shared_ptr<FileLease> get_lease(InodeId file);
  bool is_held(const FileLease& lease) const;
  bool is_term_valid() const;

  // Holds `lease` without a request. A valid lease on the entries of a directory covers its file.
  void cover_lease(FileLease& lease);

  // Checks `access_mask` and requests `lease`. After a refusal, maintain_leases requests it again.
  Task<Result<Attributes>> acquire_lease(FileLease& lease, Caller caller, uint32_t access_mask,
                                         bool is_nested = false);

  // Records the lease in `result`. Returns false if a release may have followed the grant.
  bool record_grant(FileLease& lease, const MutationResult& result);

  // Acquires the leases of the covered files that `change` would leave uncovered.
  Task<Status> prepare_change(const Operation& change);

  // Handles the recall of `file` that the session's recalls at `txid` include.
  Task<> answer_recall(ContentsCache& cache, InodeId file, Txid txid);

  // Releases unused leases, and suspends and restores those that lapse. It never returns.
  Task<> maintain_leases(ContentsCache& cache);

 private:
  using Leases = std::vector<std::shared_ptr<FileLease>>;

  void set_epoch(FileLease& lease, uint64_t epoch);
  std::vector<InodeId> list_uncovered_files(const Operation& change) const;
  Task<Status> replace_coverage(std::shared_ptr<FileLease> lease);
  Task<> synchronize_cache(ContentsCache& cache, std::shared_ptr<FileLease> lease);
  void release_unused_leases(TaskScope& tasks);
  Task<> release_leases(Leases leases);

  Router& router_;
  Sender& session_;
  const LeaseCache* const directories_;
  absl::flat_hash_map<InodeId, std::shared_ptr<FileLease>> leases_;
  absl::btree_map<std::pair<InodeId, std::string>, InodeId> covered_files_;  // By their entry.
  Txid last_release_txid_ = 0;
  Notifier release_finished_;
};

}  // namespace quorumfs::client
