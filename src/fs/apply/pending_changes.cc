#include "fs/apply/pending_changes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <span>

#include "base/checksum.h"
#include "btree/key_range.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kKeysPerFilterWord = 4;

// A key has two bits in one word of a filter. The low bits of its hash select the word.
uint64_t get_filter_bits(size_t key_hash) {
  return uint64_t{1} << (key_hash >> 58) | uint64_t{1} << (key_hash >> 52 & 63);
}

auto find_lower_bound(const btree::ChangeSet& change_set, std::string_view key) {
  return std::ranges::lower_bound(change_set.changes, key, {}, &btree::RecordChange::key);
}

// Visits the changes of several ChangeSets in key order, and of each key only the newest.
class ChangeMerger {
 public:
  // Call it for the oldest first.
  void add_range(const btree::ChangeSet& change_set, std::string_view begin, std::string_view end) {
    const std::span changes(find_lower_bound(change_set, begin), change_set.changes.end());
    if (changes.empty() || !btree::is_before_end(changes.front().key, end)) return;
    cursors_.push_back({changes, change_set.txid});
    select_cursor();
  }

  // Returns nullptr after the last change, which may lie beyond the range.
  const btree::RecordChange* get_change() const {
    return cursors_.empty() ? nullptr : &cursors_[index_].changes.front();
  }
  Txid get_txid() const { return cursors_[index_].txid; }

  void skip_key() {
    const std::string_view key = get_change()->key;
    for (auto cursor = cursors_.begin(); cursor != cursors_.end();) {
      if (cursor->changes.front().key == key) cursor->changes = cursor->changes.subspan(1);
      cursor = cursor->changes.empty() ? cursors_.erase(cursor) : cursor + 1;
    }
    select_cursor();
  }

 private:
  struct Cursor {
    std::span<const btree::RecordChange> changes;  // Never empty.
    Txid txid = 0;
  };

  void select_cursor() {
    index_ = 0;
    for (size_t index = 1; index < cursors_.size(); ++index) {
      if (cursors_[index].changes.front().key <= get_change()->key) index_ = index;
    }
  }

  absl::InlinedVector<Cursor, 4> cursors_;
  size_t index_ = 0;
};

}  // namespace

void PendingChanges::Layer::build_filter() {
  filter_.resize(std::bit_ceil(change_set_.changes.size() / kKeysPerFilterWord + 1));
  for (const btree::RecordChange& change : change_set_.changes) {
    const size_t hash = compute_checksum(change.key);
    filter_[hash & (filter_.size() - 1)] |= get_filter_bits(hash);
  }
}

const btree::RecordChange* PendingChanges::Layer::find_change(std::string_view key,
                                                              size_t key_hash) {
  if (filter_.empty()) build_filter();
  const uint64_t bits = get_filter_bits(key_hash);
  if ((filter_[key_hash & (filter_.size() - 1)] & bits) != bits) return nullptr;
  const auto change = find_lower_bound(change_set_, key);
  return change != change_set_.changes.end() && change->key == key ? &*change : nullptr;
}

class PendingChanges::Source final : public btree::RecordSource {
 public:
  Source(std::deque<Layer>& layers, std::unique_ptr<btree::RecordSource> tree)
      : layers_(layers), tree_(std::move(tree)) {}

  Txid get_txid() const override {
    return layers_.empty() ? tree_->get_txid() : layers_.back().get_change_set().txid;
  }
  bool has_misses() const override { return tree_->has_misses(); }
  Task<Status> load_misses() override { return tree_->load_misses(); }

  std::optional<btree::RecordView> find_record(std::string_view key) override {
    const size_t hash = compute_checksum(key);
    for (auto layer = layers_.rbegin(); layer != layers_.rend(); ++layer) {
      const btree::RecordChange* change = layer->find_change(key, hash);
      if (change == nullptr) continue;
      if (!change->value) return std::nullopt;
      return btree::RecordView{key, *change->value, layer->get_change_set().txid};
    }
    return tree_->find_record(key);
  }

  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override {
    ChangeMerger merger;
    for (const Layer& layer : layers_) merger.add_range(layer.get_change_set(), begin, end);
    bool is_active = true;
    const auto visit_changes_before = [&](std::string_view bound) {
      for (; is_active && merger.get_change() != nullptr; merger.skip_key()) {
        const auto& [key, value] = *merger.get_change();
        if (!btree::is_before_end(key, bound)) return;
        if (value) is_active = visitor({key, *value, merger.get_txid()});
      }
    };
    tree_->scan_records(begin, end, [&](const btree::RecordView& record) {
      visit_changes_before(record.key);
      const btree::RecordChange* change = merger.get_change();
      if (is_active && (change == nullptr || change->key != record.key))
        is_active = visitor(record);
      return is_active;
    });
    if (!has_misses()) visit_changes_before(end);
  }

 private:
  std::deque<Layer>& layers_;
  const std::unique_ptr<btree::RecordSource> tree_;
};

void PendingChanges::pop_changes(Txid tree_txid) {
  while (!layers_.empty() && layers_.front().get_change_set().txid <= tree_txid)
    layers_.pop_front();
}

std::unique_ptr<btree::RecordSource> PendingChanges::open_source(
    std::unique_ptr<btree::RecordSource> tree) {
  if (layers_.empty()) return tree;
  return std::make_unique<Source>(layers_, std::move(tree));
}

}  // namespace quorumfs::fs
