#include "io/transfer_thread.h"

#include "io/blocking_io.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxFallbackThreadCount = 32;
// A log write and its flush each wait for what is in the device's queue, so the backlog stays here.
// This much still keeps a disk with a latency of 1 ms at 250 MB/s. See journal/resync-latency.md.
constexpr size_t kMaxRunningSize = 256 * kKiB;

}  // namespace

TransferThread::TransferThread(EventLoop& loop, std::string thread_name)
    : loop_(loop),
      thread_name_(std::move(thread_name)),
      submission_(loop, [this] { submit_transfers(); }),
      fallback_pool_(thread_name_, kMaxFallbackThreadCount) {}

TransferThread::~TransferThread() {
  if (!new_transfers_.empty()) submit_transfers();
}

void TransferThread::start_transfer(Transfer transfer) {
  new_transfers_.push_back(std::make_unique<Transfer>(std::move(transfer)));
  submission_.schedule();
}

void TransferThread::submit_transfers() {
  if (!std::exchange(is_started_, true)) start_thread();
  std::vector<std::unique_ptr<Transfer>> transfers = std::exchange(new_transfers_, {});
  if (thread_) {
    return thread_loop_->post([this, transfers = std::move(transfers)]() mutable {
      for (std::unique_ptr<Transfer>& transfer : transfers) run_with_ring(std::move(transfer));
    });
  }
  for (std::unique_ptr<Transfer>& transfer : transfers) {
    fallback_pool_.submit_job(
        [this, transfer = std::move(transfer)]() mutable { run_blocking(std::move(transfer)); });
  }
}

void TransferThread::start_thread() {
  auto loop = EventLoop::create();
  if (!loop) return;
  auto ring = IoRing::create(**loop, kMaxRunningSize);
  if (!ring) return;
  thread_loop_ = loop.take_value();
  thread_loop_->disable_polling();
  ring_ = ring.take_value();
  thread_.emplace(thread_name_, *thread_loop_, [this] {
    thread_loop_->run();
    ring_.reset();  // The kernel would cancel the requests of a thread that exits.
  });
}

void TransferThread::run_with_ring(std::unique_ptr<Transfer> transfer) {
  Buffer block = Buffer::allocate_aligned(transfer->size);
  const std::span bytes(block.mutable_data(), block.size());
  if (transfer->is_write) transfer->process_block(bytes);
  IoRing::Request request{.descriptor = transfer->file.get(),
                          .offset = transfer->offset,
                          .bytes = bytes,
                          .kind = transfer->is_write ? IoRing::Kind::write : IoRing::Kind::read,
                          .may_block = true};
  request.on_completion = [this, transfer = std::move(transfer), block, bytes](int result) mutable {
    Status status;
    if (transfer->is_write) {
      status = check_write_result(result, bytes.size(), transfer->path);
    } else if (std::cmp_equal(result, bytes.size())) {
      transfer->process_block(bytes);
    } else {
      return run_blocking(std::move(transfer));  // Finds the end of the file or the error.
    }
    finish_transfer(std::move(transfer), std::move(status));
  };
  ring_->start_request(std::move(request));
}

void TransferThread::run_blocking(std::unique_ptr<Transfer> transfer) {
  const auto transfer_block = [](Transfer& request) -> Status {
    Buffer block = Buffer::allocate_aligned(request.size);
    if (!request.is_write) {
      block =
          QFS_TRY(read_fully(request.file, request.path, request.offset, block, kDiskBlockSize));
    }
    request.process_block({block.mutable_data(), block.size()});
    if (!request.is_write) return {};
    return write_fully(request.file, request.path, request.offset, {block}, 0);
  };
  Status status = transfer_block(*transfer);
  finish_transfer(std::move(transfer), std::move(status));
}

void TransferThread::finish_transfer(std::unique_ptr<Transfer> transfer, Status status) {
  loop_.post([transfer = std::move(transfer), status = std::move(status)]() mutable {
    transfer->on_completion(std::move(status));
  });
}

}  // namespace quorumfs
