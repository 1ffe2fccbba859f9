#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "client/client.h"
#include "client/session/directory_watcher.h"
#include "mount/coherence/entry_table.h"
#include "mount/kernel/path_walker.h"
#include "mount/metadata/directory_table.h"
#include "mount/metadata/metadata_grants.h"
#include "mount/metadata/move_barriers.h"
#include "mount/operations/lookup_history.h"

namespace quorumfs::mount {

// Keeps the kernel's entries of the working directories and their ancestors under their current
// parents and names. The kernel answers ".." and getcwd from those entries without a request, so
// they are moved before another client's rename returns. So are the mount points of other
// filesystems, which a lookup of the old name would detach. See journal/working-directories.md.
class WorkingDirectories final : public client::PositionCache, public DirectoryFollower {
 public:
  struct Entry {
    Node node;
    Attributes attributes;
  };

  WorkingDirectories(client::Client& client, MetadataGrants* grants, PathWalker& walker,
                     DirectoryTable& cached_directories, EntryTable& assigned_entries,
                     LookupHistory& lookups, MoveBarriers& move_barriers);
  WorkingDirectories(WorkingDirectories&&) = delete;
  ~WorkingDirectories() override;

  // Call it before the reply that lets a chdir succeed. It waits only if `directory` is new.
  Task<Status> add_directory(InodeId directory) override;

  // Returns true if add_directory would not wait, and then has the same effect.
  bool refresh_directory(InodeId directory);

  // The masters reclaim a removed working directory, but the kernel needs its permissions to
  // resolve "..". The second returns the last attributes that the first got, with no links.
  void record_attributes(const Attributes& directory);
  std::optional<Attributes> find_reclaimed_directory(InodeId directory) const;

  void record_removal(const Attributes& directory) override;
  bool hold_path(InodeId directory) override;
  bool has_pending_move(InodeId parent) const override;

  // Selects pending moves by their directory and its old parent.
  using MoveFilter = absl::FunctionRef<bool(InodeId directory, InodeId old_parent)>;

  // True if the kernel has yet to move a selected directory to another parent, even if no rename or
  // view waits for that any longer. Each move counts for a limited time, and so does the wait.
  bool is_moving(MoveFilter is_selected) const;
  Task<> wait_for_moves(MoveFilter is_selected);

  // True if the last scan found another mount in this filesystem.
  bool has_mount_points() const { return !mount_points_.empty(); }

  // Call it for each LOOKUP, which may be that of a new mount point.
  void record_lookup();

  // A LOOKUP of a followed directory's old name makes the kernel invalidate its entry, even if a
  // walk has moved that meanwhile. Call the first when a LOOKUP arrives. It returns the directory
  // whose entry that may revalidate, or zero. Call the second if the answer is not that directory.
  InodeId start_lookup(pid_t thread_id, const EntryTable::Entry& entry);
  void record_invalidation(pid_t thread_id, EntryTable::Entry entry, InodeId directory);

  // Reports that a process may have entered a directory unnoticed.
  void request_scan() override;
  Task<> scan_processes() override;

  // Runs the `mutation` of a rename through this mount, which the kernel applies by itself.
  // A rename of a directory onto itself changes nothing, and arrives only if the kernel's two
  // lookups differed. Success would mark the second inode as deleted, so it gets stale_inode.
  Task<Result<MutationResult>> run_rename(Task<Result<MutationResult>> mutation);

  // Call it with the reply to such a rename. The kernel then moves `directory` from `old_parent` to
  // `destination`, even if another client has moved it since.
  void record_rename(InodeId directory, InodeId old_parent, EntryTable::Entry destination);

  // The requests of the walking thread must be answered from the next two, since a lagging client
  // reads nothing meanwhile. Each returns nullopt if the walk is outdated.
  std::optional<Entry> look_up_entry(const Node& parent, const std::string& name);
  std::optional<Attributes> find_attributes(InodeId directory) const;

  void record_position(InodeId directory) override;
  Task<> wait_until_shown() override;

 private:
  struct WorkingDirectory {
    MonotonicTime use_time;
    bool is_shown = false;
    bool has_grants = false;  // See hold_path.
    std::optional<Attributes> last_attributes;
    std::vector<Attributes> last_ancestors;  // The nearest ones.
  };

  // One that was not followed. It is kept until a later scan finds no process in it.
  struct RemovedDirectory {
    Attributes last_attributes;
    MonotonicTime use_time;
  };

  struct Invalidation {
    EntryTable::Entry entry;
    InodeId directory{};
  };

  // A position that the kernel may not have.
  struct PendingMove {
    uint64_t number = 0;     // Rises with each record_position.
    MonotonicTime deadline;  // No rename or view waits for it any longer.
    MonotonicTime start_time;
    size_t obstruction_count = 0;
  };

  void record_ancestors(InodeId inode, WorkingDirectory& directory) const;
  bool has_room() const;
  bool is_scan_urgent() const;
  Node choose_node(const EntryTable::Entry& entry, InodeId directory) const;
  MonotonicTime get_last_deadline(uint64_t last_number) const;
  bool has_other_position(InodeId directory, const EntryTable::Entry& entry) const;
  Task<> verify_rename(InodeId directory, InodeId old_parent, EntryTable::Entry destination);
  Task<> run_walks();
  Task<bool> walk_pending_paths();  // Returns true if a lock has prevented a move.
  std::vector<std::vector<DirectoryPosition>> list_pending_paths();
  void record_resolved_path(std::span<const DirectoryPosition> path, uint64_t walk_number);
  bool may_wait_for_caller(InodeId directory, bool is_walk_blocked) const;
  void record_obstruction(bool is_walk_blocked);
  Task<> run_scans();
  Task<> run_mount_scans();

  Runtime& runtime_;
  client::DirectoryWatcher& watcher_;
  MetadataGrants* const grants_;  // Null unless the mount is lagging.
  PathWalker& walker_;
  DirectoryTable& cached_directories_;
  EntryTable& assigned_entries_;
  LookupHistory& lookups_;
  MoveBarriers& move_barriers_;
  const Duration max_move_wait_;
  const size_t max_obstruction_count_;

  absl::flat_hash_map<InodeId, WorkingDirectory> directories_;
  absl::flat_hash_map<InodeId, RemovedDirectory> removed_directories_;
  std::multiset<InodeId> loading_directories_;  // Whose positions add_directory waits for.
  absl::btree_map<InodeId, PendingMove> pending_moves_;
  absl::btree_map<EntryTable::Entry, InodeId> walked_entries_;  // Of the walk in progress.
  absl::btree_map<EntryTable::Entry, InodeId> shown_entries_;   // As the walks have left them.
  absl::flat_hash_map<pid_t, Invalidation> invalidations_;      // Until the thread's next LOOKUP.
  std::vector<InodeId> mount_points_;  // Or the parent, for one that is no directory.
  MonotonicTime last_lookup_time_;
  uint64_t last_move_number_ = 0;
  bool is_scan_requested_ = false;
  Semaphore scan_mutex_{1};  // A scan skips the directories that an earlier one is still adding.
  Notifier move_added_;
  Notifier move_finished_;
  Notifier scan_requested_;
  Notifier lookup_received_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
