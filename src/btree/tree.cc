#include "btree/tree.h"

#include <mutex>

#include "btree/checkpoint.h"
#include "btree/damaged_files.h"
#include "btree/leaf_editor.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kPrefetchGroupSize = 32;

// Unless there is a miss, returns the leaf of each change. It reads only the leaves' parents, since
// prefetch_changes can overlap the CPU cache misses of the leaves.
std::vector<PageNumber> request_leaves(TreeState& state, PageLoader& loader,
                                       std::span<const RecordChange> changes) {
  const PagePointer& root = state.history.get_head().pointer;
  std::vector<PageNumber> leaves(changes.size(), root.page_number);
  TreePath path;
  KeyBuffer key_buffer;
  for (size_t index = 0; index < changes.size();) {
    if (!path.descend_to_key(loader, root, changes[index].key, /*level=*/1)) {
      ++index;
      continue;
    }
    const Page parent = path.get_last_page();
    if (parent.is_leaf()) break;
    const std::string_view end_key = path.read_end_key(key_buffer);
    do {
      const size_t child_index = parent.find_child_index(changes[index].key);
      leaves[index] = parent.get_child_number(child_index);
      if (state.cache.find_frame(leaves[index]) == nullptr) {
        loader.find_frame(parent.get_child(child_index));
      }
      ++index;
    } while (index < changes.size() && is_before_end(changes[index].key, end_key));
  }
  return leaves;
}

// Loads what the changes in [begin, begin + kPrefetchGroupSize) access into the CPU cache, in two
// rounds of overlapping misses. `leaves` are only hints, because earlier edits may replace them.
void prefetch_changes(PageCache& cache, std::span<const RecordChange> changes,
                      std::span<const PageNumber> leaves, size_t begin) {
  const size_t end = std::min(begin + kPrefetchGroupSize, changes.size());
  for (size_t index = begin; index < end; ++index) {
    if (index > 0 && leaves[index] == leaves[index - 1]) continue;
    if (Frame* frame = cache.find_frame(leaves[index])) cache.prefetch_slots(*frame);
  }
  for (size_t index = begin; index < end; ++index) {
    Frame* const frame = cache.find_frame(leaves[index]);
    if (frame != nullptr) frame->get_page().prefetch_change(changes[index].key);
  }
}

void edit_records(TreeState& state, const ChangeSet& change_set,
                  std::span<const PageNumber> leaves) {
  LeafEditor editor(state);
  for (size_t index = 0; index < change_set.changes.size(); ++index) {
    if (index % kPrefetchGroupSize == 0) {
      prefetch_changes(state.cache, change_set.changes, leaves, index);
    }
    const auto& [key, value] = change_set.changes[index];
    if (value) {
      editor.put_record({key, *value, change_set.txid});
    } else {
      editor.delete_record(key, change_set.txid);
    }
  }
}

}  // namespace

Status validate_changes(const ChangeSet& change_set) {
  std::string_view previous_key;
  for (const auto& [key, value] : change_set.changes) {
    const size_t value_size = value ? value->size() : 0;
    if (compare_keys(key, previous_key) <= 0 || key.size() > kMaxKeySize ||
        value_size > kMaxValueSize) {
      return make_error(ErrorCode::invalid_argument,
                        "change is out of order or too large: txid={} key_size={} value_size={}",
                        change_set.txid, key.size(), value_size);
    }
    previous_key = key;
  }
  return {};
}

Task<Result<std::unique_ptr<Tree>>> Tree::open(Runtime& runtime, Disk& disk, TreeOptions options) {
  auto store = QFS_CO_TRY(co_await CheckpointStore::open(runtime, disk, options));
  const Manifest manifest = QFS_CO_TRY(co_await store.read_manifest());
  const uint64_t file_size = QFS_CO_TRY(co_await store.get_page_file()->get_size());
  co_return std::unique_ptr<Tree>(new Tree(std::make_unique<TreeState>(
      runtime, disk, std::move(options), std::move(store), manifest, file_size)));
}

Task<Result<std::unique_ptr<Tree>>> Tree::create(Runtime& runtime, Disk& disk,
                                                 TreeOptions options) {
  QFS_CO_TRY(co_await rename_damaged_files(disk, options.directory));
  co_return co_await open(runtime, disk, std::move(options));
}

Tree::Tree(std::unique_ptr<TreeState> state) : state_(std::move(state)) {}

Tree::~Tree() = default;

Txid Tree::get_txid() const { return state_->get_visible_root().get_txid(); }

Digest Tree::get_digest() const { return state_->get_visible_root().get_digest(); }

Task<Status> Tree::apply(const ChangeSet& change_set) {
  TreeState& state = *state_;
  QFS_CO_TRY(validate_changes(change_set));
  if (!state.writer.has_capacity()) co_await state.writer.wait_for_capacity();
  PageLoader loader(state.cache);
  std::vector<PageNumber> leaves;
  QFS_CO_TRY(co_await loader.run_until_loaded(
      [&] { leaves = request_leaves(state, loader, change_set.changes); }));
  QFS_CO_TRY(state.check_head_visible());
  if (change_set.txid <= get_txid()) {
    co_return make_error(ErrorCode::invalid_argument, "txid={} does not exceed tree_txid={}",
                         change_set.txid, get_txid());
  }
  edit_records(state, change_set, leaves);
  const std::lock_guard lock(state.cache.get_structure_latch());
  state.history.get_head().txid = change_set.txid;
  if (change_set.creates_snapshot) state.snapshots[change_set.txid] = state.history.pin_head();
  for (const Txid txid : change_set.deleted_snapshots) state.snapshots.erase(txid);
  co_return {};
}

PinnedRoot Tree::pin_root() { return state_->pin_visible_root(); }

PinnedRoot Tree::pin_snapshot(Txid txid) const {
  const auto iterator = state_->snapshots.find(txid);
  return iterator == state_->snapshots.end() ? nullptr : iterator->second;
}

std::vector<Txid> Tree::list_snapshots() const {
  std::vector<Txid> txids;
  txids.reserve(state_->snapshots.size());
  for (const auto& [txid, root] : state_->snapshots) txids.push_back(txid);
  return txids;
}

Task<Status> Tree::write_checkpoint(CheckpointHooks hooks) {
  Semaphore::Permit permit = co_await state_->checkpoint_mutex.acquire();
  co_return co_await run_checkpoint(*state_, std::move(permit), std::move(hooks));
}

bool Tree::is_checkpoint_needed() const {
  const std::optional<MonotonicTime> deadline = state_->get_checkpoint_deadline();
  return deadline && *deadline <= state_->runtime.get_time();
}

Task<> Tree::wait_until_checkpoint_needed() {
  while (!is_checkpoint_needed()) {
    const auto deadline = state_->notified_checkpoint_deadline = state_->get_checkpoint_deadline();
    if (deadline) {
      co_await state_->runtime.wait_until(state_->checkpoint_deadline_changed, *deadline);
    } else {
      co_await state_->checkpoint_deadline_changed.wait();
    }
  }
}

uint64_t Tree::get_used_bytes() const {
  return state_->allocator.get_used_count() * state_->cache.get_page_size();
}

uint64_t Tree::get_new_page_bytes() const {
  return state_->allocator.get_new_count() * state_->cache.get_page_size();
}

Txid Tree::get_checkpoint_txid() const { return state_->checkpoint_root->txid; }

PinnedRoot Tree::pin_checkpoint_root() const { return state_->checkpoint_root; }

Task<Status> Tree::count_live_pages() {
  QFS_CO_TRY(state_->check_head_visible());
  co_return co_await state_->history.count_head_pages();
}

TreeStatistics Tree::get_statistics() const {
  const TreeState& state = *state_;
  const size_t page_size = state.cache.get_page_size();
  std::optional<uint64_t> live_bytes;
  if (const auto count = state.history.get_head_page_count(); count && !state.receiver_base) {
    live_bytes = *count * page_size;
  }
  return {.page_size = page_size,
          .used_bytes = get_used_bytes(),
          .live_bytes = live_bytes,
          .pending_free_bytes = state.allocator.get_pending_count() * page_size,
          .cached_bytes = state.cache.get_frame_count() * page_size,
          .dirty_bytes = state.cache.get_dirty_count() * page_size,
          .released_root_count =
              state.history.list_roots().size() - state.history.list_pinned_roots().size(),
          .page_read_count = state.cache.get_read_count(),
          .page_write_count = state.cache.get_write_count(),
          .checkpoint_count = state.checkpoint_count};
}

}  // namespace quorumfs::btree
