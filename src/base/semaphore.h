#pragma once

#include <cstdint>
#include <utility>

#include "base/notifier.h"
#include "base/task.h"

namespace quorumfs {

// A first-in, first-out counting semaphore for the coroutines of one thread. With a capacity of 1
// it is a mutex.
class Semaphore {
 public:
  // Returns its units when it is destroyed. It must not outlive the semaphore.
  class [[nodiscard]] Permit {
   public:
    Permit(Permit&& other) noexcept
        : semaphore_(other.semaphore_), count_(std::exchange(other.count_, 0)) {}
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, uint64_t count) : semaphore_(semaphore), count_(count) {}

    Semaphore& semaphore_;
    uint64_t count_;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity) {}

  // Waits for `count` units. A count above the capacity waits for the whole capacity.
  Task<Permit> acquire(uint64_t count = 1);

  uint64_t get_used_count() const { return used_count_; }

 private:
  struct Request : AutoUnlinkHook {
    Notifier state_changed;
  };

  void wake_first_request();

  const uint64_t capacity_;
  uint64_t used_count_ = 0;
  AutoUnlinkList<Request> requests_;
};

}  // namespace quorumfs
