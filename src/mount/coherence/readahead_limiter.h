#pragma once

#include "base/buffer.h"
#include "base/notifier.h"
#include "base/task_scope.h"
#include "io/runtime.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// For readahead, write-back and RELEASE together.
constexpr unsigned kMaxBackgroundRequestCount = 256;

// Further background requests wait in the kernel with their pages locked, so a drop of pages can
// wait for them while all that have arrived wait for that drop. This then fails the readahead,
// whose pages the kernel reads again when it needs them.
class ReadaheadLimiter {
 public:
  ReadaheadLimiter(Runtime& runtime, uint64_t page_size)
      : runtime_(runtime), page_size_(page_size) {}

  // Runs the `answer` to a READ into the page cache, or fails with interrupted.
  Task<Result<BufferChain>> run_read(Task<Result<BufferChain>> answer, ByteRange range,
                                     pid_t thread_id);

  void add_drop() { ++drop_count_; }
  void remove_drop() { --drop_count_; }

 private:
  struct Read : AutoUnlinkHook {
    Task<> wait_for_cancellation() { co_await cancelled.wait(); }

    uint64_t size = 0;
    pid_t thread_id = kAnonymousThreadId;
    Notifier cancelled;
  };

  bool is_congested() const { return read_count_ >= kMaxBackgroundRequestCount / 2; }
  Task<> watch_reads();
  void cancel_readahead(bool includes_anonymous);

  Runtime& runtime_;
  const uint64_t page_size_;
  AutoUnlinkList<Read> reads_;  // In order of arrival.
  size_t read_count_ = 0;
  size_t drop_count_ = 0;
  bool has_finished_read_ = false;  // Since the last check.
  bool is_watching_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
