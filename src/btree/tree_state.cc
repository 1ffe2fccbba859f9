#include "btree/tree_state.h"

#include <algorithm>

namespace quorumfs::btree {
namespace {

// Pending free pages of at least this size justify a checkpoint, at most once per interval.
constexpr uint64_t kMinPendingFreeSize = 1 * kMiB;
constexpr Duration kPendingFreeInterval = 5s;

PageBitmap decode_bitmap(const Buffer& bytes) {
  PageBitmap bitmap(bytes.size() / sizeof(uint64_t));
  bytes.view().copy(reinterpret_cast<char*>(bitmap.data()), bitmap.size() * sizeof(uint64_t));
  return bitmap;
}

// The previous process wrote pages in generations after its last checkpoint. A random gap keeps
// such a page from passing as one that this process wrote.
Generation draw_first_generation(const Manifest& manifest, Random& random) {
  return manifest.next_generation + random.draw_index(uint64_t{1} << 32);
}

}  // namespace

TreeState::TreeState(Runtime& tree_runtime, Disk& tree_disk, TreeOptions tree_options,
                     CheckpointStore checkpoint_store, const Manifest& manifest, uint64_t file_size)
    : runtime(tree_runtime),
      disk(tree_disk),
      options(std::move(tree_options)),
      store(std::move(checkpoint_store)),
      cache(runtime, store.get_page_file(), store.get_page_size(), options.cache_size),
      allocator(decode_bitmap(manifest.used_pages),
                (std::max(file_size, kFirstPageOffset) - kFirstPageOffset) / store.get_page_size(),
                draw_first_generation(manifest, runtime.get_random())),
      writer(runtime, store.get_page_file(), cache, allocator, file_size, options.reserve_size),
      history(runtime, cache, allocator, [this] { schedule_background_work(); }),
      checkpoint_time(runtime.get_time()) {
  for (const Root& root : manifest.roots) {
    const PinnedRoot pin = history.retain_root(root);
    if (root.generation == manifest.current_generation) checkpoint_root = pin;
    if (std::ranges::binary_search(manifest.snapshot_generations, root.generation)) {
      snapshots[root.txid] = pin;
    }
  }
  if (checkpoint_root) {
    history.get_head() = *checkpoint_root;
  } else {
    history.create_empty_head();
    checkpoint_root = history.pin_head();
  }
}

Status TreeState::check_pin(const PinnedRoot& root) const {
  if (root->generation >= reset_generation) return {};
  return make_error(ErrorCode::txid_not_covered, "the tree was replaced after txid={} was pinned",
                    root->txid);
}

Status TreeState::check_head_visible() const {
  if (!receiver_base) return {};
  return make_error(ErrorCode::busy, "the tree is receiving a diff: visible_txid={}",
                    receiver_base->txid);
}

std::optional<MonotonicTime> TreeState::get_checkpoint_deadline() const {
  const size_t page_size = cache.get_page_size();
  if (allocator.get_new_count() * page_size >= options.checkpoint_threshold) return checkpoint_time;
  if (allocator.get_pending_count() * page_size >= kMinPendingFreeSize) {
    return checkpoint_time + kPendingFreeInterval;
  }
  return std::nullopt;
}

void TreeState::schedule_background_work() {
  cache.evict_frames();
  writer.schedule_work();
  const std::optional<MonotonicTime> deadline = get_checkpoint_deadline();
  if (std::exchange(notified_checkpoint_deadline, deadline) != deadline) {
    checkpoint_deadline_changed.notify_all();
  }
}

}  // namespace quorumfs::btree
