#include "btree/diff_receiver.h"

#include <algorithm>

#include "btree/leaf_editor.h"
#include "btree/range_digest.h"

namespace quorumfs::btree {
namespace {

// The work between two yields, in records. Visiting a leaf counts as kLeafCost records.
constexpr size_t kMaxSliceCost = 2048;
constexpr size_t kLeafCost = 64;

std::span<const DiffRecord> select_records(std::span<const DiffRecord> records,
                                           const KeyRange& range) {
  const auto find_bound = [&](const std::string& key) {
    return std::ranges::lower_bound(records, key, {}, &DiffRecord::key);
  };
  return {find_bound(range.begin), range.end.empty() ? records.end() : find_bound(range.end)};
}

// Applies the part of `diff` in `range`, which lies within one leaf. Returns the record count.
//
// The whole leaf takes the stamps. They are upper bounds, so this is as safe as splitting the leaf
// at the bounds of `range`, and it keeps pages full. A leaf in which the sender has neither written
// nor deleted a record stays shared with the snapshots.
size_t edit_leaf(TreeState& state, const DiffRange& diff, KeyListReader& survivors,
                 const KeyRange& range) {
  const auto records = select_records(diff.records, range);
  if (records.empty() && !diff.lists_all_keys) return 0;
  LeafEditor editor(state);
  if (diff.max_txid > 0) editor.raise_stamps(range.begin, diff.max_txid, diff.deletion_txid);
  if (diff.lists_all_keys) {
    editor.erase_records(range, [&](std::string_view key) {
      return !survivors.seek_key(key) &&
             !std::ranges::binary_search(records, key, {}, &DiffRecord::key);
    });
  }
  for (const DiffRecord& record : records) {
    editor.put_record({record.key, record.value, record.txid});
  }
  return records.size();
}

// Starts to read the leaves that `diffs` change. Each range is one leaf of the sender, so its
// bounds lead to most of them.
void prefetch_leaves(TreeState& state, PageLoader& loader, std::span<const DiffRange> diffs) {
  HeadPath path(state);
  for (const DiffRange& diff : diffs.first(std::min(diffs.size(), kMaxDiffRangeCount))) {
    std::ignore = path.descend_to_leaf(loader, diff.range.begin);
    if (!diff.range.end.empty()) std::ignore = path.descend_to_leaf(loader, diff.range.end);
  }
}

// Applies `diffs` to the head, one leaf at a time.
Task<Status> edit_ranges(TreeState& state, std::span<const DiffRange> diffs) {
  PageLoader prefetcher(state.cache);
  QFS_CO_TRY(
      co_await prefetcher.run_until_loaded([&] { prefetch_leaves(state, prefetcher, diffs); }));
  size_t slice_cost = 0;
  for (const DiffRange& diff : diffs) {
    KeyRange remaining = diff.range;
    KeyListReader survivors(diff.surviving_keys);
    while (is_before_end(remaining.begin, remaining.end)) {
      if (slice_cost >= kMaxSliceCost) {
        slice_cost = 0;
        co_await state.runtime.yield();
      }
      co_await state.writer.wait_for_capacity();
      PageLoader loader(state.cache);
      HeadPath path(state);
      while (!path.descend_to_leaf(loader, remaining.begin)) {
        QFS_CO_TRY(co_await loader.load_misses());
      }
      KeyBuffer key_buffer;
      const KeyRange part =
          intersect_ranges(remaining, {.end = std::string(path.read_end_key(key_buffer))});
      slice_cost += kLeafCost + edit_leaf(state, diff, survivors, part);
      if (part.end.empty()) break;
      remaining.begin = part.end;
    }
  }
  co_return {};
}

}  // namespace

DiffReceiver::DiffReceiver(Tree& tree, DiffBase base)
    : tree_(tree), state_(tree.get_state()), base_(base) {
  QFS_ASSERT(!state_.receiver_base);
  state_.receiver_base = state_.history.pin_head();
  if (base != DiffBase::current_root) {
    state_.history.clear_head();
    dropped_snapshots_ = tree.list_snapshots();
  }
  min_target_txid_ = get_txid();
  state_.writer.set_write_behind(true);
}

DiffReceiver::~DiffReceiver() {
  if (is_committed_) return;
  state_.writer.set_write_behind(false);
  state_.history.revert_head(std::exchange(state_.receiver_base, nullptr));
}

Txid DiffReceiver::get_txid() const { return state_.history.get_head().txid; }

Task<Status> DiffReceiver::apply_batch(const DiffBatch& batch) {
  QFS_ASSERT(!is_committed_);
  QFS_CO_TRY(validate_batch(batch));
  if (batch.base_txid > get_txid() || batch.target_txid < get_txid()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "diff batch does not span receiver_txid={}: base_txid={} target_txid={}",
                         get_txid(), batch.base_txid, batch.target_txid);
  }
  is_stage_finished_ = false;
  min_target_txid_ = std::max(min_target_txid_, get_range_stamp(batch));
  co_return co_await edit_ranges(state_, batch.ranges);
}

Task<Result<Digest>> DiffReceiver::compute_range_digest(KeyRange range) {
  co_return co_await btree::compute_range_digest(tree_, state_.history.pin_head(), range);
}

Status DiffReceiver::finish_stage(Txid txid, Digest expected_digest) {
  QFS_ASSERT(!is_committed_);
  Root& head = state_.history.get_head();
  if (txid < min_target_txid_) {
    return make_error(ErrorCode::invalid_argument, "diff target was lowered: txid={} min_txid={}",
                      txid, min_target_txid_);
  }
  if (head.get_digest() != expected_digest) {
    return make_error(ErrorCode::corruption,
                      "digest mismatch after diff: txid={} expected_digest={} actual_digest={}",
                      txid, to_string(expected_digest), to_string(head.get_digest()));
  }
  head.txid = min_target_txid_ = txid;
  is_stage_finished_ = true;
  return {};
}

void DiffReceiver::retain_snapshot() {
  QFS_ASSERT(is_stage_finished_ && !is_committed_);
  retained_snapshots_.push_back(state_.history.pin_head());
}

void DiffReceiver::drop_snapshot(Txid txid) {
  std::erase_if(retained_snapshots_, [&](const PinnedRoot& root) { return root->txid == txid; });
  dropped_snapshots_.push_back(txid);
}

void DiffReceiver::commit() {
  QFS_ASSERT(is_stage_finished_ && !is_committed_);
  is_committed_ = true;
  for (const Txid txid : dropped_snapshots_) state_.snapshots.erase(txid);
  for (const PinnedRoot& root : retained_snapshots_) state_.snapshots[root->txid] = root;
  retained_snapshots_.clear();
  state_.receiver_base.reset();
  if (base_ == DiffBase::damaged_tree) {
    state_.reset_generation = state_.history.discard_cleared_roots();
  }
  state_.writer.set_write_behind(false);
}

}  // namespace quorumfs::btree
