#include "base/notifier.h"

namespace quorumfs {
namespace {

thread_local AutoUnlinkList<Waiter> ready_queue;

}  // namespace

void Waiter::wake() {
  unlink();
  ready_queue.push_back(*this);
}

bool resume_ready_coroutine() {
  if (ready_queue.empty()) return false;
  Waiter& waiter = ready_queue.front();
  waiter.unlink();
  waiter.coroutine.resume();
  return true;
}

void Notifier::notify_one() {
  if (!waiters_.empty()) waiters_.front().wake();
}

void Notifier::notify_all() {
  if (!waiters_.empty()) ready_queue.splice(ready_queue.end(), waiters_);
}

}  // namespace quorumfs
