#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/notifier.h"
#include "base/task_scope.h"
#include "io/runtime.h"
#include "mount/kernel/fence.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// copy_file_range shortens its length to the kernel's size before it reaches the fence, and its
// thread can wait for a CPU in between. So the fence holds a file whose size was outdated, until
// each thread that was busy when that ended has run. See journal/late-copies.md.
class LateCopies {
 public:
  LateCopies(Runtime& runtime, Kernel& kernel, Fence& fence)
      : runtime_(runtime), kernel_(kernel), fence_(fence) {}

  // Call the first once the size is right again, and the second once no descriptor can read.
  void add_node(uint64_t node_id);
  void remove_node(uint64_t node_id);

  // Returns true if a copy that waits at the fence may have been shortened. It must then be denied.
  Task<bool> take_copy(uint64_t node_id, pid_t thread_id);

  // True if the calls of anonymous threads may be denied until remove_node.
  bool has_node(uint64_t node_id) const { return node_ids_.contains(node_id); }

 private:
  Task<> watch_threads();

  Runtime& runtime_;
  Kernel& kernel_;
  Fence& fence_;
  absl::btree_set<uint64_t> node_ids_;
  absl::btree_map<pid_t, SentReply> busy_threads_;
  uint64_t added_count_ = 0;
  uint64_t listed_count_ = 0;  // The `added_count_` that `busy_threads_` covers.
  bool is_watching_ = false;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
