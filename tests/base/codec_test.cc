#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace quorumfs {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Sample {
  InodeId inode{};
  int32_t delta = 0;
  std::string name;
  std::optional<WallTime> time;
  std::vector<std::variant<Empty, uint64_t, Buffer>> items;
  double ratio = 0;

  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {InodeId{UINT64_MAX},
          INT32_MIN,
          std::string("a\0b", 3),
          WallTime(-5ns),
          {Empty{}, uint64_t{300}, Buffer::copy_from(std::string(5000, 'x'))},
          0.25};
}

TEST(Codec, RoundTripsEveryKindOfField) {
  EXPECT_EQ(decode<Sample>(encode_to_buffer(make_sample())).value(), make_sample());
  EXPECT_EQ(decode<Sample>(encode_to_string(make_sample())).value(), make_sample());
}

TEST(Codec, RoundTripsResults) {
  struct Results {
    Result<uint32_t> value;
    Status status;
  };
  const Results decoded =
      decode<Results>(
          encode_to_string(Results{7, make_error(ErrorCode::busy, "inode={}", kRootInode)}))
          .value();
  EXPECT_EQ(decoded.value.value(), 7);
  EXPECT_TRUE(decoded.status.has_error(ErrorCode::busy));
  EXPECT_EQ(decoded.status.error().message, "inode=1");
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const std::string bytes = encode_to_string(make_sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(decode<Sample>(bytes.substr(0, size)).has_error(ErrorCode::corruption)) << size;
  }
  EXPECT_TRUE(decode<Sample>(bytes + "x").has_error(ErrorCode::corruption));
}

TEST(Codec, RejectsValueThatOverflowsItsField) {
  EXPECT_FALSE(decode<uint8_t>(encode_to_string(uint32_t{256})).has_value());
}

TEST(Codec, ReadsOlderFormatWithDefaultsAndRejectsNewerFormat) {
  struct Older {
    uint32_t first = 0;
  };
  struct Newer {
    uint32_t first = 0;
    uint32_t second = 9;
  };
  const Newer upgraded = decode<Newer>(encode_to_string(Older{4})).value();
  EXPECT_EQ(upgraded.first, 4);
  EXPECT_EQ(upgraded.second, 9);
  EXPECT_FALSE(decode<Older>(encode_to_string(Newer{})).has_value());
}

struct Released {
  uint32_t first = 0;
};

struct Extended {
  static constexpr size_t kMinFieldCount = 1;

  uint32_t first = 0;
  uint32_t second = 9;
  std::optional<std::string> third;
  std::vector<Released> fourth;
};

TEST(Codec, KeepsReleasedBytesWhileNewFieldsHoldTheirDefaults) {
  EXPECT_EQ(encode_to_string(Extended{}), encode_to_string(Released{}));
  EXPECT_EQ(encode_to_string(Extended{4}), encode_to_string(Released{4}));
}

TEST(Codec, WritesNewFieldsUpToTheLastThatIsInUse) {
  EXPECT_EQ(encode_to_string(Extended{.second = 0}), std::string("\2\0\0", 3));
  EXPECT_EQ(decode<Extended>(encode_to_string(Extended{.third = ""})).value().third, "");
  const Extended decoded = decode<Extended>(encode_to_string(Extended{.fourth = {{7}}})).value();
  EXPECT_EQ(decoded.second, 9);
  EXPECT_EQ(decoded.fourth.at(0).first, 7);
}

TEST(Codec, SharesLargeBuffersInsteadOfCopying) {
  const Buffer payload = Buffer::copy_from(std::string(8192, 'x'));
  Encoder encoder;
  encoder.write(payload);
  EXPECT_EQ(encoder.take_chain().back().data(), payload.data());
}

}  // namespace
}  // namespace quorumfs
