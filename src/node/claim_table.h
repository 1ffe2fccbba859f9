#pragma once

#include <absl/container/btree_map.h>

#include "fs/schema/claims.h"

namespace quorumfs::node {

// A read node's copy of all claims, and of its own registration. It does no I/O.
class ClaimTable {
 public:
  // Reads the newest transaction of `source`. The result is void if that has misses.
  static Result<ClaimTable> read_table(btree::RecordSource& source, uint64_t instance);

  Txid get_txid() const { return txid_; }
  bool is_registered() const { return is_registered_; }
  ClaimScope get_scope(InodeId inode) const;

  // Applies the next transaction. Returns the targets whose scope has changed.
  std::vector<fs::ClaimTarget> apply_changes(const btree::ChangeSet& change_set);

 private:
  uint64_t instance_ = 0;
  Txid txid_ = 0;
  bool is_registered_ = false;
  absl::btree_map<fs::ClaimTarget, ClaimScope> scopes_;
};

}  // namespace quorumfs::node
