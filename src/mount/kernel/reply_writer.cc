#include "mount/kernel/reply_writer.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxThreadCount = 4;
// Handing over a job costs one wake-up, as does each reply.
constexpr size_t kJobReplyCount = 8;
constexpr size_t kMaxInlineReplyCount = 2;
// Copying a larger reply to the caller takes longer than waking another thread.
constexpr size_t kMaxInlineReplySize = 256 * kKiB;

}  // namespace

ReplyWriter::ReplyWriter(EventLoop& loop, FuseDevice& device)
    : device_(device),
      follower_(loop, device),
      batch_write_(loop, [this] { write_batch(); }),
      threads_("fuse-reply", kMaxThreadCount) {}

void ReplyWriter::send_reply(Reply reply) {
  follower_.record_caller(reply.thread_id);
  if (get_total_size(reply.body) > kMaxInlineReplySize && !has_dominant_caller()) {
    threads_.submit_job([this, reply = std::move(reply)]() mutable {
      ReplyMessage(std::move(reply)).write_to(device_);
    });
  } else {
    batch_.push_back(std::move(reply));
    batch_write_.schedule();
  }
}

void ReplyWriter::write_batch() {
  while (batch_.size() > kMaxInlineReplyCount) {
    const auto end =
        batch_.size() < 2 * kJobReplyCount ? batch_.end() : batch_.begin() + kJobReplyCount;
    std::vector<Reply> replies(std::move_iterator(batch_.begin()), std::move_iterator{end});
    batch_.erase(batch_.begin(), end);
    threads_.submit_job([this, replies = std::move(replies)]() mutable {
      for (Reply& reply : replies) ReplyMessage(std::move(reply)).write_to(device_);
    });
  }
  for (Reply& reply : batch_) follower_.write_reply(std::move(reply));
  batch_.clear();
}

}  // namespace quorumfs::mount
