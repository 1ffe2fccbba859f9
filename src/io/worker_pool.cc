#include "io/worker_pool.h"

#include <pthread.h>
#include <sched.h>

namespace quorumfs {

size_t get_core_count() {
  cpu_set_t cores;
  // The call fails only if the machine has more cores than the set can hold.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit_job(Job job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { run_jobs(); });
    }
    // Each thread wakes the next, so a burst of jobs costs its submitter one wake-up.
    if (jobs_.size() > 1) return;
  }
  state_changed_.notify_one();
}

void WorkerPool::run_jobs() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    state_changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (jobs_.empty()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    const bool has_more_jobs = !jobs_.empty();
    lock.unlock();
    if (has_more_jobs) state_changed_.notify_one();
    job();
  }
}

}  // namespace quorumfs
