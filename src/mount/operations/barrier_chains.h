#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/runtime.h"
#include "mount/coherence/upcall.h"
#include "mount/kernel/path_walker.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// Passes a read barrier from one request of a thread to its next, if both belong to one system
// call. The kernel does not say so, but its path walk has a fixed order wherever it has no granted
// attributes. See journal/call-barriers.md.
class BarrierChains {
 public:
  // What a request that has passed a barrier leaves for the next one.
  struct Link {
    InodeId directory{};         // Set by a LOOKUP that the path walk must continue from.
    std::vector<uint64_t> call;  // The registers of that walk's system call.
  };

  BarrierChains(Runtime& runtime, const PathWalker& walker) : runtime_(runtime), walker_(walker) {}

  // Call it for each request. Any that does not renew the link ends the chain.
  std::optional<Link> take_link(pid_t thread_id);

  // Call it once granted attributes have ended. Any thread may have begun a call with them.
  void clear_links() { links_.clear(); }

  // Call it before the reply. It does nothing unless `upcall` has passed a barrier.
  void renew_link(const Upcall& upcall) { store_link(upcall, {}); }

  // The same for a LOOKUP that has found `file`.
  Task<> renew_after_lookup(const Upcall& upcall, const Attributes& file);

  // Returns true if a GETATTR of `inode` belongs to the system call that has left `previous`.
  Task<bool> continues_with_attributes(const Link& previous, pid_t thread_id, InodeId inode);

 private:
  void store_link(const Upcall& upcall, Link link);

  Runtime& runtime_;
  const PathWalker& walker_;
  absl::flat_hash_map<pid_t, Link> links_;
};

}  // namespace quorumfs::mount
