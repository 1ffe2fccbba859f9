// Suspension and wake-up of the coroutines of one thread. Nothing here is thread-safe.
//
// A wake-up never resumes a coroutine inline. It queues the coroutine, and the event loop resumes
// it, so code between two co_await expressions runs without interleaving.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>

namespace quorumfs {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// A list whose elements derive from AutoUnlinkHook and leave it when they are destroyed.
template <typename T>
using AutoUnlinkList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// A suspended coroutine. It lives in the coroutine's frame, so destroying the coroutine cancels
// the wait.
struct Waiter : AutoUnlinkHook {
  // Moves the coroutine to the end of this thread's ready queue.
  void wake();

  std::coroutine_handle<> coroutine;
};

// Resumes the first coroutine in this thread's ready queue. Returns false if there is none.
bool resume_ready_coroutine();

// A condition variable: `while (!condition) co_await notifier.wait();`
class Notifier {
 public:
  struct [[nodiscard]] Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter.coroutine = coroutine;
      notifier.add_waiter(waiter);
    }

    Notifier& notifier;
    Waiter waiter;
  };

  Awaiter wait() { return {{}, *this, {}}; }
  void add_waiter(Waiter& waiter) { waiters_.push_back(waiter); }
  bool has_waiters() const { return !waiters_.empty(); }

  // Waiters resume in the order in which they began to wait.
  void notify_one();
  void notify_all();

 private:
  AutoUnlinkList<Waiter> waiters_;
};

}  // namespace quorumfs
