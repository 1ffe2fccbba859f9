#include "btree/tree_path.h"

namespace quorumfs::btree {

bool TreePath::descend_to_key(PageLoader& loader, const PagePointer& root, std::string_view key,
                              size_t level) {
  steps_.clear();
  for (Step step{.frame = loader.find_frame(root)}; step.frame != nullptr;) {
    steps_.push_back(step);
    const Page page = step.frame->get_page();
    if (page.get_level() <= level) return true;
    step.index_in_parent = page.find_child_index(key);
    const PagePointer child = page.get_child(step.index_in_parent);
    step.frame = page.get_level() == 1 ? loader.find_leaf(child) : loader.find_frame(child);
  }
  return false;
}

std::string_view TreePath::read_end_key(KeyBuffer& buffer) const {
  for (size_t depth = get_depth(); depth > 0; --depth) {
    const Page parent = get_page(depth - 1);
    const size_t next_index = steps_[depth].index_in_parent + 1;
    if (next_index < parent.get_entry_count()) return parent.read_key(next_index, buffer);
  }
  return {};
}

}  // namespace quorumfs::btree
