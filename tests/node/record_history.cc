#include "record_history.h"

namespace quorumfs::node {
namespace {

class HistorySource final : public btree::RecordSource {
 public:
  HistorySource(const RecordHistory::Records& records, Txid txid)
      : records_(records), txid_(txid) {}

  Txid get_txid() const override { return txid_; }

  std::optional<btree::RecordView> find_record(std::string_view key) override {
    const auto record = records_.find(key);
    return record == records_.end() ? std::nullopt : find_version(*record);
  }

  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override {
    for (auto record = records_.lower_bound(begin);
         record != records_.end() && (end.empty() || record->first < end); ++record) {
      const std::optional<btree::RecordView> view = find_version(*record);
      if (view.has_value() && !visitor(*view)) return;
    }
  }

  bool has_misses() const override { return false; }
  Task<Status> load_misses() override { co_return {}; }

 private:
  std::optional<btree::RecordView> find_version(
      const RecordHistory::Records::value_type& record) const {
    const auto next = record.second.upper_bound(txid_);
    if (next == record.second.begin()) return std::nullopt;
    const auto& [txid, value] = *std::prev(next);
    if (!value.has_value()) return std::nullopt;
    return btree::RecordView{record.first, *value, txid};
  }

  const RecordHistory::Records& records_;
  const Txid txid_;
};

}  // namespace

void RecordHistory::apply_changes(const btree::ChangeSet& change_set) {
  txid_ = change_set.txid;
  for (const btree::RecordChange& change : change_set.changes) {
    records_[std::string(change.key)][txid_] = change.value;
  }
}

std::unique_ptr<btree::RecordSource> RecordHistory::open_source(Txid txid) const {
  return std::make_unique<HistorySource>(records_, txid == 0 ? txid_ : txid);
}

}  // namespace quorumfs::node
