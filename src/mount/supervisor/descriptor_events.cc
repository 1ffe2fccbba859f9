#include "mount/supervisor/descriptor_events.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <list>

#include "base/assert.h"
#include "io/posix_time.h"

namespace quorumfs::mount {

bool wait_for_input(std::initializer_list<int> descriptors, std::optional<Duration> timeout) {
  std::vector<pollfd> events;
  for (const int descriptor : descriptors) events.push_back({.fd = descriptor, .events = POLLIN});
  return poll(events.data(), events.size(), timeout ? static_cast<int>(*timeout / 1ms) : -1) > 0;
}

Task<> wait_for_input(EventLoop& loop, std::vector<int> descriptors) {
  Notifier became_readable;
  std::list<DescriptorWatch> watches;
  for (const int descriptor : descriptors) {
    watches.emplace_back(loop, descriptor, EPOLLIN,
                         [&](uint32_t) { became_readable.notify_all(); });
  }
  co_await became_readable.wait();
}

void set_timer(int timer, MonotonicTime time) {
  itimerspec setting{};  // Zero disarms the timer.
  if (time != MonotonicTime::max()) {
    setting.it_value = to_timespec(WallTime(std::max(time.time_since_epoch(), 1ns)));
  }
  QFS_ASSERT(timerfd_settime(timer, TFD_TIMER_ABSTIME, &setting, nullptr) == 0, "errno={}", errno);
}

bool consume_event(int descriptor) {
  uint64_t count = 0;
  return read(descriptor, &count, sizeof(count)) > 0;
}

}  // namespace quorumfs::mount
