#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/runtime.h"
#include "mount/kernel/grant_timer.h"
#include "mount/metadata/caller_table.h"

namespace quorumfs::mount {

// Ends the kernel's use of entries with kWindowGrantTimeout, without any lock.
//
// The kernel checks a directory's attributes before it uses an entry there. So once those are
// invalid, each later walk sends a GETATTR, which waits here until the revoked entries have
// expired. A timeout starts only when the caller applies its reply.
//
// The entries of a directory form two groups: its subdirectories (ReplyKind::lookup) and its absent
// names (ReplyKind::absence).
class EntryGates {
 public:
  // If a dead daemon `may_have_left_entries`, all gates wait for them.
  EntryGates(Runtime& runtime, GrantTimer& timer, CallerTable& callers, bool may_have_left_entries);

  // Returns false if the group is revoked, or the caller of `upcall` cannot be observed.
  bool add_entry(Upcall& upcall, InodeId directory, ReplyKind kind);

  // Call it for each reply that the CallerTable reports.
  void record_applied_reply(const CallerTable::Reply& reply);

  // The attributes of the directories must be invalid from now until their gates are open.
  void revoke_entries(InodeId directory, ReplyKind kind);
  void revoke_all_entries();

  bool is_open(InodeId directory);
  Task<> wait_until_open(InodeId directory);

  // If all entries have expired, forgets them and their revocations, and returns true.
  bool try_clear();

 private:
  using GroupKey = std::pair<InodeId, ReplyKind>;

  struct Group {
    Duration expiry_time{};  // On the kernel's clock, of the replies that are known to be applied.
    bool is_revoked = false;
  };

  bool has_expired(GroupKey key, const Group& group);
  bool is_blocking(GroupKey key);

  Runtime& runtime_;
  GrantTimer& timer_;
  CallerTable& callers_;
  const Duration lifetime_;
  absl::flat_hash_map<GroupKey, Group> groups_;
};

}  // namespace quorumfs::mount
