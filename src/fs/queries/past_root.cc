#include "fs/queries/past_root.h"

#include "btree/page.h"
#include "btree/range_digest.h"
#include "fs/schema/key.h"

namespace quorumfs::fs {
namespace {

// Records that are hashed between two yields.
constexpr size_t kSliceRecordCount = 256;

// Abseil can be built with a string_view of its own.
absl::string_view make_lookup_key(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

std::optional<btree::RecordView> PastRoot::Change::get_record(std::string_view key) const {
  if (!value) return std::nullopt;
  return btree::RecordView{key, *value, txid};
}

void PastRoot::add_changes(const btree::ChangeSet& change_set) {
  QFS_ASSERT(change_set.txid == txid_ + 1, "txid={} root_txid={}", change_set.txid, txid_);
  txid_ = change_set.txid;
  const Key prefix(KeySpace::inode);
  for (const auto& [key, value] : change_set.changes) {
    if (!key.starts_with(prefix)) continue;
    changes_[std::string(key)] = {std::optional<std::string>(value), txid_};
  }
}

Task<Result<Digest>> PastRoot::compute_range_digest(Runtime& runtime, btree::Tree& tree,
                                                    btree::KeyRange range) const {
  Digest digest = QFS_CO_TRY(co_await btree::compute_range_digest(tree, root_, range));
  const auto hash_record = [](const std::optional<btree::RecordView>& record) {
    return record ? btree::hash_record(*record) : Digest();
  };
  size_t record_count = 0;
  const auto end = changes_.lower_bound(range.end);
  for (auto change = changes_.lower_bound(range.begin); change != end; ++change) {
    const std::string& key = change->first;
    btree::TreeReader reader(tree, root_);
    digest -= QFS_CO_TRY(co_await btree::run_read(
        reader, [&]() -> Result<Digest> { return hash_record(reader.find_record(key)); }));
    digest += hash_record(change->second.get_record(key));
    if (++record_count % kSliceRecordCount == 0) co_await runtime.yield();
  }
  co_return digest;
}

std::optional<btree::RecordView> PastRootReader::find_record(std::string_view key) {
  const auto change = root_.changes_.find(make_lookup_key(key));
  if (change == root_.changes_.end()) return tree_reader_.find_record(key);
  return change->second.get_record(key);
}

void PastRootReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  scan_keys(begin, end, [&](std::string_view, const std::optional<btree::RecordView>& record) {
    return !record || visitor(*record);
  });
}

void PastRootReader::scan_keys(std::string_view begin, std::string_view end, KeyVisitor visitor) {
  const auto& changes = root_.changes_;
  auto change = changes.lower_bound(make_lookup_key(begin));
  bool is_active = true;
  const auto visit_changes_before = [&](std::string_view bound) {
    for (; is_active && change != changes.end(); ++change) {
      if (!bound.empty() && change->first >= bound) return;
      is_active = visitor(change->first, change->second.get_record(change->first));
    }
  };
  tree_reader_.scan_records(begin, end, [&](const btree::RecordView& record) {
    visit_changes_before(record.key);
    const bool is_changed = change != changes.end() && change->first == record.key;
    if (is_active && !is_changed) is_active = visitor(record.key, record);
    return is_active;
  });
  if (!has_misses()) visit_changes_before(end);
}

}  // namespace quorumfs::fs
