#pragma once

#include <absl/container/inlined_vector.h>

#include "btree/key_range.h"
#include "btree/page_cache.h"
#include "btree/page_loader.h"

namespace quorumfs::btree {

// The pages from a root, at depth 0, down to the page that holds a key. Valid until the next
// suspension.
class TreePath {
 public:
  struct Step {
    Frame* frame = nullptr;
    size_t index_in_parent = 0;
  };

  // Stops at the first page whose level is at most `level`. Returns false after a miss.
  [[nodiscard]] bool descend_to_key(PageLoader& loader, const PagePointer& root,
                                    std::string_view key, size_t level = 0);

  // The depth of the last page.
  size_t get_depth() const { return steps_.size() - 1; }
  Step& get_step(size_t depth) { return steps_[depth]; }
  Page get_page(size_t depth) const { return steps_[depth].frame->get_page(); }
  Page get_last_page() const { return steps_.back().frame->get_page(); }

  // Returns the end of the last page's key range, which is empty if that is unbounded.
  std::string_view read_end_key(KeyBuffer& buffer) const;

 private:
  absl::InlinedVector<Step, 8> steps_;
};

}  // namespace quorumfs::btree
