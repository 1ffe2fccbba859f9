#include "base/semaphore.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace quorumfs {

Semaphore::Permit::~Permit() {
  if (count_ == 0) return;
  semaphore_.used_count_ -= count_;
  semaphore_.wake_first_request();
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count) {
  count = std::min(count, capacity_);
  // Runs after `request` has left the queue, whether it was granted or cancelled.
  const absl::Cleanup wake_successor = [this] { wake_first_request(); };
  Request request;
  requests_.push_back(request);
  while (&requests_.front() != &request || used_count_ + count > capacity_) {
    co_await request.state_changed.wait();
  }
  used_count_ += count;
  co_return Permit(*this, count);
}

void Semaphore::wake_first_request() {
  if (!requests_.empty()) requests_.front().state_changed.notify_all();
}

}  // namespace quorumfs
