#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "client/view/view.h"

namespace quorumfs::client {

// The files in a strict client's ExternalCache that its windows keep current, in place of a lease.
// That holds for a file that is open only for reading, until it changes or another session claims
// it. The client then acknowledges no claim until the FileLeaseTable has taken the file over. It
// outlasts sessions.
class FileCoverage final : public WindowCache {
 public:
  // `on_change` runs when get_deadline or get_unstable_files has another result.
  FileCoverage(Router& router, View& view, ReaderTable& readers, std::function<void()> on_change)
      : router_(router), view_(view), readers_(readers), on_change_(std::move(on_change)) {}

  // Call it when the client has got an ExternalCache, or has lost it.
  void set_enabled(bool is_enabled);

  // False if an open of `file` is certain to need a lease.
  bool may_cover(InodeId file) const;

  // Waits until a window covers `version`, and returns true. The caller must then pass it to the
  // ExternalCache without suspending. Returns false if the file needs a lease.
  Task<Result<bool>> expose_file(ReaderTable::File& file, FileVersion version);

  bool is_covered(InodeId file) const { return versions_.contains(file); }
  size_t get_file_count() const { return versions_.size(); }

  // Until then no other session changes a covered file. It is MonotonicTime::max() without any.
  MonotonicTime get_deadline() const {
    return versions_.empty() ? MonotonicTime::max() : deadline_;
  }

  // The covered files that need a lease.
  const absl::btree_set<InodeId>& get_unstable_files() const { return unstable_files_; }
  void require_lease(InodeId file);

  // Call it when `file` is closed, or current under a lease. It does not run `on_change`.
  void remove_file(InodeId file);

  void revoke_inode(InodeId inode, ClaimScope /*scope*/) override { record_change(inode); }
  void record_change(InodeId inode) override;
  Task<> wait_until_revoked() override;
  void set_window_end(MonotonicTime time) override;
  Duration get_margin() const override { return readers_.get_cache()->get_deadline_margin(); }

 private:
  bool is_settled() const { return doubtful_files_.empty() && unstable_files_.empty(); }
  void update_deadline();

  Router& router_;
  View& view_;
  ReaderTable& readers_;
  const std::function<void()> on_change_;
  StableView* stable_ = nullptr;  // Null while it is disabled.
  absl::btree_map<InodeId, FileVersion> versions_;
  absl::btree_set<InodeId> doubtful_files_;  // The next update tells whether they are stable.
  absl::btree_set<InodeId> unstable_files_;
  MonotonicTime deadline_;
  Notifier settled_;
};

}  // namespace quorumfs::client
