#include "replication/cache/cache_reader.h"

#include "btree/key_range.h"

namespace quorumfs::replication {
namespace {

btree::RecordView to_view(const btree::DiffRecord& record) {
  return {record.key, record.value, record.txid};
}

}  // namespace

std::optional<btree::RecordView> CacheReader::find_record(std::string_view key) {
  const RecordRange* range = find_readable_range(key);
  if (range == nullptr) return std::nullopt;
  const size_t index = find_lower_bound(*range, key);
  if (index == range->records.size() || range->records[index].key != key) return std::nullopt;
  return to_view(range->records[index]);
}

void CacheReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  while (btree::is_before_end(begin, end)) {
    const RecordRange* range = find_readable_range(begin);
    if (range == nullptr) return;
    for (size_t index = find_lower_bound(*range, begin); index < range->records.size(); ++index) {
      const btree::DiffRecord& record = range->records[index];
      if (!btree::is_before_end(record.key, end) || !visitor(to_view(record))) return;
    }
    if (range->keys.end.empty()) return;
    begin = range->keys.end;
  }
}

Task<Status> CacheReader::load_misses() {
  if (!pin_.is_linked()) cache_.add_pin(pin_);
  return filler_->load_ranges(std::exchange(missed_keys_, {}));
}

const RecordRange* CacheReader::find_readable_range(std::string_view key) {
  const auto [state, range] =
      filler_ != nullptr ? cache_.find_range(key) : cache_.find_shared_range(key);
  if (state == RangeCache::State::readable) return range;
  missed_keys_.emplace_back(key);
  return nullptr;
}

}  // namespace quorumfs::replication
