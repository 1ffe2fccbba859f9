#include "mount/kernel/reply_writer.h"

namespace quorumfs::mount {
namespace {

// Waking a thread takes as long as writing one reply, and it starts about two replies later.
constexpr size_t kRepliesPerThread = 4;
constexpr size_t kMaxInlineReplyCount = 2;
// Copying a larger reply to the caller takes longer than waking another thread.
constexpr size_t kMaxInlineReplySize = 256 * kKiB;

// Queued replies must not occupy all background slots, since a write-back needs one.
constexpr size_t kMaxBlockingThreadCount = 1024;

}  // namespace

ReplyWriter::ReplyWriter(EventLoop& loop, FuseDevice& device)
    : loop_(loop),
      device_(device),
      follower_(loop, device),
      batch_write_(loop, [this] { write_batch(); }),
      threads_(device),
      blocking_threads_("fuse-read-reply", kMaxBlockingThreadCount) {}

void ReplyWriter::send_blocking_reply(Reply reply) {
  blocking_threads_.submit_job([this, reply = std::move(reply)]() mutable {
    ReplyMessage(std::move(reply)).write_to(device_);
  });
}

void ReplyWriter::send_reply(Reply reply) {
  follower_.record_caller(reply.thread_id);
  if (get_total_size(reply.body) > kMaxInlineReplySize && !has_dominant_caller()) {
    threads_.queue_replies({&reply, 1}, /*replies_per_thread=*/1, loop_.is_polling());
  } else {
    batch_.push_back(std::move(reply));
    batch_write_.schedule();
  }
}

void ReplyWriter::write_batch() {
  const bool is_polling = loop_.is_polling();
  if (batch_.size() > kMaxInlineReplyCount ||
      (is_polling && threads_.is_awake() && !has_dominant_caller())) {
    threads_.queue_replies(batch_, kRepliesPerThread, is_polling);
  } else {
    for (Reply& reply : batch_) follower_.write_reply(std::move(reply));
  }
  batch_.clear();
}

}  // namespace quorumfs::mount
