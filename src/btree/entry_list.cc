#include "btree/entry_list.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kKeyBlockSize = 4 * kKiB;

}  // namespace

void EntryList::insert_entry(size_t index, const PageEntry& entry) {
  entries_.insert(entries_.begin() + index, {copy_bytes(entry.key), copy_bytes(entry.payload)});
}

void EntryList::insert_page(size_t index, const Page& page) {
  // One sequential copy is faster than reading the cells in key order, which is not their order.
  const Page copy = page.copy_to(static_cast<char*>(arena_.allocate(page.get_size())));
  const size_t entry_count = copy.get_entry_count();
  entries_.reserve(entries_.size() + entry_count + 1);  // A split adds one more.
  auto output = entries_.insert(entries_.begin() + index, entry_count, {});
  // Each key is read directly into a block of the arena, with room for a whole KeyBuffer behind it.
  std::span<char> block;
  for (size_t page_index = 0; page_index < entry_count; ++page_index) {
    if (block.size() < sizeof(KeyBuffer)) {
      block = {static_cast<char*>(arena_.allocate(kKeyBlockSize, 1)), kKeyBlockSize};
    }
    const PageEntry entry = copy.read_entry(page_index, block.first<sizeof(KeyBuffer)>());
    block = block.subspan(entry.key.size());
    *output++ = entry;
  }
}

std::string_view EntryList::copy_bytes(std::string_view bytes) {
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace quorumfs::btree
