#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/task_scope.h"
#include "io/runtime.h"
#include "mount/kernel/metadata_kernel.h"
#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// An unanswered request, whose caller may hold a lock of the kernel unless it `is_deferred`.
struct ActiveRequest : AutoUnlinkHook {
  pid_t thread_id = kAnonymousThreadId;
  uint64_t node_id = 0;
  MonotonicTime arrival_time;
  bool is_mutation = false;    // Its caller holds the lock of `node_id` until the view has moved.
  bool reads_entries = false;  // Its caller may hold the shared lock of `node_id`.
  bool is_deferred = false;
};

// The calls that got ESTALE, and may still be running. The kernel repeats a call only once, so none
// may meet a barrier again while it holds a lock. Each therefore closes the directories that it
// enters: they have no granted entry until it ends.
class RestartedCalls {
 public:
  // Takes over the calls in `saved`, which dead daemons have restarted.
  RestartedCalls(Runtime& runtime, MetadataKernel& kernel, SavedGrants& saved,
                 const AutoUnlinkList<ActiveRequest>& requests);

  bool is_empty() const { return calls_.empty(); }
  bool is_closed(InodeId directory) const;

  void add_call(pid_t thread_id);

  enum class Visit : uint8_t {
    ordinary,  // The call was not restarted, or has entered the directory before.
    first_in_walk,
    // After ESTALE in the walk of its second path, the kernel repeats only that walk. So the call
    // may already hold the lock of its first path's directory.
    first_outside_walk,
  };

  // Call it for each GETATTR of `directory`.
  Visit enter_directory(pid_t thread_id, InodeId directory);

  // Call it for each LOOKUP that returns `inode`.
  void record_lookup(pid_t thread_id, InodeId inode);

  // Call it for each request that its thread waits for. A call sends one mutation at most.
  void record_request(pid_t thread_id, bool is_mutation);

 private:
  struct Call {
    absl::btree_set<InodeId> directories;
    // A dead daemon has restarted it, so it may have entered any directory.
    bool is_inherited = false;
    InodeId last_found_inode{};
    bool has_sent_mutation = false;
    // The checks since its last request that found it asleep, and that found it runnable.
    size_t idle_check_count = 0;
    size_t runnable_check_count = 0;
  };

  void replace_saved_thread(pid_t old_thread_id, pid_t new_thread_id);
  Task<> remove_ended_calls();
  bool has_ended(pid_t thread_id, Call& call) const;

  Runtime& runtime_;
  MetadataKernel& kernel_;
  SavedGrants& saved_;
  const AutoUnlinkList<ActiveRequest>& requests_;
  absl::btree_map<pid_t, Call> calls_;
  bool is_checking_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
