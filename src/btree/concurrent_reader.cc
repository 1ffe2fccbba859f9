#include "btree/concurrent_reader.h"

#include <mutex>

#include "btree/key_range.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

// Most scans stop after a record or two, and a long one should not descend for each record.
constexpr size_t kMinBatchSize = 2;
constexpr size_t kMaxBatchSize = 128;

std::lock_guard<Latch> lock_structure(Tree& tree) {
  return std::lock_guard(tree.get_state().cache.get_structure_latch().get_reader_latch());
}

}  // namespace

std::unique_ptr<ConcurrentReader> ConcurrentReader::open(Tree& tree, Stage& stage,
                                                         std::optional<Txid> snapshot_txid) {
  TreeState& state = tree.get_state();
  const auto lock = lock_structure(tree);
  std::optional<PageNumber> root;
  if (snapshot_txid) {
    const auto snapshot = state.snapshots.find(*snapshot_txid);
    if (snapshot == state.snapshots.end()) return nullptr;
    root = snapshot->second->pointer.page_number;
  }
  const Txid txid = snapshot_txid.value_or(state.get_visible_root().txid);
  return std::unique_ptr<ConcurrentReader>(new ConcurrentReader(tree, stage, txid, root));
}

ConcurrentReader::~ConcurrentReader() {
  if (loader_) stage_.call_on_loop([loader = std::move(loader_)]() mutable { loader.reset(); });
}

std::optional<RecordView> ConcurrentReader::find_record(std::string_view key) {
  const auto structure_lock = lock_structure(tree_);
  LeafEnd leaf_end;
  Frame* const frame = find_leaf(key, leaf_end);
  if (frame == nullptr) {
    misses_.push_back({std::string(key)});
    return std::nullopt;
  }
  const std::lock_guard leaf_lock(frame->leaf_latch);
  const Page leaf = frame->get_page();
  const auto [index, is_match] = leaf.search_key(key);
  if (!is_match) return std::nullopt;
  return decode_record({key, copy_bytes(leaf.get_payload(index))});
}

void ConcurrentReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  for (size_t count = kMinBatchSize;; count = std::min(4 * count, kMaxBatchSize)) {
    Batch batch;
    if (!read_batch(begin, end, count, batch)) {
      return misses_.push_back({std::string(begin), std::string(end)});
    }
    if (!std::ranges::all_of(batch.records, visitor) || batch.next_key.empty()) return;
    begin = batch.next_key;
  }
}

Task<Status> ConcurrentReader::load_misses() {
  const bool was_on_thread = stage_.is_on_thread();
  co_await stage_.move_to_loop();
  const Status status = co_await load_pages();
  misses_.clear();
  arena_.release();
  if (was_on_thread) co_await stage_.move_to_thread();
  co_return status;
}

// The caller holds the structure latch. Returns nullptr if a page is not in memory.
Frame* ConcurrentReader::find_leaf(std::string_view key, LeafEnd& leaf_end) {
  TreeState& state = tree_.get_state();
  const PageCache& cache = state.cache;
  Frame* frame = cache.find_frame_concurrently(
      snapshot_root_.value_or(state.get_visible_root().pointer.page_number));
  // The level of a page is constant, so it needs no leaf latch.
  for (size_t level = frame ? frame->get_page().get_level() : 0; level > 0; --level) {
    cache.record_access(*frame);
    const Page page = frame->get_page();
    const size_t index = page.find_child_index(key);
    if (index + 1 < page.get_entry_count()) leaf_end = {frame, index + 1};
    frame = cache.find_frame_concurrently(page.get_child_number(index));
    if (frame == nullptr) return nullptr;
  }
  if (frame == nullptr) return nullptr;
  cache.prefetch_slots(*frame);
  cache.record_access(*frame);
  return frame;
}

// Returns false after a miss.
bool ConcurrentReader::read_batch(std::string_view begin, std::string_view end, size_t max_count,
                                  Batch& batch) {
  const auto structure_lock = lock_structure(tree_);
  LeafEnd leaf_end;
  Frame* const frame = find_leaf(begin, leaf_end);
  if (frame == nullptr) return false;
  const std::lock_guard leaf_lock(frame->leaf_latch);
  const Page leaf = frame->get_page();
  KeyBuffer key_buffer;
  for (size_t index = leaf.search_key(begin).index; index < leaf.get_entry_count(); ++index) {
    const auto [key, payload] = leaf.read_entry(index, key_buffer);
    if (!is_before_end(key, end)) return true;
    if (batch.records.size() == max_count) {
      batch.next_key = copy_bytes(key);
      return true;
    }
    batch.records.push_back(decode_record({copy_bytes(key), copy_bytes(payload)}));
  }
  if (leaf_end.frame == nullptr) return true;
  const std::string_view key = leaf_end.frame->get_page().read_key(leaf_end.index, key_buffer);
  if (is_before_end(key, end)) batch.next_key = copy_bytes(key);
  return true;
}

std::string_view ConcurrentReader::copy_bytes(std::string_view bytes) {
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

Task<Status> ConcurrentReader::load_pages() {
  if (loader_ == nullptr) {
    PinnedRoot root = snapshot_root_ ? tree_.pin_snapshot(txid_) : nullptr;
    QFS_ASSERT(root != nullptr || !snapshot_root_, "the snapshot was deleted: txid={}", txid_);
    loader_ = std::make_unique<TreeReader>(tree_, std::move(root));
  }
  co_return co_await run_read(*loader_, [this] {
    for (const auto& [key, scan_end] : misses_) {
      if (scan_end) {
        loader_->scan_records(key, *scan_end, [](const RecordView&) { return false; });
      } else {
        loader_->find_record(key);
      }
    }
    return Status();
  });
}

}  // namespace quorumfs::btree
