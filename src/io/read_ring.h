#pragma once

#include <deque>
#include <memory>

#include "base/result.h"
#include "io/event_loop.h"

struct io_uring;  // NOLINT(readability-identifier-naming)

namespace quorumfs {

// Submits the reads of one loop iteration to io_uring with one system call. Direct reads reach a
// high queue depth this way without a thread each. The destructor waits for all reads.
class ReadRing {
 public:
  struct Request {
    int descriptor = -1;
    uint64_t offset = 0;
    std::span<char> output;
    // Receives a byte count or a negated errno. It keeps `descriptor` and `output` alive.
    absl::AnyInvocable<void(int result)> on_completion;
  };

  // Fails if the kernel does not allow io_uring.
  static Result<std::unique_ptr<ReadRing>> create(EventLoop& loop);
  ~ReadRing();

  void start_read(Request request);

 private:
  static constexpr unsigned kQueueDepth = 256;

  ReadRing(EventLoop& loop, std::unique_ptr<io_uring> ring);

  void submit_requests();
  void handle_completions();

  std::unique_ptr<io_uring> ring_;
  std::deque<std::unique_ptr<Request>> waiting_requests_;
  size_t running_count_ = 0;
  DeferredCall submission_;
  std::optional<DescriptorWatch> watch_;
};

}  // namespace quorumfs
