#pragma once

#include <list>

#include "io/runtime.h"
#include "mount/coherence/upcall.h"
#include "mount/kernel/kernel.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// Keeps the kernel's link count of a file above zero while the file has a name, since link(2) fails
// with ENOENT otherwise. The kernel decrements its count after an own unlink or replacement, so no
// other reply may bring it the new count first.
class LinkRemovals {
 public:
  LinkRemovals(Runtime& runtime, Kernel& kernel) : runtime_(runtime), kernel_(kernel) {}

  // Call it before `upcall` removes one of several names of the node.
  void add_removal(Upcall& upcall, uint64_t node_id);

  // Call it if that removal has failed, since the kernel then decrements nothing.
  void cancel_removal(const Upcall& upcall);

  // Call it for each request that its thread waits for.
  void record_request(pid_t thread_id);

  // A discarded reply leaves the kernel's old mode and owner, which PermissionTable corrects only
  // for regular files. For any other `file`, this returns once prepare_reply no longer discards
  // because of an answered removal whose caller cannot be observed.
  Task<> wait_for_removals(uint64_t node_id, const Attributes& file);

  // Must precede each reply to a caller's LOOKUP, or GETATTR without a handle.
  void prepare_reply(uint64_t node_id);

 private:
  struct Removal {
    uint64_t node_id = 0;
    SentReply reply;
    std::optional<MonotonicTime> end_time;  // Only if its caller cannot be observed.
  };

  bool has_finished(Removal& removal);

  Runtime& runtime_;
  Kernel& kernel_;
  std::list<Removal> removals_;
};

}  // namespace quorumfs::mount
