#include "simulation/tree_pages.h"

#include <deque>

#include "btree/key_range.h"
#include "btree/tree.h"
#include "btree/tree_state.h"

namespace quorumfs {

Task<Result<std::vector<TreePage>>> list_tree_pages(SimulatedMachine& machine) {
  const auto tree = QFS_CO_TRY(co_await btree::Tree::open(machine, machine.get_disk(), {}));
  btree::PageCache& cache = tree->get_state().cache;
  std::vector<TreePage> pages;
  std::deque<std::pair<btree::PagePointer, btree::KeyRange>> queue{{tree->pin_root()->pointer, {}}};
  for (; !queue.empty(); queue.pop_front()) {
    const auto [pointer, range] = queue.front();
    const auto frame = QFS_CO_TRY(co_await cache.read_page(pointer));
    const btree::Page page = frame->get_page();
    pages.push_back({cache.get_page_offset(pointer.page_number), page.get_level(), range});
    for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
      queue.emplace_back(page.get_child(index), btree::get_child_range(page, index, range.end));
    }
  }
  co_return pages;
}

}  // namespace quorumfs
