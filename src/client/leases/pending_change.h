#pragma once

#include "client/leases/lease_cache.h"

namespace quorumfs::client {

// Keeps a LeaseCache right across one own mutation. It must exist while `request` is in flight. If
// it is destroyed without record_result, the outcome is unknown.
class PendingChange {
 public:
  PendingChange(LeaseCache& cache, const MutateRequest& request);
  PendingChange(const PendingChange&) = delete;
  ~PendingChange();

  void record_result(const Result<MutationResult>& result);

 private:
  using Slot = LeaseCache::Slot;

  template <typename T>
  void begin_change(const T& change);
  template <typename T>
  void hold_renamed_files(const T& change);
  void hold_location(const Location& location);
  void hold_and_uncover(const Location& location);
  void hold_renamed_file(const Location& location);
  void hold_everything();
  void hold_slot(Slot& slot);

  bool is_unaffected_by_others(const Slot& slot) const;
  bool may_store_name(const Location& location);
  void update_directories(const MutationResult& result);
  void update_directory_inode(const MutationResult& result);
  void update_names(const MutationResult& result);
  void record_grant(const Location& location, const MutationResult& result);

  LeaseCache& cache_;
  const MutateRequest& request_;
  const uint64_t start_version_;
  // What the mutation changes. The result's attributes are those of the file at the last location.
  absl::InlinedVector<const Location*, 2> locations_;
  absl::InlinedVector<Slot*, 2> slots_;
  bool is_outcome_known_ = false;
};

}  // namespace quorumfs::client
