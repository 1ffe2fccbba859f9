#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace quorumfs {

// Returns the number of cores in the calling thread's affinity mask.
size_t get_core_count();

// Runs jobs in submission order on threads that start on demand. Thread-safe. The submitters bound
// the queue. The destructor waits for all jobs.
class WorkerPool {
 public:
  using Job = absl::AnyInvocable<void()>;

  // `thread_name` has at most 15 characters.
  WorkerPool(std::string thread_name, size_t max_thread_count)
      : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  // Runs and destroys `job` on a worker thread.
  void submit_job(Job job);

 private:
  void run_jobs();

  const std::string thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Job> jobs_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace quorumfs
