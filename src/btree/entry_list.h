#pragma once

#include <memory_resource>
#include <vector>

#include "btree/page.h"

namespace quorumfs::btree {

// Uncompressed copies of page entries, for redistribution among pages.
class EntryList {
 public:
  std::span<const PageEntry> get_entries() const { return entries_; }

  void insert_entry(size_t index, const PageEntry& entry);

  // Inserts all entries of `page` before `index`.
  void insert_page(size_t index, const Page& page);

 private:
  std::string_view copy_bytes(std::string_view bytes);

  std::pmr::monotonic_buffer_resource arena_;
  std::vector<PageEntry> entries_;
};

}  // namespace quorumfs::btree
