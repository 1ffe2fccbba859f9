#pragma once

#include <vector>

#include "client/client.h"

namespace quorumfs::mount {

// The Replacements that other clients have made in one mapped file. The masters forget each once
// the lease has confirmed it, so call `fetch_replacements` before each confirmation.
class ReplacementLog {
 public:
  struct Entry : Replacement {
    MonotonicTime expiry_time = MonotonicTime::max();
  };

  // Returns the txid up to which the log is then complete, if the lease has never been revoked.
  Task<Result<Txid>> fetch_replacements(client::Client& client, InodeId file);

  const std::vector<Entry>& get_entries() const { return entries_; }

  // Records that the kernel has dropped the pages that were replaced before `txid`.
  void record_drop(Txid txid, MonotonicTime now);

  // Removes the entries that no page needs if it was written back at `time` or later.
  void remove_expired_entries(MonotonicTime time);

 private:
  std::vector<Entry> entries_;  // In the order of their changes.
  Txid fetched_txid_ = 0;
};

}  // namespace quorumfs::mount
