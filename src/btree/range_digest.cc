#include "btree/range_digest.h"

#include "btree/key_range.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

Digest sum_digests(const std::vector<RangeDigest>& parts) {
  Digest digest;
  for (const RangeDigest& part : parts) digest += part.digest;
  return digest;
}

Digest hash_leaf_range(const Page& leaf, const KeyRange& range) {
  Digest digest;
  KeyBuffer key_buffer;
  const size_t end_index = find_end_index(leaf, range.end);
  for (size_t index = leaf.search_key(range.begin).index; index < end_index; ++index) {
    digest += hash_record(leaf.read_record(index, key_buffer));
  }
  return digest;
}

// `range` lies within the page's range, which ends at `page_end`.
std::vector<RangeDigest> split_page_range(PageLoader& loader, const PagePointer& pointer,
                                          const std::string& page_end, const KeyRange& range) {
  Frame* const frame = loader.find_frame(pointer);
  if (frame == nullptr) return {};
  const Page page = frame->get_page();
  if (page.is_leaf()) return {{range, hash_leaf_range(page, range)}};

  std::vector<RangeDigest> parts;
  const size_t end_index = find_end_index(page, range.end);
  for (size_t index = page.find_child_index(range.begin); index < end_index; ++index) {
    const PagePointer child = page.get_child(index);
    const KeyRange child_range = get_child_range(page, index, page_end);
    RangeDigest part{intersect_ranges(child_range, range), child.digest};
    if (part.range == range) return split_page_range(loader, child, child_range.end, range);
    if (part.range != child_range) {
      part.digest = sum_digests(split_page_range(loader, child, child_range.end, part.range));
    }
    parts.push_back(std::move(part));
  }
  return parts;
}

}  // namespace

Task<Result<Digest>> compute_range_digest(Tree& tree, PinnedRoot root, KeyRange range) {
  const auto parts = QFS_CO_TRY(co_await split_range(tree, root, range));
  co_return sum_digests(parts);
}

Task<Result<std::vector<RangeDigest>>> split_range(Tree& tree, PinnedRoot root, KeyRange range) {
  QFS_CO_TRY(check_range(range));
  TreeState& state = tree.get_state();
  PageLoader loader(state.cache);
  std::vector<RangeDigest> parts;
  QFS_CO_TRY(co_await state.read_pinned_root(
      root, loader, [&] { parts = split_page_range(loader, root->pointer, {}, range); }));
  co_return parts;
}

}  // namespace quorumfs::btree
