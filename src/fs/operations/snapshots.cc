#include "fs/operations/snapshots.h"

#include <map>

#include "base/log.h"
#include "base/text.h"
#include "fs/operations/operations.h"
#include "fs/operations/pins.h"
#include "fs/operations/snapshot_records.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxScheduleCount = 64;

// A schedule restarts if the clock is set back by more than this.
constexpr Duration kMaxClockStep = 1min;

// Makes `schedule` due at the next multiple of its interval, and stores it.
void advance_schedule(Transaction& transaction, SnapshotSchedule schedule) {
  const WallTime now = transaction.get_time();
  schedule.next_time = now - now.time_since_epoch() % schedule.interval + schedule.interval;
  transaction.put_value(Key(KeySpace::snapshot_schedule, schedule.name), schedule);
}

Status run_schedule(Transaction& transaction, const SnapshotSchedule& schedule) {
  std::string time = format_time(transaction.get_time());
  std::erase(time, ':');  // SMB clients cannot open such a name.
  Status status = create_snapshot(
      transaction, {.name = schedule.name + "-" + time, .schedule_name = schedule.name});
  if (status.has_error(ErrorCode::retry)) return status;
  if (!status && !transaction.has_misses()) {
    QFS_LOG(warning, "skipping a scheduled snapshot: schedule={} snapshot_count={} error={}",
            escape_bytes(schedule.name), transaction.get_volume().snapshot_count, status.error());
  }
  advance_schedule(transaction, schedule);
  return {};
}

}  // namespace

OperationResult run_operation(const OperationContext& context,
                              const operation::CreateSnapshot& create) {
  SnapshotInfo snapshot{.name = create.name, .origin = create.origin};
  if (create.lifetime) snapshot.expiry_time = context.transaction.get_time() + *create.lifetime;
  QFS_TRY(create_snapshot(context.transaction, std::move(snapshot)));
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::DeleteSnapshot& removal) {
  erase_pinned_root(context.transaction,
                    QFS_TRY(delete_snapshot(context.transaction, removal.name)));
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::SetSnapshotSchedule& update) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_record(Key(KeySpace::snapshot_schedule, update.name)) &&
      transaction.list_values<SnapshotSchedule>(KeySpace::snapshot_schedule).size() >=
          kMaxScheduleCount) {
    return ErrorCode::no_space;
  }
  advance_schedule(transaction, {update.name, update.interval, update.keep_count});
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::DeleteSnapshotSchedule& removal) {
  const Key key(KeySpace::snapshot_schedule, removal.name);
  if (!context.transaction.has_record(key)) return ErrorCode::not_found;
  context.transaction.erase_record(key);
  return MutationResult();
}

std::optional<SnapshotAction> find_next_snapshot_action(Reader& reader, WallTime now) {
  std::optional<SnapshotAction> next_action;
  const auto offer_action = [&](SnapshotAction action) {
    if (!next_action || action.due_time < next_action->due_time) next_action = std::move(action);
  };
  const auto snapshots = reader.list_values<SnapshotInfo>(KeySpace::snapshot);
  std::map<std::string_view, std::vector<const SnapshotInfo*>> snapshots_by_schedule;
  for (const SnapshotInfo& snapshot : snapshots) {
    snapshots_by_schedule[snapshot.schedule_name].push_back(&snapshot);
    if (snapshot.expiry_time && *snapshot.expiry_time != kPinnedExpiryTime) {
      offer_action({*snapshot.expiry_time, operation::DeleteSnapshot{snapshot.name}});
    }
  }
  for (const auto& schedule : reader.list_values<SnapshotSchedule>(KeySpace::snapshot_schedule)) {
    const bool is_clock_behind = now < schedule.next_time - schedule.interval - kMaxClockStep;
    offer_action({is_clock_behind ? now : schedule.next_time, schedule});
    const auto& owned_snapshots = snapshots_by_schedule[schedule.name];
    if (owned_snapshots.size() > schedule.keep_count) {
      offer_action({WallTime(), operation::DeleteSnapshot{owned_snapshots.front()->name}});
    }
  }
  if (const auto time = find_next_pin_expiry(reader)) offer_action({*time, PinExpiry()});
  return next_action;
}

Status run_snapshot_action(Transaction& transaction) {
  const auto action = find_next_snapshot_action(transaction, transaction.get_time());
  if (!action || action->due_time > transaction.get_time()) return {};
  if (const auto* schedule = std::get_if<SnapshotSchedule>(&action->subject)) {
    return run_schedule(transaction, *schedule);
  }
  if (std::holds_alternative<PinExpiry>(action->subject)) {
    const Status status = expire_pin_holders(transaction);
    if (!status) transaction.roll_back();
    return status;
  }
  QFS_TRY(delete_snapshot(transaction, std::get<operation::DeleteSnapshot>(action->subject).name));
  return {};
}

}  // namespace quorumfs::fs
