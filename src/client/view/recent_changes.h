#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/change_summary.h"

namespace quorumfs::client {

// Joins change summaries into one range of transactions without a gap. It lets a client use what it
// knows about a file at a later txid without a query. See journal/change-summaries.md.
class RecentChanges {
 public:
  static constexpr size_t kMaxInodeCount = 1024;  // Beyond it the range loses its older half.

  // Summaries may overlap and arrive in any order.
  void add_summary(const ChangeSummary& summary);

  // Returns the highest txid at which `inode` is known to be the same as at `txid`.
  Txid get_last_unchanged_txid(InodeId inode, Txid txid) const;

  Txid get_last_txid() const { return last_txid_; }

 private:
  // Has an upper bound of the last change for each inode that changed in (after_txid_, last_txid_].
  absl::flat_hash_map<InodeId, Txid> change_txids_;
  Txid after_txid_ = 0;
  Txid last_txid_ = 0;
};

}  // namespace quorumfs::client
