#include "btree/leaf_editor.h"

#include <mutex>

#include "base/log.h"

namespace quorumfs::btree {
namespace {

// Beyond this, an underfull leaf waits for the next deletion from it or from a sibling.
constexpr size_t kMaxDeferredMergeCount = 1024;

// Merging changes no record, so a transaction does not wait for the siblings to be read.
Task<> run_deferred_merge(TreeState& state, std::string key) {
  PageLoader loader(state.cache);
  const Status status =
      co_await loader.run_until_loaded([&] { HeadPath(state).merge_pages(loader, key); });
  if (!status) QFS_LOG(warning, "cannot merge underfull tree pages: {}", status.error());
  --state.deferred_merge_count;
  state.schedule_background_work();
}

}  // namespace

LeafEditor::~LeafEditor() {
  close_leaf();
  state_.schedule_background_work();
}

void LeafEditor::put_record(const RecordView& record) {
  open_leaf(record.key);
  Page leaf = get_writable_leaf();
  change_.max_txid = std::max(change_.max_txid, record.txid);
  change_.digest += hash_record(record);
  PayloadBuffer payload_buffer;
  const PageEntry entry{record.key, encode_payload(record, payload_buffer)};
  const auto [index, is_match] = leaf.search_key(record.key);
  const std::string_view old_payload = is_match ? leaf.get_payload(index) : "";
  if (is_match) change_.digest -= hash_record(decode_record({record.key, old_payload}));
  std::unique_lock lock(get_leaf_latch());
  if (is_match) {
    if (entry.payload.size() <= old_payload.size()) {
      has_shrunk_ |= entry.payload.size() < old_payload.size();
      return leaf.overwrite_payload(index, entry.payload);
    }
    leaf.erase_entry(index);
  }
  if (leaf.insert_entry(index, entry)) return;
  lock.unlock();
  update_pointers();
  path_.insert_overflow(path_.get_depth(), index, {&entry, 1});
  is_open_ = false;
}

void LeafEditor::delete_record(std::string_view key, Txid txid) {
  open_leaf(key);
  const auto [index, is_match] = path_.get_last_page().search_key(key);
  if (!is_match) return;
  erase_entry(index, key);
  add_summary(change_, {.max_txid = txid, .deletion_txid = txid});
}

void LeafEditor::raise_stamps(std::string_view key, Txid max_txid, Txid deletion_txid) {
  open_leaf(key);
  get_writable_leaf();
  add_summary(change_, {.max_txid = max_txid, .deletion_txid = deletion_txid});
}

void LeafEditor::erase_records(const KeyRange& range,
                               absl::FunctionRef<bool(std::string_view)> predicate) {
  open_leaf(range.begin);
  KeyBuffer key_buffer;
  size_t index = path_.get_last_page().search_key(range.begin).index;
  while (index < path_.get_last_page().get_entry_count()) {
    const std::string_view key = path_.get_last_page().read_key(index, key_buffer);
    if (!is_before_end(key, range.end)) return;
    if (predicate(key)) {
      erase_entry(index, key);
    } else {
      ++index;
    }
  }
}

void LeafEditor::open_leaf(std::string_view key) {
  if (is_open_ && is_before_end(key, end_key_)) return;
  close_leaf();
  PageLoader loader(state_.cache);
  QFS_ASSERT(path_.descend_to_leaf(loader, key));
  is_open_ = true;
  is_writable_ = has_shrunk_ = false;
  first_key_ = key;
  end_key_ = path_.read_end_key(end_key_buffer_);
}

Page LeafEditor::get_writable_leaf() {
  if (!std::exchange(is_writable_, true)) path_.make_writable(path_.get_depth());
  return path_.get_last_page();
}

void LeafEditor::erase_entry(size_t index, std::string_view key) {
  Page leaf = get_writable_leaf();
  change_.digest -= hash_record(decode_record({key, leaf.get_payload(index)}));
  const std::lock_guard lock(get_leaf_latch());
  leaf.erase_entry(index);
  has_shrunk_ = true;
}

void LeafEditor::update_pointers() {
  if (is_writable_) path_.propagate_summary(std::exchange(change_, {}));
}

void LeafEditor::close_leaf() {
  if (!std::exchange(is_open_, false)) return;
  update_pointers();
  if (!has_shrunk_ || !path_.is_underfull(path_.get_last_page())) return;
  PageLoader loader(state_.cache);
  path_.merge_pages(loader, first_key_);
  if (loader.has_misses() && state_.deferred_merge_count < kMaxDeferredMergeCount) {
    ++state_.deferred_merge_count;
    state_.tasks.spawn(run_deferred_merge(state_, std::string(first_key_)));
  }
}

}  // namespace quorumfs::btree
