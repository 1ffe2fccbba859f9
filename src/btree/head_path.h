#pragma once

#include "btree/entry_list.h"
#include "btree/tree_path.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {

// Adds the digest of `part` to `summary` and raises the stamps of `summary` to those of `part`.
void add_summary(PagePointer& summary, const PagePointer& part);

// A path in the head, with the operations that copy, split and merge its pages.
//
// Every change of a page's key range goes through replace_pages, which gives the new pages the
// stamps of all pages that they replace.
class HeadPath : public TreePath {
 public:
  explicit HeadPath(TreeState& state) : state_(state) {}

  // Returns false after a miss.
  [[nodiscard]] bool descend_to_leaf(PageLoader& loader, std::string_view key);

  // Makes the pages down to `last_depth` dirty and exclusive to the head, by copying if necessary.
  void make_writable(size_t last_depth);

  // Applies add_summary to each pointer of the path, which must be writable.
  void propagate_summary(const PagePointer& change);

  // Inserts `entries` before `index` into the page at `depth`, which is writable but has no room
  // for them. The pointers must already summarize them. Invalidates the path.
  void insert_overflow(size_t depth, size_t index, std::span<const PageEntry> entries);

  // Merges the underfull pages on the path to `key` with their siblings, up to the first miss.
  // Invalidates the path.
  void merge_pages(PageLoader& loader, std::string_view key);

  bool is_underfull(const Page& page) const { return page.get_used_size() < get_page_size() / 4; }

 private:
  // Adjacent children of the page at depth - 1, or the root.
  struct Siblings {
    size_t depth = 0;
    size_t first_index = 0;
    size_t page_count = 1;
  };

  size_t get_page_size() const { return state_.cache.get_page_size(); }
  PagePointer get_pointer(size_t depth, size_t index) const;
  void set_pointer(size_t depth, const PagePointer& pointer);
  bool merge_page(PageLoader& loader, size_t depth);
  bool merge_siblings(PageLoader& loader, size_t depth, size_t left_index);
  bool collapse_root();
  void replace_pages(Siblings siblings, std::span<const PageEntry> entries, size_t first_page_size);
  void replace_pointers(Siblings siblings, std::span<const PageEntry> children);
  void build_pages(size_t level, std::span<const PageEntry> entries, size_t first_page_size,
                   PageEntry replaced, EntryList& children);

  TreeState& state_;
};

}  // namespace quorumfs::btree
