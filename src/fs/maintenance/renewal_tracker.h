#pragma once

#include <absl/container/btree_map.h>

#include "fs/operations/applied_entry.h"

namespace quorumfs::fs {

// Knows when each session was last renewed. Every master keeps one, so that a takeover does not
// restart the timeouts.
class RenewalTracker {
 public:
  // A gap between two entries, such as a pause or a loss of the quorum, adds at most this uptime.
  static constexpr Duration kMaxUptimeStep = 1s;

  struct Renewal {
    uint64_t number = 0;
    MonotonicTime time;
    Duration uptime{};
  };

  // Call it for each applied entry.
  void observe_entry(const AppliedEntry& entry, MonotonicTime now);

  // Returns when renewal `number` of the session was first observed, which is `now` at the latest.
  Renewal observe_renewal(SessionId id, uint64_t number, MonotonicTime now);

  // A clock that runs only while entries are applied, and thus while clients can renew.
  Duration get_uptime() const { return uptime_; }

 private:
  absl::btree_map<SessionId, Renewal> renewals_;
  Duration uptime_{};
  MonotonicTime last_entry_time_;
};

}  // namespace quorumfs::fs
