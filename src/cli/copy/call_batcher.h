#pragma once

#include <vector>

#include "base/task_scope.h"
#include "io/runtime.h"

namespace quorumfs::cli {

// Like Runtime::offload, but one worker thread runs the consecutive calls on a directory in order.
// Waking a thread takes longer than reading a small file, and threads that create files in one
// directory contend for its lock. See journal/sync.md.
template <typename T>
class CallBatcher {
 public:
  using Call = absl::AnyInvocable<T()>;

  explicit CallBatcher(Runtime& runtime) : runtime_(runtime) {}

  // `size` is the number of bytes that `call` transfers.
  Future<T> submit_call(std::string_view directory_path, uint64_t size, Call call) {
    if (!open_batch_ || open_batch_->directory_path != directory_path) {
      open_batch_ = std::make_shared<Batch>(std::string(directory_path));
      tasks_.spawn(run_batch(open_batch_));
    }
    open_batch_->calls.push_back(std::move(call));
    const Future<T> result = open_batch_->results.emplace_back();
    open_batch_->size += size;
    if (open_batch_->calls.size() == kMaxCallCount || open_batch_->size >= kMaxSize) {
      open_batch_.reset();
    }
    return result;
  }

 private:
  // Small enough that the files in flight still occupy all worker threads on a slow filesystem.
  static constexpr size_t kMaxCallCount = 32;
  static constexpr uint64_t kMaxSize = 256 * kKiB;

  struct Batch {
    std::string directory_path;
    uint64_t size = 0;
    std::vector<Call> calls;
    std::vector<Future<T>> results;
  };

  Task<> run_batch(std::shared_ptr<Batch> batch) {
    co_await runtime_.wait_for_batch_end();
    if (open_batch_ == batch) open_batch_.reset();
    std::vector<T> values = co_await runtime_.offload([calls = std::move(batch->calls)]() mutable {
      std::vector<T> results;
      results.reserve(calls.size());
      for (Call& call : calls) results.push_back(call());
      return results;
    });
    for (size_t index = 0; index < values.size(); ++index) {
      batch->results[index].set_value(std::move(values[index]));
    }
  }

  Runtime& runtime_;
  std::shared_ptr<Batch> open_batch_;
  TaskScope tasks_;
};

}  // namespace quorumfs::cli
