#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/schema/claims.h"

namespace quorumfs::node {

// A node's copy of all claims, and of its own registration. It does no I/O.
class ClaimTable {
 public:
  // A claim whose owner or scope has changed.
  struct Change {
    fs::ClaimTarget target;
    SessionId former_owner{};   // Zero unless a session has lost it.
    bool is_new_block = false;  // It covers only inodes that its transaction has created.
  };

  struct Record {
    fs::ClaimTarget target;
    fs::Claim claim;
    MonotonicTime write_time;  // When the table got it, unless it had it from the start.
  };

  // Reads the newest transaction of `source`. The result is void if that has misses.
  static Result<ClaimTable> read_table(btree::RecordSource& source, uint64_t instance);

  Txid get_txid() const { return txid_; }
  bool supports_windows() const { return semantics_version_ >= fs::kClaimSemanticsVersion; }

  // Returns null unless the node is registered and not retired.
  const WindowNode* find_registration() const;
  // Each change after this txid has had a claim, provided that the node is registered.
  Txid get_registration_txid() const { return registration_txid_; }

  // Returns the claim that applies to `target`, or one with the scope `none`.
  fs::Claim get_claim(fs::ClaimTarget target) const;
  const Record* find_record(fs::ClaimTarget target) const;

  // Applies the next transaction.
  std::vector<Change> apply_changes(const btree::ChangeSet& change_set, MonotonicTime now);

 private:
  void set_registration(std::optional<std::string_view> value);

  uint64_t instance_ = 0;
  Txid txid_ = 0;
  uint32_t semantics_version_ = 0;
  std::optional<fs::WindowNodeRecord> registration_;
  Txid registration_txid_ = 0;
  absl::flat_hash_map<uint64_t, Record> claims_;  // By a key that identifies the target.
};

}  // namespace quorumfs::node
