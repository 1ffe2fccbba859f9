#include "io/termination_signal.h"

#include <sys/eventfd.h>

#include <atomic>
#include <csignal>

namespace quorumfs {
namespace {

// Unlike a signalfd, this works whatever the signal masks of other threads are. It is never closed,
// because a handler may still be running.
int get_signal_event() {
  static const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return descriptor;
}

std::atomic<int> last_signal_number = 0;

void handle_signal(int signal_number) {
  last_signal_number = signal_number;
  eventfd_write(get_signal_event(), 1);
}

void set_signal_handler(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

}  // namespace

TerminationSignal::TerminationSignal(EventLoop& loop)
    : watch_(loop, get_signal_event(), EPOLLIN, [this](uint32_t) {
        eventfd_t count = 0;
        eventfd_read(get_signal_event(), &count);
        has_arrived_ = true;
        arrived_.notify_all();
      }) {
  set_signal_handler(handle_signal);
}

TerminationSignal::~TerminationSignal() { set_signal_handler(SIG_DFL); }

Task<> TerminationSignal::wait() {
  while (!has_arrived_) co_await arrived_.wait();
}

void TerminationSignal::raise_if_arrived() const {
  if (has_arrived_) std::raise(last_signal_number);  // SA_RESETHAND has removed the handler.
}

}  // namespace quorumfs
