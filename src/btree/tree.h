#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "btree/pinned_root.h"
#include "btree/record.h"
#include "btree/tree_options.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs::btree {

struct TreeState;

// Fails with invalid_argument unless the changes are sorted, distinct and within the size limits.
Status validate_changes(const ChangeSet& change_set);

struct TreeStatistics {
  uint64_t page_size = 0;
  uint64_t used_bytes = 0;  // Pages of the live tree and of all retained roots.
  // Pages of the live tree. Absent during a resync, and after a start until Tree::count_live_pages.
  std::optional<uint64_t> live_bytes;
  uint64_t pending_free_bytes = 0;  // Reusable after the next checkpoint.
  uint64_t cached_bytes = 0;
  uint64_t dirty_bytes = 0;
  uint64_t released_root_count = 0;  // Roots whose pages are not yet freed.
  uint64_t page_read_count = 0;
  uint64_t page_write_count = 0;
  uint64_t checkpoint_count = 0;
};

// A copy-on-write B+tree on disk, behind a bounded page cache. See also tree_reader.h,
// diff_producer.h, diff_receiver.h, range_digest.h, verify.h and page_repair.h.
//
// The Tree must outlive every object and task that refers to it, except PinnedRoot handles. A
// damaged page fails the operation that needs it with `corruption`. A failed write aborts the
// process, and a full disk stalls writes until there is space.
class Tree {
 public:
  // Opens the last checkpoint, or an empty tree at txid 0 if there is none. Fails with `corruption`
  // if that checkpoint is unreadable; it never falls back to an older one.
  static Task<Result<std::unique_ptr<Tree>>> open(Runtime& runtime, Disk& disk,
                                                  TreeOptions options);

  // Creates an empty tree at txid 0. An existing one is not read: see damaged_files.h.
  static Task<Result<std::unique_ptr<Tree>>> create(Runtime& runtime, Disk& disk,
                                                    TreeOptions options);

  ~Tree();

  Txid get_txid() const;
  Digest get_digest() const;

  // Loads the pages that `change_set` needs, then applies it and returns without suspending again.
  // Waits while too many pages are dirty; they are written back without a checkpoint. The txid must
  // exceed get_txid(), by any amount. An error or a cancellation leaves the tree unchanged. Fails
  // with `busy` while a DiffReceiver is active. The views must not point into the tree's pages.
  Task<Status> apply(const ChangeSet& change_set);

  PinnedRoot pin_root();

  // Returns nullptr if there is no snapshot at `txid`. The handle outlasts the snapshot's deletion.
  PinnedRoot pin_snapshot(Txid txid) const;

  // In ascending order.
  std::vector<Txid> list_snapshots() const;

  // Makes the current root and snapshots durable while apply continues. Concurrent calls run one
  // after another. The tree never starts a checkpoint by itself.
  Task<Status> write_checkpoint(CheckpointHooks hooks = {});

  // True if checkpoint_threshold is reached, or a checkpoint would release much disk space.
  bool is_checkpoint_needed() const;
  Task<> wait_until_checkpoint_needed();

  // The size of all pages in use, and of those that were allocated since the last checkpoint began.
  uint64_t get_used_bytes() const;
  uint64_t get_new_page_bytes() const;

  // Both describe the last durable checkpoint.
  Txid get_checkpoint_txid() const;
  PinnedRoot pin_checkpoint_root() const;

  TreeStatistics get_statistics() const;

  // Reads the interior pages of the live tree. Its size then follows each change. Fails with `busy`
  // or `retry` if a resync interferes.
  Task<Status> count_live_pages();

  // TreeState is private to this layer.
  TreeState& get_state() const { return *state_; }

 private:
  explicit Tree(std::unique_ptr<TreeState> state);

  std::unique_ptr<TreeState> state_;
};

}  // namespace quorumfs::btree
