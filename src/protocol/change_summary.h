#pragma once

#include <vector>

#include "base/ids.h"

namespace quorumfs {

// Every inode whose attribute record was written or deleted in (after_txid, last_txid].
struct ChangeSummary {
  Txid after_txid = 0;
  Txid last_txid = 0;
  std::vector<InodeId> inodes;  // In any order, and possibly repeated.
};

}  // namespace quorumfs
