#pragma once

#include "cli/backup/backup_stream.h"
#include "client/client.h"

namespace quorumfs::cli {

// Writes the whole stream that `header` describes. Its memory grows only with the number of
// chunks that several files share.
Task<Status> send_backup(client::Client& client, const backup::Header& header, BackupStream stream);

}  // namespace quorumfs::cli
