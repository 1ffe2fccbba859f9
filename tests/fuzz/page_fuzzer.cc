// Reads a tree page that has a valid checksum.
#include "btree/page.h"
#include "fuzz/fuzz_target.h"

namespace quorumfs {
namespace {

using namespace btree;

// Smaller than any real page, so that most mutations hit a used byte.
constexpr size_t kPageSize = 384;

void read_page(const std::string& input) {
  std::vector<char> bytes(kPageSize);
  input.copy(bytes.data(), bytes.size());
  Page page(bytes.data(), bytes.size());
  page.store_checksum(1, 1);
  if (!page.is_intact(1, 1)) return;
  KeyBuffer key_buffer;
  for (size_t index = 0; index < page.get_entry_count(); ++index) {
    const Page::SearchResult result = page.search_key(page.copy_key(index));
    QFS_ASSERT(result.is_match && result.index == index, "index={}", index);
    if (page.is_leaf()) {
      hash_record(page.read_record(index, key_buffer));
    } else {
      QFS_ASSERT(encode_payload(page.get_child(index)) == page.get_payload(index));
    }
  }
  if (page.get_entry_count() > 0) std::ignore = page.insert_entry(0, {page.copy_key(0), "\1value"});
}

std::string build_page(size_t level, std::string_view payload) {
  std::string bytes(kPageSize, '\0');
  const PageEntry entries[] = {
      {"key", payload}, {"key-1", payload}, {"key-long-1", payload}, {"key-long-2", payload}};
  Page(bytes.data(), bytes.size()).assign_entries(level, entries);
  return bytes;
}

}  // namespace

FuzzTarget create_fuzz_target() {
  return make_fuzz_target(read_page,
                          {build_page(0, "\1value"), build_page(1, encode_payload(PagePointer()))});
}

}  // namespace quorumfs
