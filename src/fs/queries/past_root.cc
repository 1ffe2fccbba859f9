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

std::optional<btree::RecordView> ChangeIndex::Version::get_record(std::string_view key) const {
  if (!value) return std::nullopt;
  return btree::RecordView{key, *value, txid};
}

void ChangeIndex::add_changes(const btree::ChangeSet& change_set) {
  QFS_ASSERT(change_set.txid == txid_ + 1, "txid={} index_txid={}", change_set.txid, txid_);
  txid_ = change_set.txid;
  const Key end = Key(KeySpace::inode).get_prefix_end();
  for (const auto& [key, value] : change_set.changes) {
    if (key >= std::string_view(end)) break;
    changes_[make_lookup_key(key)].push_back({std::optional<std::string>(value), txid_});
    memory_size_ += sizeof(std::string) + sizeof(Versions) + key.size() + value.value_or("").size();
  }
}

const ChangeIndex::Version* ChangeIndex::find_version(const Versions& versions, Txid txid) {
  const auto* later = std::ranges::upper_bound(versions, txid, {}, &Version::txid);
  return later == versions.begin() ? nullptr : std::prev(later);
}

PastRoot::PastRoot(std::shared_ptr<const ChangeIndex> index, Txid txid)
    : index_(std::move(index)), txid_(txid) {
  QFS_ASSERT(index_->root_->txid <= txid && txid <= index_->txid_,
             "txid={} root_txid={} index_txid={}", txid, index_->root_->txid, index_->txid_);
}

Task<Result<Digest>> PastRoot::compute_range_digest(Runtime& runtime, btree::Tree& tree,
                                                    btree::KeyRange range) const {
  Digest digest = QFS_CO_TRY(co_await btree::compute_range_digest(tree, get_base_root(), range));
  const auto hash_record = [](const std::optional<btree::RecordView>& record) {
    return record ? btree::hash_record(*record) : Digest();
  };
  const auto& changes = index_->changes_;
  size_t record_count = 0;
  // The index may grow at each suspension, which invalidates its iterators.
  for (auto change = changes.lower_bound(range.begin);
       change != changes.end() && change->first < range.end;) {
    const std::string key = change->first;
    if (const auto* version = ChangeIndex::find_version(change->second, txid_)) {
      digest += hash_record(version->get_record(key));
      btree::TreeReader reader(tree, get_base_root());
      digest -= QFS_CO_TRY(co_await btree::run_read(
          reader, [&]() -> Result<Digest> { return hash_record(reader.find_record(key)); }));
    }
    if (++record_count % kSliceRecordCount == 0) co_await runtime.yield();
    change = changes.upper_bound(key);
  }
  co_return digest;
}

std::optional<btree::RecordView> PastRootReader::find_record(std::string_view key) {
  const auto& changes = root_.index_->changes_;
  if (const auto change = changes.find(make_lookup_key(key)); change != changes.end()) {
    const auto* version = ChangeIndex::find_version(change->second, root_.txid_);
    if (version != nullptr) return version->get_record(key);
  }
  return tree_reader_.find_record(key);
}

void PastRootReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  scan_keys(begin, end, [&](std::string_view, const std::optional<btree::RecordView>& record) {
    return !record || visitor(*record);
  });
}

void PastRootReader::scan_keys(std::string_view begin, std::string_view end, KeyVisitor visitor) {
  const auto& changes = root_.index_->changes_;
  auto change = changes.lower_bound(make_lookup_key(begin));
  bool is_active = true;
  const auto find_version = [&] { return ChangeIndex::find_version(change->second, root_.txid_); };
  const auto visit_changes_before = [&](std::string_view bound) {
    for (; is_active && change != changes.end(); ++change) {
      if (!bound.empty() && change->first >= bound) return;
      if (const auto* version = find_version()) {
        is_active = visitor(change->first, version->get_record(change->first));
      }
    }
  };
  tree_reader_.scan_records(begin, end, [&](const btree::RecordView& record) {
    visit_changes_before(record.key);
    const bool is_changed =
        change != changes.end() && change->first == record.key && find_version() != nullptr;
    if (is_active && !is_changed) is_active = visitor(record.key, record);
    return is_active;
  });
  if (!has_misses()) visit_changes_before(end);
}

}  // namespace quorumfs::fs
