#include "io/parallel_runner.h"

#include <atomic>

namespace quorumfs {
namespace {

// Waking a thread costs the loop about as much as a job, and takes as long as several.
constexpr size_t kMinJobsPerThread = 6;

struct Batch {
  // `run_job` dangles once all jobs have finished, but then there is no index left.
  void run_remaining_jobs() {
    uint32_t own_count = 0;
    for (size_t index = next_index++; index < job_count; index = next_index++, ++own_count) {
      run_job(index);
    }
    if (own_count > 0 && (finished_count += own_count) == job_count) finished_count.notify_one();
  }

  size_t job_count;
  absl::FunctionRef<void(size_t)> run_job;
  std::atomic<size_t> next_index = 0;
  std::atomic<uint32_t> finished_count = 0;
};

}  // namespace

ParallelRunner::ParallelRunner(Runtime& runtime, const char* thread_name) {
  for (auto& thread : threads_) thread = runtime.create_stage_thread(thread_name);
}

void ParallelRunner::run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job) {
  const auto batch = std::make_shared<Batch>(job_count, run_job);
  const size_t thread_count = std::min(job_count / kMinJobsPerThread, threads_.size() + 1);
  for (size_t index = 0; index + 1 < thread_count; ++index) {
    threads_[index]->post_to_thread([batch] { batch->run_remaining_jobs(); });
  }
  batch->run_remaining_jobs();
  // The other threads are in their last job, which usually ends sooner than a sleep would.
  constexpr int kMaxSpinCount = 50'000;
  for (int count = 0; count < kMaxSpinCount && batch->finished_count < job_count; ++count) {
  }
  for (uint32_t count = 0; (count = batch->finished_count) < job_count;) {
    batch->finished_count.wait(count);
  }
}

}  // namespace quorumfs
