#include "io/stage.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/event_loop.h"

namespace quorumfs {
namespace {

TEST(StageTest, CoroutineMovesToTheThreadAndReturnsAfterItsCallbacks) {
  EventLoop loop;
  Stage stage(loop, "stage");
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::vector<int> numbers;
  const auto run_rounds = [&]() -> Task<> {
    for (int number = 0; number < 1000; ++number) {
      co_await stage.move_to_thread();
      co_await stage.yield();
      EXPECT_TRUE(stage.is_on_thread());
      stage.call_on_loop([&, number, sender = gettid()] {
        EXPECT_NE(gettid(), sender);
        EXPECT_EQ(std::this_thread::get_id(), loop_thread);
        numbers.push_back(number);
      });
      co_await stage.move_to_loop();
      EXPECT_FALSE(stage.is_on_thread());
      EXPECT_EQ(numbers.size(), number + 1);
    }
  };
  loop.run_task(run_rounds());
}

TEST(StageTest, CancellationStopsTheCoroutineAndDropsItsCallbacks) {
  EventLoop loop;
  Stage stage(loop, "stage");
  int callback_count = 0;
  uint64_t slice_count = 0;
  const auto run_forever = [&]() -> Task<> {
    co_await stage.move_to_thread();
    while (true) {
      ++slice_count;
      stage.call_on_loop([&] { ++callback_count; });
      co_await stage.yield();
    }
  };
  const auto cancel_repeatedly = [&]() -> Task<> {
    for (int round = 0; round < 20; ++round) {
      TaskScope tasks;
      tasks.spawn(run_forever());
      callback_count = 0;
      while (callback_count == 0) co_await loop.yield();
      stage.cancel_work();
      tasks.cancel_all();
      const auto final_counts = std::pair(callback_count, slice_count);
      co_await loop.sleep_for(1ms);
      EXPECT_EQ(std::pair(callback_count, slice_count), final_counts);
    }
  };
  loop.run_task(cancel_repeatedly());
}

}  // namespace
}  // namespace quorumfs
