#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "base/semaphore.h"
#include "client/leases/file_coverage.h"
#include "client/leases/lease_cache.h"
#include "client/view/view.h"

namespace quorumfs::client {

// The contents leases of one session, which keep the files of a strict client's ReaderTable current
// in its ExternalCache. The session's mutations must locate each file by its inode, or by its
// parent and name. See journal/open-file-leases.md.
//
// All files share one deadline: the end of the lease term, or that of the FileCoverage, once every
// exposed file is covered or leased in the current epoch. So an outage costs nothing for each file,
// unless the leases were revoked or the session expired. They are then restored in batches, and
// only the changed files are invalidated. A file that was deleted, or that the credential may no
// longer read, gets no lease. It is invalidated too, and its reads fail until another open has
// acquired the lease.
class FileLeaseTable {
 public:
  // The calls of Session that the table uses.
  class Sender {
   public:
    virtual ~Sender() = default;
    virtual Task<Result<MutationResult>> submit(MutateRequest request, bool has_timeout) = 0;
    virtual Task<Result<MutationResult>> submit_nested(MutateRequest request) = 0;
    virtual Task<Status> report_open_set() = 0;
    virtual Task<Status> end_abandoned_requests() = 0;
    virtual bool has_ended() const = 0;
  };

  // `directories` is null if the table stays empty.
  FileLeaseTable(Router& router, View& view, ReaderTable& readers, FileCoverage& coverage,
                 Sender& session, const LeaseCache* directories);

  // True if the session must keep renewing its leases.
  bool is_in_use() const {
    return router_.is_lagging() ? !leases_.empty()
                                : is_enabled() && (!leases_.empty() || has_leased_readers() ||
                                                   !coverage_.get_unstable_files().empty());
  }
  bool has_covered_files() const { return covered_file_count_ > 0; }
  bool is_held(InodeId file) const;

  // True if the lease is held, and the ExternalCache shows each change from before its grant.
  bool is_current(InodeId file) const;

  // True if it is held only through the lease of a directory.
  bool is_covered(InodeId file) const { return is_held(file) && leases_.at(file).is_covered; }

  // The only lease of a lagging client, which confirms a change by moving its view. It lasts until
  // release_file or a revocation. For a strict client, it replaces the coverage of the file by a
  // grant.
  Task<> acquire_mapping_lease(InodeId file);

  // Cancels the delayed release of a lease that is held or requested, after release_file.
  void retain_mapping_lease(InodeId file) {
    if (leases_.contains(file)) leases_.at(file).is_mapped = true;
  }

  // True if no writer can have been acknowledged for a change that the ExternalCache lacks.
  bool is_cache_valid() const;

  // Holds the lease without a request. A valid lease on a directory covers the file.
  void cover_file(const FileVersion& version);

  // Checks `access_mask` and requests the lease, which may be refused.
  Task<Result<FileVersion>> acquire_lease(InodeId file, Caller caller, uint32_t access_mask,
                                          bool is_nested = false);

  // Records the lease in `result`. Returns false if a release may have followed the grant.
  bool record_grant(const MutationResult& result);

  // An own change causes no recall, so an open in progress learns of it here.
  void record_own_change(const MutationResult& result);

  // Call it for an own change that may have run or may yet run, and whose result the ExternalCache
  // will not get. The changed files are invalidated in the background.
  void record_unknown_outcome();

  // Waits until `file` is leased and the deadline covers it. Returns `version` or a later one,
  // which the caller must pass to the ExternalCache without suspending.
  Task<Result<FileVersion>> expose_file(ReaderTable::File& file, FileVersion version);

  // Call it when `file` has left the ReaderTable.
  void release_file(InodeId file);

  // Call it when the term or the epoch has changed.
  void update_deadline();

  // Acquires the leases of the covered files that `change` may leave uncovered. Its PendingChange
  // must exist.
  Task<Status> prepare_change(const Operation& change);

  // Handles the recall of `file` that the session's recalls at `txid` include.
  Task<> answer_recall(InodeId file, Txid txid);

  // Releases unused leases and restores lost ones. It never returns.
  Task<> maintain_leases();

 private:
  struct Lease {
    uint64_t epoch = 0;       // The lease epoch in which it is held, or zero.
    bool is_covered = false;  // The lease of a directory serves instead of a grant.
    FileVersion version;      // The latest that is known.
    Txid recall_txid = 0;
    Txid confirmed_txid = 0;
    uint32_t request_count = 0;  // Of the requests for it that are in flight.
    bool is_mapped = false;      // Since acquire_mapping_lease or retain_mapping_lease.
    Txid min_view_txid = 0;      // From which a lagging view shows each change before the grant.
    bool is_confirming = false;
    bool is_releasing = false;
    Semaphore invalidation_mutex{1};
  };

  bool is_enabled() const {
    return readers_.get_cache() != nullptr && !router_.is_lagging() && !session_.has_ended();
  }
  bool is_term_valid() const { return directories_->is_term_valid(runtime_.get_time()); }
  bool has_leased_readers() const {
    return readers_.get_exposed_count() > coverage_.get_file_count();
  }
  bool needs_restoration(InodeId file) const {
    return lapsed_files_.contains(file) || coverage_.get_unstable_files().contains(file);
  }
  bool is_needed(InodeId file) const {
    return router_.is_lagging() ? leases_.at(file).is_mapped : readers_.find_file(file) != nullptr;
  }
  Lease& get_lease(InodeId file);
  void set_epoch(InodeId file, uint64_t epoch);
  void record_version(const FileVersion& version);
  void collect_unproven_files();
  bool may_end_coverage(const Operation& change) const;
  Task<Status> replace_coverage(std::shared_ptr<ReaderTable::File> file);

  Task<Result<Txid>> advance_view(InodeId file);
  Task<Result<Txid>> refresh_files(std::vector<InodeId> files);
  Task<Status> invalidate_file(std::shared_ptr<ReaderTable::File> file);
  Task<> report_progress(InodeId file, MonotonicTime deadline = MonotonicTime::max());
  void set_lease_lost(ReaderTable::File& file, bool is_lost);
  Task<Status> abandon_file(InodeId file);
  Task<> refresh_after_unknown_outcomes();
  Task<Status> refresh_exposed_files();
  Task<> restore_leases();
  Task<Status> restore_batch(std::vector<InodeId> files);
  Task<Status> acquire_batch(const std::vector<InodeId>& files);
  void release_unused_leases(TaskScope& tasks);
  Task<> release_leases(std::vector<InodeId> files);

  Router& router_;
  Runtime& runtime_;
  View& view_;
  ReaderTable& readers_;
  FileCoverage& coverage_;
  Sender& session_;
  const LeaseCache* const directories_;

  // A lease is erased only while its file is closed and no task uses it.
  absl::node_hash_map<InodeId, Lease> leases_;
  size_t covered_file_count_ = 0;
  // Covered files of which the InodeCache no longer knows through which name and lease.
  absl::btree_set<InodeId> unproven_files_;
  absl::btree_set<InodeId> release_candidates_;  // Includes each lease whose file is closed.
  std::optional<uint64_t> epoch_;                // As of the last update_deadline.
  absl::btree_set<InodeId> lapsed_files_;        // Exposed, and not yet current in `epoch_`.
  Txid last_release_txid_ = 0;
  bool has_unknown_outcome_ = false;
  Notifier refresh_needed_;
  Notifier release_needed_;
  Notifier restore_needed_;
  Notifier state_changed_;
};

}  // namespace quorumfs::client
