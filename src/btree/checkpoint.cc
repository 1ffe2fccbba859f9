#include "btree/checkpoint.h"

#include <algorithm>

#include "btree/damaged_files.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

struct FrozenCheckpoint {
  PinnedRoot root;
  PageBitmap used_pages;
  Manifest manifest;
};

FrozenCheckpoint freeze_checkpoint(TreeState& state) {
  FrozenCheckpoint checkpoint{.root = state.pin_visible_root()};
  // A hidden head is recorded as a released root, so that a restart frees its pages.
  state.history.pin_head();
  checkpoint.used_pages = state.allocator.begin_checkpoint();

  Manifest& manifest = checkpoint.manifest;
  manifest.roots = state.history.list_roots();
  manifest.current_generation = checkpoint.root->generation;
  for (const auto& [txid, snapshot] : state.snapshots) {
    manifest.snapshot_generations.push_back(snapshot->generation);
  }
  std::ranges::sort(manifest.snapshot_generations);
  manifest.next_generation = state.allocator.get_generation();
  manifest.used_pages = Buffer::copy_from({reinterpret_cast<char*>(checkpoint.used_pages.data()),
                                           std::span(checkpoint.used_pages).size_bytes()});
  return checkpoint;
}

Task<> commit_checkpoint(TreeState& state, Semaphore::Permit /*permit*/,
                         FrozenCheckpoint checkpoint, Future<Status> result) {
  co_await state.store.write_manifest(checkpoint.manifest);
  state.allocator.finish_checkpoint(std::move(checkpoint.used_pages));
  state.checkpoint_root = checkpoint.root;
  state.checkpoint_time = state.runtime.get_time();
  ++state.checkpoint_count;
  state.schedule_background_work();
  if (state.may_have_damaged_files && checkpoint.root->txid > 0) {
    state.may_have_damaged_files =
        !co_await remove_damaged_files(state.disk, state.options.directory);
  }
  result.set_value({});
}

}  // namespace

Task<Status> run_checkpoint(TreeState& state, Semaphore::Permit permit, CheckpointHooks hooks) {
  while (state.history.has_unowned_pages()) co_await state.runtime.yield();
  FrozenCheckpoint checkpoint = freeze_checkpoint(state);
  co_await state.writer.flush_pages();
  if (hooks.before_commit) QFS_CO_TRY(co_await hooks.before_commit(checkpoint.root->txid));

  // The tree owns this step, so that a cancelled caller cannot leave the superblocks half switched.
  const Future<Status> result;
  state.tasks.spawn(commit_checkpoint(state, std::move(permit), std::move(checkpoint), result));
  co_return co_await result;
}

}  // namespace quorumfs::btree
