#pragma once

#include <map>

#include "btree/checkpoint_store.h"
#include "btree/page_loader.h"
#include "btree/page_writer.h"
#include "btree/root_history.h"

namespace quorumfs::btree {

// The components of one Tree, shared by the algorithms of this layer.
struct TreeState {
  // Continues from the checkpoint `manifest`. The page file has `file_size` bytes.
  TreeState(Runtime& tree_runtime, Disk& tree_disk, TreeOptions tree_options,
            CheckpointStore checkpoint_store, const Manifest& manifest, uint64_t file_size);

  const Root& get_visible_root() { return receiver_base ? *receiver_base : history.get_head(); }
  PinnedRoot pin_visible_root() { return receiver_base ? receiver_base : history.pin_head(); }

  // Fails with txid_not_covered if the tree was replaced after `root` was pinned.
  Status check_pin(const PinnedRoot& root) const;

  // Fails with `busy` if the head is the hidden root of a DiffReceiver.
  Status check_head_visible() const;

  // Like PageLoader::run_until_loaded, for a `function` that reads `root`.
  template <typename Function>
  Task<Status> read_pinned_root(const PinnedRoot& root, PageLoader& loader, Function function) {
    QFS_CO_TRY(co_await loader.run_until_loaded([&] {
      if (check_pin(root)) function();
    }));
    co_return check_pin(root);
  }

  // Returns the time from which a checkpoint is needed, if there is one.
  std::optional<MonotonicTime> get_checkpoint_deadline() const;

  // Starts the background work that is due after pages were dirtied or freed.
  void schedule_background_work();

  Runtime& runtime;
  Disk& disk;
  const TreeOptions options;
  CheckpointStore store;
  PageCache cache;
  PageAllocator allocator;
  PageWriter writer;
  RootHistory history;

  PinnedRoot receiver_base;  // The visible root while a DiffReceiver edits the head.
  std::map<Txid, PinnedRoot> snapshots;
  Generation reset_generation = 0;  // Roots of earlier generations are invalid.
  size_t deferred_merge_count = 0;

  Semaphore checkpoint_mutex{1};
  PinnedRoot checkpoint_root;
  MonotonicTime checkpoint_time;
  uint64_t checkpoint_count = 0;
  bool may_have_damaged_files = true;
  std::optional<MonotonicTime> notified_checkpoint_deadline;
  Notifier checkpoint_deadline_changed;

  TaskScope tasks;
};

}  // namespace quorumfs::btree
