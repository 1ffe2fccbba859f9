#include "btree/key_range.h"

#include <absl/strings/escaping.h>

namespace quorumfs::btree {

Status check_range(const KeyRange& range) {
  if (is_before_end(range.begin, range.end)) return {};
  return make_error(ErrorCode::invalid_argument, "empty key range: begin={} end={}",
                    absl::BytesToHexString(range.begin.substr(0, kMaxKeySize)),
                    absl::BytesToHexString(range.end.substr(0, kMaxKeySize)));
}

KeyRange intersect_ranges(const KeyRange& left, const KeyRange& right) {
  return {.begin = std::max(left.begin, right.begin),
          .end = reaches_end(left.end, right.end) ? right.end : left.end};
}

size_t find_end_index(const Page& page, std::string_view end) {
  return end.empty() ? page.get_entry_count() : page.search_key(end).index;
}

KeyRange get_child_range(const Page& page, size_t index, const std::string& page_end) {
  return {.begin = page.copy_key(index),
          .end = index + 1 < page.get_entry_count() ? page.copy_key(index + 1) : page_end};
}

}  // namespace quorumfs::btree
