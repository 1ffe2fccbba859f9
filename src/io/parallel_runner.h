#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>

#include "io/runtime.h"
#include "io/stage_thread.h"

namespace quorumfs {

// Shares a batch of short jobs between an event loop and a few threads. The loop does nothing else
// meanwhile, so the jobs may read its state without a lock.
class ParallelRunner {
 public:
  ParallelRunner(Runtime& runtime, const char* thread_name);

  // True while the loop is busy and the machine has cores to spare.
  bool should_offload() { return threads_.front()->should_offload(); }

  // Calls `run_job` with each index below `job_count`, in any order, and returns when all calls
  // have. The loop takes jobs too, so it never waits for a thread that has not started one.
  void run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job);

 private:
  struct Batch;
  using Threads = std::span<const std::unique_ptr<StageThread>>;

  Runtime& runtime_;
  std::array<std::unique_ptr<StageThread>, 3> threads_;
  Duration job_duration_ = 10us;  // A moving average, which decides how many threads are woken.
};

}  // namespace quorumfs
