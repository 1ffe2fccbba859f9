#include "btree/entry_list.h"

namespace quorumfs::btree {

void EntryList::insert_entry(size_t index, const PageEntry& entry) {
  entries_.insert(entries_.begin() + index, {copy_bytes(entry.key), copy_bytes(entry.payload)});
}

void EntryList::insert_page(size_t index, const Page& page) {
  // One sequential copy is faster than reading the cells in key order, which is not their order.
  const Page copy = page.copy_to(static_cast<char*>(arena_.allocate(page.get_size())));
  const size_t entry_count = copy.get_entry_count();
  auto output = entries_.insert(entries_.begin() + index, entry_count, {});
  KeyBuffer key_buffer;
  for (size_t page_index = 0; page_index < entry_count; ++page_index) {
    *output++ = {copy_bytes(copy.read_key(page_index, key_buffer)), copy.get_payload(page_index)};
  }
}

std::string_view EntryList::copy_bytes(std::string_view bytes) {
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace quorumfs::btree
