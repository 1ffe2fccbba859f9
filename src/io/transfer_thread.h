#pragma once

#include "io/disk.h"
#include "io/io_ring.h"
#include "io/loop_thread.h"

namespace quorumfs {

// Runs direct I/O, and the processing of its bytes, on a thread with an io_uring of its own. The
// event loop pays at most one wake-up per iteration for any number of transfers. The thread starts
// with the first transfer; where io_uring is blocked, a pool of threads takes its place. The
// destructor waits for all transfers. See journal/btree-page-io.md.
class TransferThread {
 public:
  struct Transfer {
    const FileDescriptor& file;
    std::string_view path;
    uint64_t offset = 0;
    size_t size = 0;
    bool is_write = false;
    File::BlockFunction process_block;
    // Runs on the event loop. It keeps `file` and `path` alive.
    absl::AnyInvocable<void(Status)> on_completion;
  };

  TransferThread(EventLoop& loop, std::string thread_name);
  ~TransferThread();

  void start_transfer(Transfer transfer);

 private:
  void submit_transfers();
  void start_thread();

  // These three run on other threads.
  void run_with_ring(std::unique_ptr<Transfer> transfer);
  void run_blocking(std::unique_ptr<Transfer> transfer);
  void finish_transfer(std::unique_ptr<Transfer> transfer, Status status);

  EventLoop& loop_;
  const std::string thread_name_;
  std::vector<std::unique_ptr<Transfer>> new_transfers_;
  DeferredCall submission_;
  bool is_started_ = false;
  std::unique_ptr<EventLoop> thread_loop_;
  std::unique_ptr<IoRing> ring_;
  std::optional<LoopThread> thread_;
  WorkerPool fallback_pool_;
};

}  // namespace quorumfs
