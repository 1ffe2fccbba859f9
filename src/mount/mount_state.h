#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/semaphore.h"
#include "client/client.h"
#include "mount/calling_thread.h"
#include "mount/directory_table.h"
#include "mount/libfuse.h"
#include "mount/lookup_history.h"
#include "mount/node_table.h"
#include "mount/write_buffers.h"

namespace quorumfs::mount {

struct OpenFile {
  std::unique_ptr<client::FileHandle> handle;
  // Those who took a lock through this file and have not closed it since.
  std::set<std::pair<LockFamily, uint64_t>> lock_owners;
  // The kernel sends the pieces of a large asynchronous write concurrently.
  Semaphore append_mutex{1};
  Status write_status;  // Once a buffered write has failed, so does each write, fsync and close.
};

struct OpenDirectory {
  client::ListingView view;
  std::optional<DirectoryPage> page;
  uint64_t page_offset = 0;  // `page` holds the entries after this offset.
};

// Owns the objects behind the kernel's file handles. The kernel releases a handle only after every
// request that uses it has been answered.
template <typename T>
class HandleTable {
 public:
  // Returns a handle other than zero.
  uint64_t add_object(std::unique_ptr<T> object) {
    objects_.emplace(++last_handle_, std::move(object));
    return last_handle_;
  }

  T& get_object(uint64_t handle) { return *objects_.at(handle); }
  std::unique_ptr<T> take_object(uint64_t handle) {
    return std::move(objects_.extract(handle).mapped());
  }

 private:
  absl::flat_hash_map<uint64_t, std::unique_ptr<T>> objects_;
  uint64_t last_handle_ = 0;
};

// What the requests of one mount share.
struct MountState {
  Runtime& runtime;
  client::Client& client;
  NodeTable nodes;
  bool kernel_checks_permissions = false;  // The default_permissions option.
  bool caches_directories = false;         // See MountOptions.
  bool buffers_writes = false;
  fuse_session* session = nullptr;  // For notifications. Set before the first request.
  GroupReader groups;
  LookupHistory lookups;
  DirectoryTable cached_directories;
  HandleTable<OpenFile> files;
  HandleTable<OpenDirectory> directories;
  WriteBuffers write_buffers{runtime, client};

  // The files whose locks are being released after close(2) has already returned.
  std::multiset<InodeId> unlocking_inodes;
  Notifier unlock_finished;
};

}  // namespace quorumfs::mount
