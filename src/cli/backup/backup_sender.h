#pragma once

#include "cli/backup/backup_stream.h"
#include "client/client.h"

namespace quorumfs::cli {

// Writes the whole stream that `header` describes. Its memory does not grow with the snapshot.
Task<Status> send_backup(client::Client& client, const backup::Header& header,
                         BackupStream& stream);

}  // namespace quorumfs::cli
