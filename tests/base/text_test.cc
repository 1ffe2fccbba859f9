#include "base/text.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

TEST(TextTest, KeepsValidUtf8AndEscapesEverythingElse) {
  EXPECT_EQ(escape_bytes("résumé 日本.txt"), "résumé 日本.txt");
  EXPECT_EQ(escape_bytes("a\nb\x1b[0m\x7f"), R"(a\x0ab\x1b[0m\x7f)");
  EXPECT_EQ(escape_bytes("\xff\xc3(\xe6\x97"), R"(\xff\xc3(\xe6\x97)");
  EXPECT_EQ(escape_bytes("\xc0\xaf\xed\xa0\x80\xc2\x9b"), R"(\xc0\xaf\xed\xa0\x80\xc2\x9b)");
  EXPECT_EQ(escape_bytes(R"(\xff)"), R"(\\xff)");
}

TEST(TextTest, ParsesSizesInAnyCaseAndSpacing) {
  for (const char* text : {"10GiB", "10 gib", " 10240 MIB ", "10737418240"}) {
    EXPECT_EQ(parse_size(text).value(), 10 * kGiB) << text;
  }
  EXPECT_EQ(parse_size("1.5 TB").value(), 1'500'000'000'000);
}

TEST(TextTest, RejectsAmbiguousAndOutOfRangeSizes) {
  for (const char* text : {"", "GiB", "10G", "-1", "1,5 GiB", "1.2.3", "1e3", "99999 PiB"}) {
    EXPECT_TRUE(parse_size(text).has_error(ErrorCode::invalid_argument)) << text;
  }
}

TEST(TextTest, RequiresAUnitInDurations) {
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("1.5 H").value(), 90min);
  EXPECT_TRUE(parse_duration("15").has_error(ErrorCode::invalid_argument));
}

TEST(TextTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_duration(150s), "2.5 min");
  EXPECT_EQ(format_time(WallTime(86401s)), "1970-01-02T00:00:01Z");
}

}  // namespace
}  // namespace quorumfs
