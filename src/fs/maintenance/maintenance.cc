#include "fs/maintenance/maintenance.h"

#include "base/log.h"
#include "base/text.h"
#include "fs/operations/snapshots.h"
#include "fs/schema/reader.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::fs {
namespace {

// Allows for a holder's clock that runs slower than this one.
constexpr Duration kLeaseExpiryDelay = kLeaseTerm + kLeaseTerm / 20;
constexpr Duration kCheckedLeaseExpiryDelay = (kLeaseCheckPeriod + kLeaseTerm) * 21 / 20;

// A session expires only if the log was committing for this much of its timeout.
constexpr Duration kRequiredUptime = kSessionTimeout * 2 / 3;

// Once a renewal is this late, commands without effect keep the uptime of an idle log running.
constexpr Duration kProbeDelay = kSessionTimeout - kRequiredUptime + RenewalTracker::kMaxUptimeStep;
constexpr Duration kProbeInterval = 500ms;

constexpr Duration kTimerResolution = 50ms;
constexpr Duration kReadRetryInterval = 1s;

// With the bounds of one command, this allows about 90,000 unlinks a second.
constexpr Duration kFollowUpInterval = 2ms;
// While more commands than this are applied per kFollowUpInterval, follow-ups run only twice as
// fast as orphans accrue, but at least once per kBusyFollowUpInterval.
constexpr uint64_t kBusyCommandCount = 24;
constexpr uint64_t kOrphansPerFollowUp = 96;
constexpr Duration kBusyFollowUpInterval = 16ms;
constexpr uint32_t kMaxPendingFollowUpCount = 4;
constexpr Duration kFollowUpTimeout = 500ms;

// Limits the effect of a step of the wall clock.
constexpr Duration kMaxSnapshotDelay = 1min;
constexpr Duration kSnapshotRetryInterval = 250ms;

Task<Result<bool>> has_follow_up_work(std::unique_ptr<btree::RecordSource> source, Txid watermark) {
  co_return co_await btree::run_read(*source, [&]() -> Result<bool> {
    Reader reader(*source);
    const std::vector<Txid> txids = reader.list_components<Txid>(Key(KeySpace::orphan), 1);
    return (!txids.empty() && txids[0] <= watermark) || reader.has_prefix(Key(KeySpace::job));
  });
}

Task<Result<std::optional<SnapshotAction>>> read_snapshot_action(
    std::unique_ptr<btree::RecordSource> source, WallTime now) {
  co_return co_await btree::run_read(*source, [&]() -> Result<std::optional<SnapshotAction>> {
    Reader reader(*source);
    return find_next_snapshot_action(reader, now);
  });
}

}  // namespace

Maintenance::Maintenance(Runtime& runtime, SourceOpener open_source, ProposeFunction propose,
                         TimeFunction get_time, RenewalTracker& renewals)
    : runtime_(runtime),
      open_source_(std::move(open_source)),
      propose_(std::move(propose)),
      get_time_(std::move(get_time)),
      renewals_(renewals) {
  tasks_.spawn(run_timers());
  tasks_.spawn(run_snapshot_timer());
}

void Maintenance::observe_entry(const AppliedEntry& entry) {
  const btree::ChangeSet& change_set = entry.changes.change_set;
  observed_txid_ = change_set.txid;
  command_count_ += entry.results.size();
  orphan_count_ += std::ranges::count_if(
      select_changes(change_set, KeySpace::orphan),
      [](const btree::RecordChange& change) { return change.value.has_value(); });

  for (const btree::RecordChange& change : select_changes(change_set, KeySpace::session)) {
    track_session(parse_key(change.key).read_integer<SessionId>(), change.value);
  }
  if (!entry.recalled_sessions.empty()) timers_changed_.notify_all();
  for (const KeySpace space : {KeySpace::session, KeySpace::orphan, KeySpace::job}) {
    may_have_work_ = may_have_work_ || !select_changes(change_set, space).empty();
  }
  if (may_have_work_) work_changed_.notify_all();
  for (const KeySpace space : {KeySpace::snapshot, KeySpace::snapshot_schedule}) {
    have_snapshots_changed_ |= !select_changes(change_set, space).empty();
  }
  if (have_snapshots_changed_) snapshots_changed_.notify_all();
  if (entry.follow_up_count != 0) follow_up_applied_.notify_all();
  pending_follow_up_count_ -= std::min(pending_follow_up_count_, entry.follow_up_count);
}

void Maintenance::track_session(SessionId id, std::optional<std::string_view> value) {
  const auto [position, is_new] = sessions_.try_emplace(id);
  TrackedSession& tracked = position->second;
  if (!is_new) open_watermarks_.erase(open_watermarks_.find(tracked.session.open_watermark));
  if (!value) {
    sessions_.erase(position);
    return;
  }
  // A malformed record acts as a session that holds back all orphans.
  Session session = decode<Session>(*value).value_or(Session());
  open_watermarks_.insert(session.open_watermark);
  // Until its first recall, a holder may have extended its term by a check.
  if (is_new || session.lease_renewal_number != tracked.session.lease_renewal_number ||
      !tracked.session.has_expiring_leases()) {
    tracked.lease_renewal_time = runtime_.get_time();
  }
  tracked.renewal = renewals_.observe_renewal(id, session.renewal_number, runtime_.get_time());
  tracked.session = std::move(session);
  if (is_new) timers_changed_.notify_all();
}

// Tracking a session again is harmless, so the attempts that end in a miss need no undoing.
Task<Status> Maintenance::load_sessions() {
  const auto source = open_source_(kNewestRoot);
  co_return co_await btree::run_read(*source, [&] {
    observed_txid_ = source->get_txid();
    Reader(*source).scan_prefix(Key(KeySpace::session), [&](KeyParser key, std::string_view value) {
      track_session(key.read_integer<SessionId>(), value);
      return true;
    });
    return Status();
  });
}

Task<> Maintenance::run_timers() {
  for (Status status; !(status = co_await load_sessions());) {
    QFS_LOG(warning, "cannot read the sessions: {}", status.error());
    co_await runtime_.sleep_for(kReadRetryInterval);
  }
  tasks_.spawn(run_follow_ups());
  while (true) {
    while (sessions_.empty()) co_await timers_changed_.wait();
    const MonotonicTime now = runtime_.get_time();
    const MonotonicTime lease_deadline = check_leases(now);
    const MonotonicTime deadline = std::min(lease_deadline, check_sessions(now));
    co_await runtime_.wait_until(timers_changed_, deadline);
    co_await runtime_.sleep_until(now + kTimerResolution);
  }
}

MonotonicTime Maintenance::check_leases(MonotonicTime now) {
  MonotonicTime next_time = MonotonicTime::max();
  for (const auto& [id, tracked] : sessions_) {
    if (!tracked.session.has_expiring_leases()) continue;
    const MonotonicTime expiry_time = std::min(tracked.lease_renewal_time + kLeaseExpiryDelay,
                                               tracked.renewal.time + kCheckedLeaseExpiryDelay);
    if (now >= expiry_time) propose_(ExpireLeases{id, tracked.session.lease_renewal_number});
    next_time = std::min(next_time, expiry_time);
  }
  return next_time;
}

MonotonicTime Maintenance::check_sessions(MonotonicTime now) {
  MonotonicTime oldest_renewal_time = now;
  for (const auto& [id, tracked] : sessions_) {
    oldest_renewal_time = std::min(oldest_renewal_time, tracked.renewal.time);
    if (now - tracked.renewal.time >= kSessionTimeout &&
        renewals_.get_uptime() - tracked.renewal.uptime >= kRequiredUptime) {
      QFS_LOG(info, "expiring a session: session={} client_name={}", id,
              escape_bytes(tracked.session.client_name));
      propose_(ExpireSession{id, tracked.session.renewal_number});
    }
  }
  if (now < oldest_renewal_time + kProbeDelay) return oldest_renewal_time + kProbeDelay;
  propose_(RunFollowUp{});
  return now + kProbeInterval;
}

Task<> Maintenance::run_follow_ups() {
  while (true) {
    while (!std::exchange(may_have_work_, false)) co_await work_changed_.wait();
    if (pending_follow_up_count_ >= kMaxPendingFollowUpCount &&
        !co_await runtime_.wait_for(follow_up_applied_, kFollowUpTimeout)) {
      pending_follow_up_count_ = 0;
    }
    const Txid watermark = get_orphan_watermark();
    const Result<bool> has_work = co_await has_follow_up_work(open_source_(kNewestRoot), watermark);
    if (has_work.value_or(false)) {
      ++pending_follow_up_count_;
      propose_(RunFollowUp{watermark});
    } else {
      pending_follow_up_count_ = 0;  // Lost commands must not count for ever.
    }
    may_have_work_ |= has_work.value_or(true);
    if (!has_work) co_await runtime_.sleep_for(kReadRetryInterval);
    co_await pace_follow_ups();
  }
}

// One renewal can release the orphans of several seconds. Reclaiming them at once would overload
// busy masters.
Task<> Maintenance::pace_follow_ups() {
  const MonotonicTime deadline = runtime_.get_time() + kBusyFollowUpInterval;
  const uint64_t max_orphan_count = orphan_count_ + kOrphansPerFollowUp;
  for (bool is_busy = true;
       is_busy && orphan_count_ < max_orphan_count && runtime_.get_time() < deadline;) {
    const uint64_t max_command_count = command_count_ + kBusyCommandCount;
    co_await runtime_.sleep_for(kFollowUpInterval);
    is_busy = command_count_ > max_command_count;
  }
}

// A session that opens after the observed transaction starts with a higher watermark.
Txid Maintenance::get_orphan_watermark() const {
  return open_watermarks_.empty() ? observed_txid_ : *open_watermarks_.begin();
}

Task<> Maintenance::run_snapshot_timer() {
  while (true) {
    have_snapshots_changed_ = false;
    const WallTime now = get_time_();
    const auto result = co_await read_snapshot_action(open_source_(kNewestRoot), now);
    Duration delay = result.has_value() ? kMaxSnapshotDelay : kReadRetryInterval;
    if (const std::optional<SnapshotAction> action = result.value_or(std::nullopt)) {
      const bool is_due = action->due_time <= now;
      if (is_due) propose_(RunSnapshotAction{});
      delay = is_due ? kSnapshotRetryInterval : std::min(delay, action->due_time - now);
    }
    if (!have_snapshots_changed_) co_await runtime_.wait_for(snapshots_changed_, delay);
  }
}

}  // namespace quorumfs::fs
