#include "btree/page.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>

#include "btree/tree_options.h"

namespace quorumfs::btree {
namespace {

rc::Gen<std::string> generate_key() {
  return rc::gen::resize(8, rc::gen::container<std::string>(rc::gen::element('\0', 'a', '\xff')));
}

TEST(PageTest, SearchAndReadMatchSortedMap) {
  EXPECT_TRUE(rc::check([] {
    const std::string prefix = *generate_key();
    std::map<std::string, std::string> model;
    for (const std::string& suffix :
         *rc::gen::container<std::vector<std::string>>(generate_key())) {
      model[prefix + suffix] = *rc::gen::string<std::string>();
    }
    std::vector<PageEntry> entries;
    entries.reserve(model.size());
    for (const auto& [key, payload] : model) entries.push_back({key, payload});
    Buffer bytes = Buffer::allocate_aligned(kMaxPageSize);
    Page page(bytes.mutable_data(), bytes.size());
    page.assign_entries(0, entries);

    RC_ASSERT(page.get_used_size() == Page::compute_used_size(entries));
    for (size_t index = 0; index < entries.size(); ++index) {
      RC_ASSERT(page.copy_key(index) == entries[index].key);
      RC_ASSERT(page.get_payload(index) == entries[index].payload);
    }
    for (const std::string& key : {*generate_key(), prefix + *generate_key()}) {
      const size_t expected_index = std::distance(model.begin(), model.lower_bound(key));
      RC_ASSERT(page.search_key(key).index == expected_index);
      RC_ASSERT(page.search_key(key).is_match == model.contains(key));
    }
  }));
}

TEST(PageTest, ChecksumDetectsStaleMisdirectedAndAlteredPages) {
  Buffer bytes = Buffer::allocate_aligned(kMinPageSize);
  Page page(bytes.mutable_data(), bytes.size());
  page.assign_entries(0, {});
  page.store_checksum(7, 100);
  EXPECT_TRUE(page.is_intact(7, 100));
  EXPECT_FALSE(page.is_intact(7, 101));
  EXPECT_FALSE(page.is_intact(8, 100));
  for (char& byte : std::span(bytes.mutable_data(), bytes.size())) {
    byte ^= 1;
    EXPECT_FALSE(page.is_intact(7, 100));
    byte ^= 1;
  }
}

TEST(PageTest, RecordHashCoversKeyValueAndTxid) {
  const Digest digest = hash_record({"ab", "c", 1});
  EXPECT_NE(digest, hash_record({"ax", "c", 1}));
  EXPECT_NE(digest, hash_record({"ab", "x", 1}));
  EXPECT_NE(digest, hash_record({"ab", "c", 2}));
  EXPECT_NE(digest, hash_record({"a", "bc", 1}));
}

}  // namespace
}  // namespace quorumfs::btree
