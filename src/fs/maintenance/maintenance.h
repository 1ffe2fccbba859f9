#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/task_scope.h"
#include "fs/apply/applier.h"
#include "fs/maintenance/renewal_tracker.h"
#include "fs/schema/records.h"

namespace quorumfs::fs {

// Proposes the commands that no client sends: expiry and follow-up work. A master owns one while it
// is the sequencer, so the timers of leases start again after a takeover. It must not outlive a
// resync.
class Maintenance {
 public:
  // Need not succeed: a command that is not applied is proposed again.
  using ProposeFunction = std::function<void(CommandBody)>;
  // Returns the timestamp that an entry would get now.
  using TimeFunction = std::function<WallTime()>;

  Maintenance(Runtime& runtime, SourceOpener open_source, ProposeFunction propose,
              TimeFunction get_time, RenewalTracker& renewals);

  // Call it for each entry, after the tree has applied its changes and `renewals` has observed it.
  void observe_entry(const AppliedEntry& entry);

 private:
  struct TrackedSession {
    Session session;
    MonotonicTime lease_renewal_time;
    RenewalTracker::Renewal renewal;
  };

  void track_session(SessionId id, std::optional<std::string_view> value);
  Task<Status> load_sessions();
  Task<> run_timers();

  // Each proposes what is due, and returns when to check again.
  MonotonicTime check_leases(MonotonicTime now);
  MonotonicTime check_sessions(MonotonicTime now);

  Task<> run_follow_ups();
  Task<> pace_follow_ups();
  Txid get_orphan_watermark() const;
  Task<> run_snapshot_timer();

  Runtime& runtime_;
  SourceOpener open_source_;
  ProposeFunction propose_;
  TimeFunction get_time_;
  RenewalTracker& renewals_;

  Txid observed_txid_ = 0;
  absl::btree_map<SessionId, TrackedSession> sessions_;
  absl::btree_multiset<Txid> open_watermarks_;

  bool may_have_work_ = true;
  uint32_t pending_follow_up_count_ = 0;
  uint64_t command_count_ = 0;
  uint64_t orphan_count_ = 0;  // Of all that were ever queued.
  Notifier timers_changed_;
  Notifier work_changed_;
  Notifier follow_up_applied_;
  bool have_snapshots_changed_ = false;
  Notifier snapshots_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::fs
