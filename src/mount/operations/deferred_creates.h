#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <memory>

#include "base/task_scope.h"
#include "protocol/operations.h"

namespace quorumfs::mount {

// A CREATE that was answered with a reserved inode number, before its commit.
struct DeferredCreate {
  Caller caller;
  operation::Create operation;
  pid_t thread_id = 0;
  uint64_t handle_id = 0;
  bool has_started = false;
  std::optional<Result<Attributes>> result;  // Of the file that the handle has opened.
  Notifier finished;
};

// The creates that commit after the kernel has released the directory's lock. Where the kernel
// checks permissions, open(2) then sends a GETATTR of the new file, and fails with its error. See
// journal/deferred-creates.md.
class DeferredCreates {
 public:
  using Pointer = std::shared_ptr<DeferredCreate>;

  // Call it for each CREATE. Returns true if other threads may be waiting for the directory's lock.
  bool record_create(InodeId directory, pid_t thread_id, MonotonicTime now);

  // Call it for each create that was not deferred.
  void record_commit_time(Duration time) { commit_time_ = time; }

  // Makes record_create return false from now on.
  void disable() { is_enabled_ = false; }

  void add_create(Pointer create);
  void start_commit(Task<> commit) { tasks_.spawn(std::move(commit)); }
  void finish_create(DeferredCreate& create, Result<Attributes> result);

  // A create that has failed is found until its handle is released, so that its open fails too.
  void remove_failed_create(uint64_t node_id) { by_node_.erase(node_id); }

  bool is_empty() const { return by_node_.empty() && unfinished_.empty(); }
  Pointer find_create(uint64_t node_id) const;

  // Returns the unfinished creates of `name` in `directory`, or of any name if it is empty.
  std::vector<Pointer> list_unfinished(InodeId directory, std::string_view name) const;

 private:
  struct DirectoryUse {
    InodeId directory{};
    pid_t thread_id = 0;  // Of its last create.
    MonotonicTime create_time;
    MonotonicTime contention_end_time;
  };

  // The name is that in the DeferredCreate.
  using Key = std::tuple<InodeId, std::string_view, InodeId>;
  static Key make_key(const DeferredCreate& create);

  Duration commit_time_{};
  bool is_enabled_ = true;
  std::array<DirectoryUse, 251> directories_;  // By inode number; a collision evicts.
  absl::flat_hash_map<uint64_t, Pointer> by_node_;
  absl::btree_map<Key, Pointer> unfinished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
