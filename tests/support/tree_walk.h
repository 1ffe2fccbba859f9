#pragma once

#include <sys/stat.h>

#include "client/client.h"

namespace quorumfs {

// Makes the calls of find(1) on a mount whose kernel checks permissions. Each directory fits in one
// page. Returns the last file.
inline Task<Result<InodeId>> walk_tree(client::Client& client, InodeId directory) {
  client::ListingView view;
  const DirectoryPage page =
      QFS_CO_TRY(co_await client.read_directory({}, {.location = {directory}}, view));
  InodeId last_file{};
  for (const DirectoryEntry& entry : page.entries) {
    QFS_CO_TRY(co_await client.get_attributes({}, directory));
    const Attributes file = QFS_CO_TRY(co_await client.lookup({}, directory, entry.name));
    QFS_CO_TRY(co_await client.get_attributes({}, file.inode));
    last_file = file.inode;
    if (S_ISDIR(file.mode)) last_file = QFS_CO_TRY(co_await walk_tree(client, file.inode));
  }
  co_return last_file;
}

}  // namespace quorumfs
