#include "io/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace quorumfs {
namespace {

struct Link {
  double bytes_per_second = 0;
  Duration min_round_trip{};

  // Whatever a window holds beyond the bytes on the wire waits in the queue.
  Duration get_round_trip(size_t window_size) const {
    const std::chrono::duration<double> time(window_size / bytes_per_second);
    return std::max(min_round_trip, std::chrono::round<Duration>(time));
  }
};

TEST(SendWindow, FillsLinkWithShortQueue) {
  for (const Link& link : {Link{3e9, 50us}, Link{125e6, 2ms}, Link{125e6, 40ms}}) {
    for (size_t size : {256 * kKiB, 16 * kMiB}) {
      for (int index = 0; index < 40; ++index) {
        size = SendWindow::compute_size(
            size, {link.get_round_trip(size), link.min_round_trip, 1448}, /*was_full=*/true);
      }
      EXPECT_GT(link.get_round_trip(size), link.min_round_trip);
      EXPECT_LT(link.get_round_trip(size), 2 * link.min_round_trip + 1100us);
    }
  }
}

TEST(SendWindow, UnusedWindowDoesNotGrow) {
  EXPECT_EQ(SendWindow::compute_size(kMiB, {1ms, 1ms, 1448}, /*was_full=*/false), kMiB);
}

TEST(SendWindow, KeepsMinimumBehindQueueOfOtherPrograms) {
  EXPECT_EQ(SendWindow::compute_size(128 * kKiB, {1s, 1ms, 1448}, /*was_full=*/true), 128 * kKiB);
  EXPECT_EQ(SendWindow::compute_size(128 * kKiB, {1s, 1ms, 60'000}, /*was_full=*/true), 420'000U);
}

}  // namespace
}  // namespace quorumfs
