#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "protocol/operations.h"

namespace quorumfs::mount {

// The last attributes of each live FIFO, socket and device that the kernel has. It opens these
// without a request, so the masters reclaim an unlinked one that is still in use.
class SpecialFiles {
 public:
  // Call it for each reply with the attributes of a live file, with 1 if that has an entry.
  void record_reply(const Attributes& file, uint64_t reference_count);
  void remove_references(InodeId inode, uint64_t reference_count);

  // Takes the place of a query or an `update` of a file that the masters have reclaimed. Fails with
  // stale_inode unless that is a special file.
  Result<Attributes> get_reclaimed_file(InodeId inode) const;
  Result<Attributes> update_reclaimed_file(const operation::SetAttributes& update,
                                           WallTime now) const;

 private:
  struct Entry {
    Attributes attributes;
    uint64_t reference_count = 0;
  };

  absl::flat_hash_map<InodeId, Entry> entries_;
};

}  // namespace quorumfs::mount
