#include "mount/coherence/served_pages.h"

#include <gmock/gmock.h>

namespace quorumfs::mount {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kPageSize = 4;
constexpr uint64_t kNodeId = 7;

std::map<uint64_t, std::string> write_back(ServedPages& pages, uint64_t offset,
                                           std::string_view bytes) {
  std::map<uint64_t, std::string> changes;
  for (const DirtyPage& page : pages.record_write(kNodeId, offset, bytes)) {
    for (const ByteRange run : page.list_runs()) {
      changes.emplace(run.begin, page.data.substr(run.begin - page.offset, run.end - run.begin));
    }
  }
  return changes;
}

TEST(ServedPagesTest, ReportsOnlyTheBytesThatDiffer) {
  ServedPages pages(kPageSize);
  pages.record_read(kNodeId, {4, 12}, "abcdefgh");
  EXPECT_THAT(write_back(pages, 4, "XbcdeYZh"), ElementsAre(Pair(4, "X"), Pair(9, "YZ")));
  EXPECT_THAT(write_back(pages, 4, "XbcdeYZh"), IsEmpty());
  EXPECT_THAT(write_back(pages, 4, "abcd"), ElementsAre(Pair(4, "a")));
}

TEST(ServedPagesTest, PadsAShortReadAndKeepsWhatAShortWriteOmits) {
  ServedPages pages(kPageSize);
  pages.record_read(kNodeId, {0, 8}, "abcde");
  EXPECT_THAT(write_back(pages, 0, "ab"), IsEmpty());
  EXPECT_THAT(write_back(pages, 0, "abcde\0X\0"sv), ElementsAre(Pair(6, "X")));
}

TEST(ServedPagesTest, UnknownPageIsWhollyChanged) {
  ServedPages pages(kPageSize);
  pages.record_read(kNodeId + 1, {0, 4}, "abcd");
  EXPECT_THAT(write_back(pages, 0, "abcd"), ElementsAre(Pair(0, "abcd")));
}

TEST(ServedPagesTest, EvictionKeepsAPageThatWasServedAgain) {
  ServedPages pages(kPageSize);
  pages.record_read(kNodeId, {0, 12}, "abcdefghijkl");
  const auto spans = pages.list_oldest_spans(pages.get_memory_size() * 2 / 3);
  ASSERT_EQ(spans.size(), 1);
  EXPECT_EQ(spans.front().range, ByteRange(0, 8));

  pages.record_read(kNodeId, {4, 8}, "efgh");
  pages.remove_span(spans.front());
  EXPECT_THAT(write_back(pages, 0, "abcdefghijkl"), ElementsAre(Pair(0, "abcd")));
  pages.remove_span({kNodeId, kWholeFile});
  EXPECT_EQ(pages.get_memory_size(), 0);
}

}  // namespace
}  // namespace quorumfs::mount
