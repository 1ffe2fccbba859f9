// Waiting for descriptors, with and without an event loop.
#pragma once

#include <initializer_list>
#include <optional>

#include "io/event_loop.h"

namespace quorumfs::mount {

// Blocks until one of `descriptors` is readable or has an error. Returns false after `timeout`, or
// after a signal handler has run.
bool wait_for_input(std::initializer_list<int> descriptors, std::optional<Duration> timeout = {});

inline bool has_input(int descriptor) { return wait_for_input({descriptor}, 0s); }

// The same wait for a coroutine.
Task<> wait_for_input(EventLoop& loop, std::vector<int> descriptors);

// Makes a CLOCK_BOOTTIME timerfd readable from `time` on, which may be MonotonicTime::max().
void set_timer(int timer, MonotonicTime time);

// Resets a non-blocking timerfd or eventfd. Returns true if it was readable.
bool consume_event(int descriptor);

}  // namespace quorumfs::mount
