#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/future.h"
#include "base/task_scope.h"
#include "client/view/reader_table.h"
#include "protocol/queries.h"

namespace quorumfs::client {

class Router;
class Session;
class View;

// A cache of the parents and names of directories, which answers without calling the client, as the
// kernel does for ".." and getcwd.
class PositionCache {
 public:
  virtual ~PositionCache() = default;

  // Reports that DirectoryWatcher::get_path has a first or another result for `directory`.
  virtual void record_position(InodeId directory) = 0;

  // Returns once the cache shows all positions recorded so far, or after a short timeout. Until
  // then a strict client does not confirm the rename, and the reads of a lagging client wait.
  virtual Task<> wait_until_shown() = 0;
};

// Keeps a PositionCache current for some directories and all their ancestors. A strict client
// leases their positions, and a lagging client's view treats them like open files. See
// journal/working-directories.md.
class DirectoryWatcher {
 public:
  // The calls of the client that the watcher uses. It outlasts sessions.
  class SessionSource {
   public:
    virtual ~SessionSource() = default;
    virtual const std::shared_ptr<Session>& get_session() = 0;
    virtual Task<Result<std::shared_ptr<Session>>> confirm_session() = 0;
    virtual void start_lease_maintenance() = 0;
  };

  DirectoryWatcher(Router& router, View& view, ReaderTable& readers, SessionSource& sessions,
                   bool uses_leases);

  // Paths start at `root`, and its own position is not followed. Set it before add_directories.
  void set_root(InodeId root) { root_ = root; }
  InodeId get_root() const { return root_; }

  // Call the first before add_directories. Call the second before `cache` is destroyed, and only
  // close the client afterwards.
  void start_watching(PositionCache& cache) { cache_ = &cache; }
  void stop_watching();

  // add_directories then waits for `barrier`, after which the cluster has each known directory.
  void set_barrier(std::function<Task<Status>()> barrier) { barrier_ = std::move(barrier); }

  // Returns once the cache has been told the current positions of `directories` and their
  // ancestors, and will be told each later one. After a failure, that continues in the background.
  Task<Status> add_directories(std::vector<InodeId> directories);

  // The same for all added directories. It must follow an own rename of a watched one.
  Task<Result<Txid>> reload_positions();

  // Makes that happen in the background, as after an own rename of unknown outcome.
  void request_reload() { needs_reload_ = true; }

  void remove_directories(std::span<const InodeId> directories);

  // True for an added directory or an ancestor of one.
  bool is_watched(InodeId directory) const { return directories_.contains(directory); }
  size_t get_directory_count() const { return directories_.size(); }

  // Returns null if it is unknown. The pointer is valid until the caller next suspends.
  const DirectoryPosition* find_position(InodeId directory) const;

  // Returns the positions from the root's child down to `directory`, or none if one is unknown.
  std::vector<DirectoryPosition> get_path(InodeId directory) const;

  // For a strict client: the session's recalls at `txid` include the position of `directory`.
  void record_recall(InodeId directory, Txid txid);

 private:
  struct Directory {
    std::optional<DirectoryPosition> position;
    Txid txid = 0;  // Of `position`.
    std::shared_ptr<ReaderTable::File> reader;
    SessionId lease_session{};
    uint64_t lease_epoch = 0;
    Txid lease_txid = 0;         // Of the grant.
    uint32_t request_count = 0;  // Of the requests for its lease that are in flight.
  };

  Task<Result<Txid>> load_positions(std::vector<InodeId> directories);
  Task<Result<Txid>> load_batch(std::vector<InodeId> batch);
  void record_position(InodeId inode, std::optional<DirectoryPosition> position, Txid txid);
  bool start_watch(const Attributes& attributes, Txid txid);
  bool needs_lease(InodeId inode) const;
  Task<Status> acquire_leases(std::vector<InodeId> directories);
  Task<Status> acquire_batch(std::vector<InodeId> batch);
  Task<> release_leases(std::vector<InodeId> directories);
  void remove_unused_directories();
  Task<> answer_recalls();
  Task<> follow_changes(std::span<const FileVersion> versions);
  Task<> show_changes(bool has_move, Future<Status> outcome);
  Task<> maintain_positions();

  Router& router_;
  Runtime& runtime_;
  View& view_;
  ReaderTable& readers_;
  SessionSource& sessions_;
  const bool uses_leases_;
  InodeId root_ = kRootInode;
  PositionCache* cache_ = nullptr;
  absl::btree_set<InodeId> added_directories_;
  absl::btree_map<InodeId, Directory> directories_;  // Includes the root, which needs no watch.
  absl::btree_map<InodeId, Txid> recalls_;           // Those that are not being answered yet.
  absl::btree_set<InodeId> releasing_directories_;
  Notifier release_finished_;
  MonotonicTime refusal_end_time_;  // Until then, the cluster is not asked for a lease again.
  bool needs_reload_ = false;
  bool is_answering_ = false;
  bool is_maintaining_ = false;
  std::function<Task<Status>()> barrier_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
