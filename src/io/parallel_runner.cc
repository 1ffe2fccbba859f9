#include "io/parallel_runner.h"

#include <atomic>

namespace quorumfs {
namespace {

// A wake-up costs its sender about 7 µs, and the thread starts about 50 µs later.
constexpr Duration kMinWorkPerThread = 60us;
constexpr int64_t kAveragedJobCount = 256;

}  // namespace

struct ParallelRunner::Batch : std::enable_shared_from_this<Batch> {
  Batch(size_t count, absl::FunctionRef<void(size_t)> function)
      : job_count(count), run_job(function) {}

  // Each thread wakes the next, so the loop pays for one wake-up. `threads` and `run_job` dangle
  // once all jobs have finished, but then no index is left. Returns the number of jobs that it ran.
  uint32_t run_remaining_jobs(Threads threads) {
    uint32_t own_count = 0;
    for (size_t index = next_index++; index < job_count; index = next_index++, ++own_count) {
      if (own_count == 0 && !threads.empty()) {
        threads.front()->post_to_thread([batch = shared_from_this(), threads] {
          batch->run_remaining_jobs(threads.subspan(1));
        });
      }
      run_job(index);
    }
    if (own_count > 0 && finished_count.fetch_add(own_count) + own_count == job_count) {
      finished_count.notify_one();
    }
    return own_count;
  }

  // The other threads are in their last job, which usually ends sooner than a sleep would.
  void wait_until_finished() const {
    constexpr int kMaxSpinCount = 50'000;
    for (int count = 0; count < kMaxSpinCount; ++count) {
      if (finished_count == job_count) return;
    }
    for (uint32_t count = finished_count; count < job_count; count = finished_count) {
      finished_count.wait(count);
    }
  }

  const size_t job_count;
  const absl::FunctionRef<void(size_t)> run_job;
  std::atomic<size_t> next_index = 0;
  std::atomic<uint32_t> finished_count = 0;
};

ParallelRunner::ParallelRunner(Runtime& runtime, const char* thread_name) : runtime_(runtime) {
  for (auto& thread : threads_) thread = runtime.create_stage_thread(thread_name);
}

void ParallelRunner::run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job) {
  if (job_count == 0) return;
  const size_t share_count = job_duration_ * job_count / kMinWorkPerThread;
  const size_t thread_count =
      std::clamp<size_t>(std::min(share_count, job_count), 1, threads_.size() + 1) - 1;
  const auto batch = std::make_shared<Batch>(job_count, run_job);
  const MonotonicTime start_time = runtime_.get_time();
  const int64_t own_count = batch->run_remaining_jobs(Threads(threads_).first(thread_count));
  const Duration duration = runtime_.get_time() - start_time;
  job_duration_ = (job_duration_ * kAveragedJobCount + duration) / (kAveragedJobCount + own_count);
  batch->wait_until_finished();
}

}  // namespace quorumfs
