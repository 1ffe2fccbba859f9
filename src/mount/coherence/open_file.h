#pragma once

#include <set>

#include "base/semaphore.h"
#include "client/client.h"

namespace quorumfs::mount {

struct OpenFile {
  std::unique_ptr<client::FileHandle> handle;
  uint32_t access_mask = 0;
  bool is_program = false;  // The kernel or the dynamic linker reads it, through the page cache.
  bool has_small_buffer = false;  // The result of needs_small_buffer at the open.
  uint64_t read_size = 0;         // The sum of the reads that bypassed the page cache.
  // Those who took a lock through this file and have not closed it since.
  std::set<std::pair<LockFamily, uint64_t>> lock_owners;
  bool may_be_closed = false;  // It has had a FLUSH after which it still had locks.
  // The kernel sends the pieces of a large asynchronous write concurrently.
  Semaphore append_mutex{1};
  Semaphore write_flags_mutex{1};
  Status write_status;  // Once a buffered write has failed, so does each write, fsync and close.
  // The last failed write-back that preceded the open, or that an fsync or an unlock has reported.
  // See CacheOwner::get_write_back_failure_count.
  uint64_t synced_failure_number = 0;
  uint64_t unlocked_failure_number = 0;
  bool was_flushed = false;  // So a mapping may be left without a descriptor.
};

}  // namespace quorumfs::mount
