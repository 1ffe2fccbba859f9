// Operations on key ranges and their exclusive ends, where an empty end is unbounded.
#pragma once

#include "btree/key_order.h"
#include "btree/page.h"

namespace quorumfs::btree {

inline bool is_before_end(std::string_view key, std::string_view end) {
  return end.empty() || compare_keys(key, end) < 0;
}

// True if `end` is at or after `other_end`.
inline bool reaches_end(std::string_view end, std::string_view other_end) {
  return end.empty() || !is_before_end(end, other_end);
}

// Fails with invalid_argument if `range` is empty.
Status check_range(const KeyRange& range);

KeyRange intersect_ranges(const KeyRange& left, const KeyRange& right);

// Returns the number of entries whose key is before `end`.
size_t find_end_index(const Page& page, std::string_view end);

// `page_end` is the end of the range of `page`.
KeyRange get_child_range(const Page& page, size_t index, const std::string& page_end);

}  // namespace quorumfs::btree
