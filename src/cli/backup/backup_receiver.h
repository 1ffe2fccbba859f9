#pragma once

#include "cli/backup/backup_stream.h"
#include "client/client.h"

namespace quorumfs::cli {

// A restored volume's snapshot keeps its first identity, so that the chain of streams continues.
backup::SnapshotIdentity make_snapshot_identity(const SnapshotInfo& snapshot);

// Applies the records after `header` to the directory `destination`, compares its totals with the
// sender's, and creates the snapshot `snapshot_name`, which is the base of the next stream. It
// changes nothing unless `destination` is exactly the stream's base, or holds an interrupted
// attempt at the same stream, which it then finishes. See journal/backup-streams.md.
Task<Status> receive_backup(client::Client& client, const backup::Header& header,
                            BackupStream& stream, Location destination, std::string snapshot_name);

}  // namespace quorumfs::cli
