// The work on snapshots that no client asks for: schedules, their retention, and expiry.
#pragma once

#include <variant>

#include "fs/operations/transaction.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

struct PinExpiry {};

struct SnapshotAction {
  WallTime due_time;
  // The schedule that creates a snapshot, the snapshot to delete, or the holders of pins.
  std::variant<SnapshotSchedule, operation::DeleteSnapshot, PinExpiry> subject;
};

// Returns the action with the earliest due time, which may be after `now`.
std::optional<SnapshotAction> find_next_snapshot_action(Reader& reader, WallTime now);

// Runs that action if it is due.
Status run_snapshot_action(Transaction& transaction);

}  // namespace quorumfs::fs
