#pragma once

#include <set>

#include "base/semaphore.h"
#include "client/client.h"

namespace quorumfs::mount {

// The handle of a file that an InodeRefresher opens. It has no OpenFile.
constexpr uint64_t kProbeHandle = 0;

struct OpenFile {
  std::unique_ptr<client::FileHandle> handle;
  bool is_readable = false;
  bool has_read_pages = false;  // Into the kernel's page cache.
  // Those who took a lock through this file and have not closed it since.
  std::set<std::pair<LockFamily, uint64_t>> lock_owners;
  // The kernel sends the pieces of a large asynchronous write concurrently.
  Semaphore append_mutex{1};
  Status write_status;  // Once a buffered write has failed, so does each write, fsync and close.
};

}  // namespace quorumfs::mount
