#include "io/io_ring.h"

#include <liburing.h>

#include "base/assert.h"

namespace quorumfs {

Result<std::unique_ptr<IoRing>> IoRing::create(EventLoop& loop, size_t max_running_size) {
  auto ring = std::make_unique<io_uring>();
  const int result = io_uring_queue_init(kQueueDepth, ring.get(), 0);
  if (result < 0) return make_system_error(-result, "io_uring_setup failed");
  return std::unique_ptr<IoRing>(new IoRing(loop, std::move(ring), max_running_size));
}

IoRing::IoRing(EventLoop& loop, std::unique_ptr<io_uring> ring, size_t max_running_size)
    : ring_(std::move(ring)),
      max_running_size_(max_running_size),
      submission_(loop, [this] { submit_requests(); }) {
  watch_.emplace(loop, ring_->ring_fd, EPOLLIN, [this](uint32_t) { handle_completions(); });
}

IoRing::~IoRing() {
  while (running_count_ > 0 || !waiting_requests_.empty()) {
    submit_requests();
    io_uring_submit_and_wait(ring_.get(), 1);
    handle_completions();
  }
  watch_.reset();
  io_uring_queue_exit(ring_.get());
}

void IoRing::start_request(Request request) {
  waiting_requests_.push_back(std::make_unique<Request>(std::move(request)));
  submission_.schedule();
}

void IoRing::submit_requests() {
  while (running_count_ < kQueueDepth && running_size_ < max_running_size_ &&
         !waiting_requests_.empty()) {
    Request* request = waiting_requests_.front().release();
    waiting_requests_.pop_front();
    ++running_count_;
    running_size_ += request->bytes.size();
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    io_uring_prep_rw(request->kind == Kind::read ? IORING_OP_READ : IORING_OP_WRITE, entry,
                     request->descriptor, request->bytes.data(), request->bytes.size(),
                     request->offset);
    if (request->kind == Kind::durable_write) entry->rw_flags = RWF_DSYNC;
    if (!request->may_block) io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    io_uring_sqe_set_data(entry, request);
  }
  while (io_uring_sq_ready(ring_.get()) > 0) {
    const int result = io_uring_submit(ring_.get());
    QFS_ASSERT(result >= 0 || result == -EAGAIN || result == -EINTR, "errno={}", -result);
  }
}

void IoRing::handle_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    const std::unique_ptr<Request> request(
        static_cast<Request*>(io_uring_cqe_get_data(completion)));
    const int result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    --running_count_;
    running_size_ -= request->bytes.size();
    request->on_completion(result);
  }
  if (!waiting_requests_.empty()) submission_.schedule();
}

Status check_write_result(int result, size_t size, std::string_view path) {
  if (std::cmp_equal(result, size)) return {};
  // A direct write is short only if the disk fills during it.
  return make_system_error(result < 0 ? -result : ENOSPC,
                           fmt::format("write failed: path={}", path));
}

}  // namespace quorumfs
