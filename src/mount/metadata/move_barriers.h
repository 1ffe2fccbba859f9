#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/notifier.h"
#include "base/task_scope.h"
#include "mount/metadata/caller_table.h"

namespace quorumfs::mount {

// Keeps path walks away from an entry while the kernel moves it to a new name, which it does after
// an own rename, and after a lookup of a directory that another client has renamed.
//
// A walk finds an entry by its name, and then revalidates it without a lock. If the entry moves in
// between, the walk uses the new name's timeout, and before Linux 6.14 it also sends the new name.
// So the old name would resolve. Where the kernel checks permissions, a GETATTR of the parent
// precedes each such walk. A move therefore defers those GETATTRs, and waits for the callers of the
// earlier ones. See journal/moving-entries.md.
class MoveBarriers {
 public:
  // The directories that an entry may leave, or zeros. The caller of the move has locked the first.
  using Parents = std::array<InodeId, 2>;

  MoveBarriers(Runtime& runtime, MetadataKernel& kernel) : runtime_(runtime), kernel_(kernel) {}

  // Call it for each request that its thread waits for, and cannot make while it applies a reply.
  void record_request(pid_t thread_id);

  // Must be the last wait before the reply to a GETATTR of `directory`.
  Task<> pass_barrier(Upcall& upcall, InodeId directory);

  // Returns once the kernel has applied the moves out of `directory`.
  Task<> wait_for_barriers(InodeId directory);

  // Call one of these for each LOOKUP that returns `directory`. The second is for one that may move
  // its entry out of `parents`, whose attributes must have no timeout. If they `had_timeout` since
  // the rename, any thread of the machine may be in such a walk.
  void record_lookup_reply(Upcall& upcall, InodeId directory);
  Task<> prepare_move(Upcall& upcall, InodeId directory, Parents parents, bool had_timeout);

  // The same for an own rename. A walk from before its `start_time` may find the old name.
  Task<> prepare_rename(Upcall& upcall, Parents parents, MonotonicTime start_time);

 private:
  struct Barrier : AutoUnlinkHook {
    ~Barrier() { state_changed.notify_all(); }

    Parents parents{};
    InodeId directory{};             // That a lookup moves.
    std::optional<pid_t> thread_id;  // Of the move, once it is answered.
    bool is_probing_lock = false;
    bool is_unlocked = false;
    Notifier state_changed;
  };

  struct Reply {
    InodeId directory{};
    ReplyKind kind = ReplyKind::lookup;
    MonotonicTime time;
    SentReply progress;
    std::shared_ptr<Barrier> barrier;  // Null unless it moves an entry.
  };

  // The kernel's queue is in order, so a thread's second request follows all that were queued when
  // its first arrived.
  struct QueueWait : AutoUnlinkHook {
    absl::flat_hash_set<pid_t> thread_ids;
    bool has_second_request = false;
  };

  using ReplyFilter = std::function<bool(const Reply&)>;
  using ReplyIds = std::vector<std::pair<pid_t, std::shared_ptr<WriteFlag>>>;

  std::shared_ptr<Barrier> raise_barrier(Parents parents);
  Barrier* find_barrier(InodeId directory);
  Task<> wait_briefly(Barrier& barrier);
  bool try_lower_barrier(Barrier& barrier);
  void record_reply(Upcall& upcall, Reply reply);

  // Returns true if a selected reply is pending. Adds those whose callers are idle to `idle`.
  bool check_replies(const ReplyFilter& is_selected, ReplyIds& idle);
  Task<> remove_replies(ReplyIds idle);
  Task<> wait_for_callers(ReplyFilter is_selected);
  Task<> wait_for_busy_threads();
  Task<> wait_for_queued_requests();

  Runtime& runtime_;
  MetadataKernel& kernel_;
  AutoUnlinkList<Barrier> barriers_;
  AutoUnlinkList<QueueWait> queue_waits_;
  absl::flat_hash_map<pid_t, Reply> replies_;  // To the last request of each thread.
  size_t kept_count_ = 0;                      // By the last removal of idle callers.
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
