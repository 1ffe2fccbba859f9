#pragma once

#include <cstdint>

#include "mount/metadata/caller_table.h"

namespace quorumfs::mount {

// Learns when the kernel's inode has some new attributes, from the replies that carry them.
//
// The kernel ignores a reply if anything has touched the inode since the request began. So the
// request must begin after the change, and after any invalidation. Unless one has discarded the
// older replies, it takes two in a row: an older one can displace the first, but not the second.
class AppliedFact {
 public:
  bool is_applied() const { return missing_reply_count_ == 0; }
  void mark_applied() { missing_reply_count_ = 0; }

  void record_change(CallerTable& callers, bool are_older_replies_discarded) {
    sequence_number_ = callers.take_sequence_number();
    missing_reply_count_ = are_older_replies_discarded ? 1 : 2;
  }

  void record_invalidation(CallerTable& callers) {
    if (!is_applied()) record_change(callers, /*are_older_replies_discarded=*/true);
  }

  // Call it once the caller has processed `reply`, which had the attributes of its time.
  void record_reply(CallerTable& callers, const CallerTable::Reply& reply) {
    if (is_applied() || reply.earlier_sequence_number <= sequence_number_) return;
    sequence_number_ = callers.take_sequence_number();
    --missing_reply_count_;
  }

 private:
  uint64_t sequence_number_ = 0;
  int missing_reply_count_ = 2;
};

// What is known of the attributes of one kernel inode.
struct AppliedAttributes {
  void mark_applied() {
    version.mark_applied();
    permissions.mark_applied();
  }

  // The kernel may have any older attributes, or get them from a late reply.
  void reset(CallerTable& callers) { record_change(callers, /*changes_permissions=*/true); }

  void record_change(CallerTable& callers, bool changes_permissions,
                     bool are_older_replies_discarded = false) {
    version.record_change(callers, are_older_replies_discarded);
    if (changes_permissions) permissions = version;
  }

  void record_invalidation(CallerTable& callers) {
    version.record_invalidation(callers);
    permissions.record_invalidation(callers);
  }

  void record_reply(CallerTable& callers, const CallerTable::Reply& reply) {
    version.record_reply(callers, reply);
    permissions.record_reply(callers, reply);
  }

  AppliedFact version;      // It has exactly the latest attributes.
  AppliedFact permissions;  // It has their mode and owner.
};

}  // namespace quorumfs::mount
