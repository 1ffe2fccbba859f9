#include "btree/head_path.h"

#include <algorithm>
#include <mutex>

namespace quorumfs::btree {
namespace {

// Redistribution fills a page to this size, which leaves room for its records to grow.
size_t get_target_size(size_t page_size) { return page_size * 15 / 16; }

// A rebuilt page above this size would soon need another rebuild.
size_t get_max_rebuilt_size(size_t page_size) { return page_size * 31 / 32; }

// A page below this size takes entries from a sibling.
size_t get_max_merged_size(size_t page_size) { return page_size * 3 / 4; }

// Returns how many leading entries fit in `size` bytes, and at least 1.
size_t count_fitting_entries(std::span<const PageEntry> entries, size_t size) {
  const auto end = std::partition_point(entries.begin() + 1, entries.end(), [&](const auto& last) {
    return Page::compute_used_size({entries.data(), &last + 1}) <= size;
  });
  return end - entries.begin();
}

// Returns the shortest key in (left_key, right_key].
std::string_view find_separator(std::string_view left_key, std::string_view right_key) {
  return right_key.substr(0, get_common_prefix_size(left_key, right_key) + 1);
}

Digest hash_records(std::span<const PageEntry> entries) {
  Digest digest;
  for (const PageEntry& entry : entries) digest += hash_record(decode_record(entry));
  return digest;
}

PagePointer summarize_children(std::span<const PageEntry> entries) {
  PagePointer summary;
  for (const PageEntry& entry : entries) add_summary(summary, decode_pointer(entry.payload));
  return summary;
}

}  // namespace

void add_summary(PagePointer& summary, const PagePointer& part) {
  summary.max_txid = std::max(summary.max_txid, part.max_txid);
  summary.deletion_txid = std::max(summary.deletion_txid, part.deletion_txid);
  summary.digest += part.digest;
}

bool HeadPath::descend_to_leaf(PageLoader& loader, std::string_view key) {
  return descend_to_key(loader, state_.history.get_head().pointer, key);
}

void HeadPath::make_writable(size_t last_depth) {
  const Generation generation = state_.allocator.get_generation();
  for (size_t depth = 0; depth <= last_depth; ++depth) {
    auto& [frame, index] = get_step(depth);
    if (frame->birth_generation == generation) continue;
    PagePointer pointer = get_pointer(depth, index);
    std::unique_lock lock(state_.cache.get_structure_latch(), std::defer_lock);
    if (state_.history.is_exclusive(pointer)) {
      frame = &state_.cache.modify_frame(*frame, generation);
    } else {
      lock.lock();
      frame = &state_.cache.copy_frame(*frame, state_.history.allocate_page(), generation);
      state_.history.release_page(pointer);
    }
    pointer.page_number = frame->page_number;
    pointer.birth_generation = generation;
    set_pointer(depth, pointer);
  }
}

void HeadPath::propagate_summary(const PagePointer& change) {
  for (size_t depth = 0; depth <= get_depth(); ++depth) {
    PagePointer pointer = get_pointer(depth, get_step(depth).index_in_parent);
    add_summary(pointer, change);
    set_pointer(depth, pointer);
  }
}

void HeadPath::insert_overflow(size_t depth, size_t index, std::span<const PageEntry> entries) {
  EntryList list;
  list.insert_page(0, get_page(depth));
  for (const PageEntry& entry : entries) list.insert_entry(index++, entry);
  const size_t size = Page::compute_used_size(list.get_entries());
  const size_t target_size = get_target_size(get_page_size());
  const size_t page_index = get_step(depth).index_in_parent;

  // Filling the left sibling before splitting leaves full pages behind ascending inserts, even if
  // several such sequences interleave or each is only roughly in order.
  if (size > get_max_rebuilt_size(get_page_size()) && page_index > 0) {
    Frame* const left = state_.cache.find_frame(get_pointer(depth, page_index - 1).page_number);
    if (left != nullptr &&
        left->get_page().get_used_size() < get_max_merged_size(get_page_size())) {
      list.insert_page(0, left->get_page());
      return replace_pages({depth, page_index - 1, 2}, list.get_entries(), target_size);
    }
  }
  replace_pages({depth, page_index, 1}, list.get_entries(), std::min(size / 2, target_size));
}

void HeadPath::merge_pages(PageLoader& loader, std::string_view key) {
  for (bool has_merged = true; has_merged && descend_to_leaf(loader, key);) {
    has_merged = collapse_root();
    for (size_t depth = get_depth(); depth > 0 && !has_merged; --depth) {
      has_merged = merge_page(loader, depth);
    }
  }
}

PagePointer HeadPath::get_pointer(size_t depth, size_t index) const {
  return depth == 0 ? state_.history.get_head().pointer : get_page(depth - 1).get_child(index);
}

void HeadPath::set_pointer(size_t depth, const PagePointer& pointer) {
  if (depth == 0) {
    store_pointer(&state_.history.get_head().pointer, pointer);
  } else {
    get_page(depth - 1).set_child(get_step(depth).index_in_parent, pointer);
  }
}

bool HeadPath::merge_page(PageLoader& loader, size_t depth) {
  if (!is_underfull(get_page(depth))) return false;
  const size_t index = get_step(depth).index_in_parent;
  if (index > 0 && merge_siblings(loader, depth, index - 1)) return true;
  return index + 1 < get_page(depth - 1).get_entry_count() && merge_siblings(loader, depth, index);
}

bool HeadPath::merge_siblings(PageLoader& loader, size_t depth, size_t left_index) {
  Frame* const left_frame = loader.find_frame(get_pointer(depth, left_index));
  Frame* const right_frame = loader.find_frame(get_pointer(depth, left_index + 1));
  if (left_frame == nullptr || right_frame == nullptr) return false;
  const Page left = left_frame->get_page();
  const Page right = right_frame->get_page();
  const bool has_empty_page = left.get_entry_count() == 0 || right.get_entry_count() == 0;
  if (!has_empty_page &&
      left.get_used_size() + right.get_used_size() > get_max_merged_size(get_page_size())) {
    return false;
  }
  EntryList list;
  list.insert_page(0, left);
  list.insert_page(left.get_entry_count(), right);
  // The common prefix may be shorter than that of either page.
  if (Page::compute_used_size(list.get_entries()) > get_page_size()) return false;
  make_writable(depth - 1);
  replace_pages({depth, left_index, 2}, list.get_entries(), get_page_size());
  return true;
}

bool HeadPath::collapse_root() {
  const Page root = get_page(0);
  if (root.is_leaf() || root.get_entry_count() > 1) return false;
  const std::lock_guard lock(state_.cache.get_structure_latch());
  // The only child has the root's key range, and therefore its stamps.
  state_.history.release_page(std::exchange(state_.history.get_head().pointer, root.get_child(0)));
  return true;
}

void HeadPath::replace_pages(Siblings siblings, std::span<const PageEntry> entries,
                             size_t first_page_size) {
  const std::lock_guard lock(state_.cache.get_structure_latch());
  const size_t level = get_page(siblings.depth).get_level();
  PagePointer summary;
  for (size_t offset = 0; offset < siblings.page_count; ++offset) {
    const PagePointer pointer = get_pointer(siblings.depth, siblings.first_index + offset);
    add_summary(summary, pointer);
    state_.history.release_page(pointer);
  }
  KeyBuffer key_buffer;
  PageEntry replaced{.payload = encode_payload(summary)};
  if (siblings.depth > 0) {
    replaced.key = get_page(siblings.depth - 1).read_key(siblings.first_index, key_buffer);
  }
  EntryList children;
  build_pages(level, entries, first_page_size, replaced, children);
  if (siblings.depth > 0) return replace_pointers(siblings, children.get_entries());

  EntryList roots;
  const bool is_split = children.get_entries().size() > 1;
  if (is_split) build_pages(level + 1, children.get_entries(), get_page_size(), replaced, roots);
  set_pointer(0, decode_pointer((is_split ? roots : children).get_entries().front().payload));
}

void HeadPath::replace_pointers(Siblings siblings, std::span<const PageEntry> children) {
  Page parent = get_page(siblings.depth - 1);
  parent.overwrite_payload(siblings.first_index, children.front().payload);
  for (size_t offset = 1; offset < siblings.page_count; ++offset) {
    parent.erase_entry(siblings.first_index + 1);
  }
  for (size_t offset = 1; offset < children.size(); ++offset) {
    const size_t index = siblings.first_index + offset;
    if (!parent.insert_entry(index, children[offset])) {
      return insert_overflow(siblings.depth - 1, index, children.subspan(offset));
    }
  }
}

// `replaced` holds the lower bound and the summary of the key range. Appends one entry for each new
// page to `children`.
void HeadPath::build_pages(size_t level, std::span<const PageEntry> entries, size_t first_page_size,
                           PageEntry replaced, EntryList& children) {
  PagePointer remainder = decode_pointer(replaced.payload);
  std::string_view begin_key = replaced.key;
  for (size_t size_limit = first_page_size;; size_limit = get_target_size(get_page_size())) {
    const bool fits = Page::compute_used_size(entries) <= get_max_rebuilt_size(get_page_size());
    const auto page_entries =
        fits ? entries : entries.first(count_fitting_entries(entries, size_limit));
    entries = entries.subspan(page_entries.size());
    Frame& frame = state_.history.create_page();
    frame.get_page().assign_entries(level, page_entries);

    // A leaf inherits the stamps of the whole range. The children of an interior page cover all of
    // its range, so their stamps account for every deletion in it.
    PagePointer pointer = level == 0 ? remainder : summarize_children(page_entries);
    if (level == 0 && !entries.empty()) pointer.digest = hash_records(page_entries);
    remainder.digest -= pointer.digest;
    pointer.page_number = frame.page_number;
    pointer.birth_generation = frame.birth_generation;
    children.insert_entry(children.get_entries().size(), {begin_key, encode_payload(pointer)});
    if (entries.empty()) return;
    begin_key = entries.front().key;
    if (level == 0) begin_key = find_separator(page_entries.back().key, begin_key);
  }
}

}  // namespace quorumfs::btree
