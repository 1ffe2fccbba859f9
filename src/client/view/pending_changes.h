#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/notifier.h"
#include "protocol/client_messages.h"
#include "protocol/window_messages.h"

namespace quorumfs::client {

// Knows which inodes the own mutations in flight may be changing. Nobody reports such a change in
// advance if the session already has the claim. It does no I/O.
class PendingChanges {
 public:
  // Returns the inode that a name is certain to have, or zero if it is certain to be absent.
  using NameResolver = absl::FunctionRef<std::optional<InodeId>(const Location&)>;

  // One mutation, for as long as it is in flight.
  class Change : public AutoUnlinkHook {
   public:
    Change(PendingChanges& table, const Operation& operation, NameResolver resolve_name);
    Change(const Change&) = delete;
    ~Change();

    // True for the operations on sessions, leases, locks and pins.
    bool is_inert() const {
      return inodes_.empty() && directories_.empty() && reach_ == Reach::none;
    }

   private:
    friend class PendingChanges;

    // The inodes that it may change beyond those that are listed.
    enum class Reach : uint8_t { none, files, all };

    void add_location(const Location& location, Reach reach, NameResolver resolve_name);
    void add_inode(InodeId inode);
    void widen_reach(Reach reach);

    PendingChanges& table_;
    absl::InlinedVector<InodeId, 2> inodes_;
    absl::InlinedVector<InodeId, 2> directories_;  // Whose entries it may change.
    Reach reach_ = Reach::none;
    Reach name_reach_ = Reach::none;  // If its names lead to other inodes than they did.
  };

  // Returns true if one may be changing `file` beyond `scope`.
  bool may_change(const Attributes& file, ClaimScope scope) const;

  // Call the first if a name in `directory` may change by other means, and the second for all.
  void distrust_names(InodeId directory);
  void distrust_all_names();

 private:
  struct Counts {
    uint32_t inode_count = 0;
    uint32_t entry_count = 0;
  };

  absl::flat_hash_map<InodeId, Counts> counts_;
  std::array<size_t, 3> reach_counts_{};  // By Reach.
  AutoUnlinkList<Change> changes_;
};

}  // namespace quorumfs::client
