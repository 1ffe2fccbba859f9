#include "io/frame_codec.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

TEST(FrameCodecTest, PreservesFramesAcrossAnyBlockBoundaries) {
  Random random(1);
  FrameWriter writer;
  FrameReader reader;
  std::vector<Buffer> expected_frames;
  std::vector<Buffer> actual_frames;
  for (int index = 0; index < 5000; ++index) {
    BufferChain frame(random.draw_index(4));
    for (Buffer& piece : frame) {
      piece = Buffer::allocate(random.draw_index(20));
      std::generate_n(piece.mutable_data(), piece.size(), std::ref(random));
    }
    expected_frames.push_back(flatten_chain(frame));
    writer.push_frame(frame);
  }
  while (writer.get_queued_size() > 0) {
    std::vector<char> scratch(1 + random.draw_index(30));
    ASSERT_TRUE(reader.consume_bytes(writer.take_block(scratch),
                                     [&](Buffer frame) { actual_frames.push_back(frame); }));
  }
  EXPECT_EQ(actual_frames, expected_frames);
}

TEST(FrameCodecTest, AlignsThePayloadOfALargeFrame) {
  const Buffer prefix = Buffer::copy_from("prefix");
  const BufferChain frame{prefix, Buffer::copy_from(make_random_bytes(64 * kKiB - prefix.size()))};
  FrameWriter writer;
  FrameReader reader;
  writer.push_frame(frame);
  Buffer actual;
  for (char byte = 0; writer.get_queued_size() > 0;) {
    ASSERT_TRUE(reader.consume_bytes(writer.take_block({&byte, 1}),
                                     [&](Buffer received) { actual = std::move(received); }));
  }
  ASSERT_EQ(actual, flatten_chain(frame));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(actual.data() + prefix.size()) % kDiskBlockSize, 0U);
}

TEST(FrameCodecTest, RefusesAnOversizedFrameAtItsHeader) {
  EXPECT_FALSE(FrameReader().consume_bytes({"\x01\0\0\x01", 4}, [](Buffer) { FAIL(); }));
}

}  // namespace
}  // namespace quorumfs
