#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

namespace quorumfs::replication {

// A union of half-open ranges. Ranges that overlap or touch are stored as one.
template <typename Key>
class RangeSet {
 public:
  void add_range(Key begin, Key end) {
    if (!(begin < end)) return;
    auto range = begins_by_end_.lower_bound(begin);
    while (range != begins_by_end_.end() && !(end < range->second)) {
      begin = std::min(begin, range->second);
      end = std::max(end, range->first);
      range = begins_by_end_.erase(range);
    }
    begins_by_end_.emplace_hint(range, end, begin);
  }

  // Returns the lowest key from `key` on that no range contains.
  Key find_gap(Key key) const {
    const auto range = begins_by_end_.upper_bound(key);
    return range == begins_by_end_.end() || key < range->second ? key : range->first;
  }

  bool contains(Key key) const { return find_gap(key) != key; }
  size_t get_range_count() const { return begins_by_end_.size(); }

 private:
  absl::btree_map<Key, Key> begins_by_end_;
};

}  // namespace quorumfs::replication
