#include "mount/kernel/reply_threads.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "io/file_descriptor.h"

namespace quorumfs::mount {
namespace {

// The parameter tells whether the threads may poll.
class ReplyThreadsTest : public testing::TestWithParam<bool> {
 protected:
  std::vector<std::shared_ptr<WriteFlag>> queue_replies(size_t count) {
    std::vector<std::shared_ptr<WriteFlag>> flags;
    std::vector<Reply> replies(count);
    for (Reply& reply : replies)
      reply.is_written = flags.emplace_back(std::make_shared<WriteFlag>());
    threads->queue_replies(replies, /*replies_per_thread=*/4, GetParam());
    return flags;
  }

  const FileDescriptor output{open("/dev/null", O_WRONLY | O_CLOEXEC)};
  const std::unique_ptr<PendingRequests> pending = std::make_unique<PendingRequests>();
  FuseDevice device{output.get(), *pending};
  std::optional<ReplyThreads> threads{device};
};

// The pauses end before, at and after the time at which a thread stops polling.
TEST_P(ReplyThreadsTest, NoReplyWaitsForALaterOne) {
  for (size_t round = 0; round < 1000; ++round) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    for (const auto& is_written : queue_replies(1 + round % 19)) {
      while (!*is_written) {
        ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "round=" << round;
        std::this_thread::yield();
      }
    }
    const auto end_time = std::chrono::steady_clock::now() + round % 100 * 1us;
    while (std::chrono::steady_clock::now() < end_time) {
    }
  }
}

TEST_P(ReplyThreadsTest, TheDestructorWritesAllReplies) {
  const auto flags = queue_replies(10'000);
  threads.reset();
  for (const auto& is_written : flags) ASSERT_TRUE(*is_written);
}

INSTANTIATE_TEST_SUITE_P(, ReplyThreadsTest, testing::Bool());

}  // namespace
}  // namespace quorumfs::mount
