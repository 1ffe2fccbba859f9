#pragma once

#include <deque>
#include <memory>

#include "base/result.h"
#include "io/event_loop.h"

struct io_uring;  // NOLINT(readability-identifier-naming)

namespace quorumfs {

// Submits the direct I/O of one loop iteration to io_uring with one system call. Reads reach a high
// queue depth this way without a thread each. The destructor waits for all requests.
class IoRing {
 public:
  enum class Kind : uint8_t { read, write, durable_write };

  struct Request {
    int descriptor = -1;
    uint64_t offset = 0;
    std::span<char> bytes;
    Kind kind = Kind::read;
    // Saves the wake-up of a kernel thread, but blocks the loop if the filesystem has to read an
    // extent block or wait for its journal.
    bool may_block = false;
    // Receives a byte count or a negated errno. It keeps `descriptor` and `bytes` alive.
    absl::AnyInvocable<void(int result)> on_completion;
  };

  // Fails if the kernel does not allow io_uring. Requests wait, in order, while those that the
  // kernel holds have `max_running_size` bytes or more.
  static Result<std::unique_ptr<IoRing>> create(EventLoop& loop,
                                                size_t max_running_size = SIZE_MAX);
  ~IoRing();

  void start_request(Request request);

 private:
  static constexpr unsigned kQueueDepth = 256;

  IoRing(EventLoop& loop, std::unique_ptr<io_uring> ring, size_t max_running_size);

  void submit_requests();
  void handle_completions();

  std::unique_ptr<io_uring> ring_;
  const size_t max_running_size_;
  std::deque<std::unique_ptr<Request>> waiting_requests_;
  size_t running_count_ = 0;
  size_t running_size_ = 0;
  DeferredCall submission_;
  std::optional<DescriptorWatch> watch_;
};

// Converts the `result` of a direct write of `size` bytes.
Status check_write_result(int result, size_t size, std::string_view path);

}  // namespace quorumfs
