#include "io/io_ring.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "io/blocking_io.h"
#include "support/temporary_directory.h"

namespace quorumfs {
namespace {

TEST(IoRingTest, HoldsBackTheRequestsBeyondMaxRunningSize) {
  constexpr size_t kRequestCount = 100;
  constexpr size_t kMaxRunningCount = 3;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  const FileDescriptor file = open_descriptor(path, O_RDWR | O_CREAT).value();
  EventLoop loop;
  const auto ring = IoRing::create(loop, kMaxRunningCount * kDiskBlockSize);
  if (!ring) GTEST_SKIP() << "io_uring is blocked";

  std::string block(kDiskBlockSize, 'b');
  size_t completed_count = 0;
  const Future<Status> all_completed;
  const auto check_completion = [&](int result) {
    EXPECT_EQ(result, kDiskBlockSize);
    EXPECT_LE(file_size(path), (completed_count + kMaxRunningCount) * kDiskBlockSize);
    if (++completed_count == kRequestCount) all_completed.set_value({});
  };
  for (size_t index = 0; index < kRequestCount; ++index) {
    (*ring)->start_request({.descriptor = file.get(),
                            .offset = index * kDiskBlockSize,
                            .bytes = block,
                            .kind = IoRing::Kind::write,
                            .on_completion = check_completion});
  }
  loop.run_task([&]() -> Task<> { EXPECT_TRUE(co_await all_completed); }());
  EXPECT_EQ(file_size(path), kRequestCount * kDiskBlockSize);
}

}  // namespace
}  // namespace quorumfs
