#include "btree/diff_producer.h"

#include "btree/key_range.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

// Changed siblings that are read together with a page that missed. More would delay the log's
// writes.
constexpr size_t kPrefetchCount = 8;
// The leaves between two yields: about 0.1 ms.
constexpr size_t kMaxSliceSize = 128 * kKiB;
// Approximate encoded sizes, without keys and values.
constexpr size_t kRangeOverhead = 16;
constexpr size_t kRecordOverhead = 7;

// Fills one batch. A walk that stops at a miss or after a slice continues after the last emitted
// leaf.
class BatchBuilder {
 public:
  BatchBuilder(TreeState& state, const Root& root, const DiffOptions& options,
               DiffStatistics& statistics)
      : loader_(state.cache),
        root_(root),
        options_(options),
        statistics_(statistics),
        // From base 0 each leaf adds about its own size, so more would not fit in the batch.
        prefetch_count_(
            options.base_txid > 0
                ? kPrefetchCount
                : std::min(kPrefetchCount, options.max_batch_size / state.cache.get_page_size())),
        batch_{.base_txid = options.base_txid,
               .target_txid = root.txid,
               .covered_range = options.range} {}

  PageLoader& get_loader() { return loader_; }

  bool has_leaves() const { return !batch_.ranges.empty(); }
  bool is_finished() const { return batch_.is_last || is_full(); }

  void walk_tree() {
    slice_size_ = 0;
    const std::string begin =
        batch_.ranges.empty() ? options_.range.begin : batch_.ranges.back().range.end;
    batch_.is_last = !is_changed(root_.pointer) || walk_page(root_.pointer, {}, begin);
  }

  DiffBatch take_batch() {
    if (!batch_.ranges.empty()) {
      KeyRange& covered = batch_.covered_range;
      covered.begin = std::min(covered.begin, batch_.ranges.front().range.begin);
      const std::string& last_end = batch_.ranges.back().range.end;
      if (!batch_.is_last || reaches_end(last_end, covered.end)) covered.end = last_end;
    }
    statistics_.byte_count += batch_size_;
    return std::move(batch_);
  }

 private:
  bool is_after_base(Txid txid) const {
    return options_.base_txid == 0 || txid > options_.base_txid;
  }
  bool is_changed(const PagePointer& pointer) const { return is_after_base(pointer.max_txid); }
  bool is_full() const {
    return !batch_.ranges.empty() &&
           (batch_size_ >= options_.max_batch_size || batch_.ranges.size() >= kMaxDiffRangeCount);
  }

  // Walks the part of `page_range` from `begin`. Returns false if it stopped before the end.
  bool walk_page(const PagePointer& pointer, const KeyRange& page_range, std::string_view begin) {
    if (is_full() || slice_size_ >= kMaxSliceSize) return false;
    Frame* const frame = loader_.find_frame(pointer);
    if (frame == nullptr) return false;
    const Page page = frame->get_page();
    if (page.is_leaf()) {
      emit_leaf(page, pointer, page_range);
    } else if (!walk_children(page, page_range, begin)) {
      return false;
    }
    ++statistics_.page_count;
    return true;
  }

  bool walk_children(const Page& page, const KeyRange& page_range, std::string_view begin) {
    const size_t end_index = find_end_index(page, options_.range.end);
    for (size_t index = begin > page_range.begin ? page.find_child_index(begin) : 0;
         index < end_index; ++index) {
      const PagePointer child = page.get_child(index);
      if (!is_changed(child)) continue;
      if (walk_page(child, get_child_range(page, index, page_range.end), begin)) continue;
      if (loader_.has_misses() && page.get_level() == 1) {
        prefetch_leaves(page, index + 1, end_index);
      }
      return false;
    }
    return true;
  }

  void prefetch_leaves(const Page& page, size_t index, size_t end_index) {
    for (size_t count = 0; index < end_index && count < prefetch_count_; ++index) {
      if (!is_changed(page.get_child(index))) continue;
      loader_.find_frame(page.get_child(index));
      ++count;
    }
  }

  void emit_leaf(const Page& leaf, const PagePointer& pointer, const KeyRange& leaf_range) {
    slice_size_ += leaf.get_size();
    DiffRange& diff = batch_.ranges.emplace_back();
    diff.range =
        options_.widens_to_leaves ? leaf_range : intersect_ranges(leaf_range, options_.range);
    diff.max_txid = std::min(pointer.max_txid, root_.txid);
    diff.deletion_txid = std::min(pointer.deletion_txid, root_.txid);
    diff.lists_all_keys = is_after_base(diff.deletion_txid);
    batch_size_ += kRangeOverhead + diff.range.begin.size() + diff.range.end.size();

    KeyListWriter survivors(diff.surviving_keys);
    KeyBuffer key_buffer;
    const size_t end_index = find_end_index(leaf, diff.range.end);
    for (size_t index = leaf.search_key(diff.range.begin).index; index < end_index; ++index) {
      const RecordView record = decode_record({.payload = leaf.get_payload(index)});
      if (is_after_base(record.txid)) {
        diff.records.push_back({leaf.copy_key(index), std::string(record.value), record.txid});
        const size_t record_size = diff.records.back().key.size() + record.value.size();
        statistics_.record_byte_count += record_size;
        batch_size_ += kRecordOverhead + record_size;
      } else if (diff.lists_all_keys) {
        survivors.append_key(leaf.read_key(index, key_buffer));
        ++statistics_.surviving_key_count;
      }
    }
    statistics_.record_count += diff.records.size();
    batch_size_ += diff.surviving_keys.bytes.size();
  }

  PageLoader loader_;
  const Root& root_;
  const DiffOptions& options_;
  DiffStatistics& statistics_;
  const size_t prefetch_count_;
  DiffBatch batch_;
  size_t batch_size_ = 0;
  size_t slice_size_ = 0;
};

}  // namespace

DiffProducer::DiffProducer(Tree& tree, PinnedRoot root, DiffOptions options)
    : state_(tree.get_state()), root_(std::move(root)), options_(std::move(options)) {}

Task<Result<DiffBatch>> DiffProducer::produce_batch() {
  QFS_ASSERT(!is_finished_);
  QFS_CO_TRY(check_range(options_.range));
  BatchBuilder builder(state_, *root_, options_, statistics_);
  while (true) {
    const Status status =
        co_await state_.read_pinned_root(root_, builder.get_loader(), [&] { builder.walk_tree(); });
    // The batch ends before a damaged page, since other nodes may lack the leaves that precede it.
    if (status.has_error(ErrorCode::corruption) && builder.has_leaves()) break;
    QFS_CO_TRY(status);
    if (builder.is_finished()) break;
    co_await state_.runtime.yield();
  }
  DiffBatch batch = builder.take_batch();
  is_finished_ = batch.is_last;
  options_.range.begin = batch.covered_range.end;
  co_return batch;
}

}  // namespace quorumfs::btree
