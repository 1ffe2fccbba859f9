#include "memory_tree.h"

namespace quorumfs::fs {

class MemoryTree::Source final : public btree::RecordSource {
 public:
  Source(MemoryTree& tree, const Records& records, Txid txid)
      : tree_(tree), records_(records), txid_(txid) {}

  Txid get_txid() const override { return txid_; }

  std::optional<btree::RecordView> find_record(std::string_view key) override {
    const auto record = records_.find(key);
    if (!check_loaded(key) || record == records_.end()) return std::nullopt;
    return btree::RecordView{record->first, record->second};
  }

  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override {
    std::string key;  // As in the real tree, a key is valid only while it is visited.
    for (auto record = records_.lower_bound(begin); record != records_.end(); ++record) {
      if (!end.empty() && record->first >= end) return;
      key = record->first;
      if (!check_loaded(key) || !visitor({key, record->second})) return;
    }
  }

  bool has_misses() const override { return !misses_.empty(); }

  Task<Status> load_misses() override {
    ++tree_.load_count_;
    for (const std::string& key : std::exchange(misses_, {})) is_loaded_[key] = true;
    co_return {};
  }

 private:
  bool check_loaded(std::string_view key) {
    if (tree_.miss_probability_ == 0) return true;
    const bool is_resident = !tree_.random_.draw_bool(tree_.miss_probability_);
    const bool is_loaded = is_loaded_.try_emplace(std::string(key), is_resident).first->second;
    if (!is_loaded) misses_.emplace_back(key);
    return is_loaded;
  }

  MemoryTree& tree_;
  const Records& records_;
  Txid txid_;
  std::map<std::string, bool> is_loaded_;
  std::vector<std::string> misses_;
};

std::unique_ptr<btree::RecordSource> MemoryTree::open_source(Txid snapshot) {
  if (snapshot == kNewestRoot) return std::make_unique<Source>(*this, records_, txid_);
  if (!snapshots_.contains(snapshot)) return nullptr;
  return std::make_unique<Source>(*this, snapshots_[snapshot], snapshot);
}

void MemoryTree::apply_changes(const btree::ChangeSet& change_set) {
  std::string_view previous_key;
  for (const auto& [key, value] : change_set.changes) {
    QFS_ASSERT(std::exchange(previous_key, key) < key);
    QFS_ASSERT(key.size() <= btree::kMaxKeySize &&
               value.value_or("").size() <= btree::kMaxValueSize);
    if (value) {
      records_[std::string(key)] = *value;
    } else {
      records_.erase(std::string(key));
    }
  }
  txid_ = change_set.txid;
  if (change_set.creates_snapshot) snapshots_[txid_] = records_;
  for (const Txid txid : change_set.deleted_snapshots) QFS_ASSERT(snapshots_.erase(txid) == 1);
}

}  // namespace quorumfs::fs
