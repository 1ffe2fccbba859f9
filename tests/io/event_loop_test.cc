#include "io/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <list>

#include "io/termination_signal.h"

namespace quorumfs {
namespace {

// A watched descriptor that the test makes readable.
struct WatchedEvent {
  WatchedEvent(EventLoop& loop, std::function<void()> handler)
      : watch(loop, descriptor.get(), EPOLLIN, [this, handler](uint32_t) {
          eventfd_t count = 0;
          eventfd_read(descriptor.get(), &count);
          handler();
        }) {}

  void make_readable() const { eventfd_write(descriptor.get(), 1); }

  FileDescriptor descriptor{eventfd(0, EFD_NONBLOCK)};
  DescriptorWatch watch;
};

Task<> sleep_for(EventLoop& loop, Duration duration) { co_await loop.sleep_for(duration); }

TEST(EventLoopTest, SendsTheOutputOfABatchBeforeYieldedWork) {
  EventLoop loop;
  std::string order;
  DeferredCall flush(loop, [&] { order += "flush "; });
  const auto finish_batch = [&]() -> Task<> {
    co_await loop.wait_for_batch_end();
    order += "batch ";
    flush.schedule();
  };
  loop.run_task([&]() -> Task<> {
    TaskScope tasks;
    tasks.spawn(finish_batch());
    co_await loop.yield();
    order += "yield";
  }());
  EXPECT_EQ(order, "batch flush yield");
}

TEST(EventLoopTest, TimerDoesNotFireEarly) {
  EventLoop loop;
  const MonotonicTime start_time = loop.get_time();
  loop.run_task(sleep_for(loop, 3ms));
  EXPECT_GE(loop.get_time() - start_time, 3ms);
}

TEST(EventLoopTest, OffloadRunsOnAnotherThreadWithoutLostWakeUps) {
  EventLoop loop;
  loop.run_task([&]() -> Task<> {
    for (int index = 0; index < 2000; ++index) {
      const auto id = co_await loop.offload([] { return std::this_thread::get_id(); });
      EXPECT_NE(id, std::this_thread::get_id());
    }
  }());
}

TEST(EventLoopTest, RunsPostedCallbacksInOrderBeforeStopping) {
  EventLoop loop;
  int next_index = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < 10'000; ++index) {
      loop.post([&next_index, index] { EXPECT_EQ(next_index++, index); });
    }
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(next_index, 10'000);
}

TEST(EventLoopTest, HandlesAllInputThatArrivedDuringAPauseBeforeTimers) {
  constexpr size_t kEventCount = 500;  // More than one epoll call returns.
  EventLoop loop;
  size_t handled_count = 0;
  std::list<WatchedEvent> events;
  for (size_t index = 0; index < kEventCount; ++index) {
    events.emplace_back(loop, [&] { ++handled_count; });
  }
  loop.run_task([&]() -> Task<> {
    const MonotonicTime deadline = loop.get_time() + 1ms;
    for (const WatchedEvent& event : events) event.make_readable();
    std::this_thread::sleep_for(2ms);
    co_await loop.sleep_until(deadline);
    EXPECT_EQ(handled_count, kEventCount);
  }());
}

TEST(EventLoopTest, TimersFireWhileDescriptorsStayReady) {
  EventLoop loop;
  std::list<FileDescriptor> descriptors;
  std::list<DescriptorWatch> watches;
  for (int index = 0; index < 300; ++index) {
    watches.emplace_back(loop, descriptors.emplace_back(eventfd(1, 0)).get(), EPOLLIN,
                         [](uint32_t) {});
  }
  loop.run_task(sleep_for(loop, 1ms));
}

TEST(EventLoopTest, DestroyedWatchGetsNoPendingEvent) {
  EventLoop loop;
  int handled_count = 0;
  std::array<std::optional<WatchedEvent>, 2> events;
  for (const int index : {0, 1}) {
    events[index].emplace(loop, [&, index] {
      ++handled_count;
      events[1 - index].reset();
    });
    events[index]->make_readable();
  }
  loop.run_task(sleep_for(loop, 1ms));
  EXPECT_EQ(handled_count, 1);
}

TEST(EventLoopTest, ReportsATerminationSignalThatPrecededTheWait) {
  EventLoop loop;
  TerminationSignal signal(loop);
  ASSERT_EQ(std::raise(SIGTERM), 0);
  loop.run_task(signal.wait());
}

TEST(LoadMeterTest, OnlyLongIterationsMakeALoopBusy) {
  MonotonicTime now;
  LoadMeter meter(now);
  const auto is_busy_with = [&](Duration work_time, Duration idle_time) {
    for (const MonotonicTime end_time = now + 2s; now < end_time;) {
      now += work_time + idle_time;
      meter.record_idle_period(now, idle_time);
    }
    return meter.is_busy();
  };
  EXPECT_FALSE(is_busy_with(90us, 10us));
  EXPECT_NEAR(meter.get_utilization(), 0.9, 0.01);
  EXPECT_FALSE(is_busy_with(5ms, 45ms));
  EXPECT_TRUE(is_busy_with(900us, 100us));
  EXPECT_TRUE(is_busy_with(500us, 500us)) << "the other threads must keep their work";
  EXPECT_FALSE(is_busy_with(90us, 10us));
}

TEST(PollingPolicyTest, PollsOnlyWhileIdlePeriodsAreShort) {
  PollingPolicy policy;
  const MonotonicTime now(1s);
  EXPECT_FALSE(policy.should_poll(now));
  for (int index = 0; index < 100; ++index) policy.record_idle_period(20us);
  EXPECT_TRUE(policy.should_poll(now));
  for (int index = 0; index < 5; ++index) policy.record_idle_period(5ms);
  EXPECT_FALSE(policy.should_poll(now));
}

TEST(PollingPolicyTest, CallsAreFrequentOnlyWhileTheirMeanGapIsShort) {
  PollingPolicy policy;
  for (int index = 0; index < 100; ++index) policy.record_call_gap(550us);
  EXPECT_FALSE(policy.are_calls_frequent());
  for (int index = 0; index < 100; ++index) policy.record_call_gap(index % 20 == 0 ? 1s : 20us);
  EXPECT_TRUE(policy.are_calls_frequent()) << "a script starts a process now and then";
  for (int index = 0; index < 100; ++index) policy.record_call_gap(index % 2 == 0 ? 900us : 20us);
  EXPECT_FALSE(policy.are_calls_frequent());
}

TEST(PollingPolicyTest, StopsWhenFewCoresAreIdle) {
  PollingPolicy policy;
  for (int index = 0; index < 100; ++index) policy.record_idle_period(20us);
  policy.record_load(MonotonicTime(1s), {.total_idle_time = 600ms});
  EXPECT_TRUE(policy.should_poll(MonotonicTime(1s)));
  policy.record_load(MonotonicTime(2s), {.total_idle_time = 1s, .utilization = 0.8});
  EXPECT_TRUE(policy.should_poll(MonotonicTime(2s))) << "a busy loop stops later";
  policy.record_load(MonotonicTime(3s), {.total_idle_time = 1400ms, .utilization = 0.1});
  EXPECT_FALSE(policy.should_poll(MonotonicTime(3s)));
}

TEST(PollingPolicyTest, RarelyPollsWhileCoresAreOversubscribed) {
  PollingPolicy policy;
  for (int index = 0; index < 100; ++index) policy.record_idle_period(20us);
  Duration polled_duration{};
  for (MonotonicTime now; now < MonotonicTime(10s); now += 1ms) {
    if (!policy.should_poll(now)) continue;
    if (policy.is_sample_due(now))
      policy.record_load(now, {now.time_since_epoch() / 2, now.time_since_epoch()});
    polled_duration += 1ms;
  }
  EXPECT_LT(polled_duration, 200ms);
  EXPECT_TRUE(policy.should_poll(MonotonicTime(11s)));
}

}  // namespace
}  // namespace quorumfs
