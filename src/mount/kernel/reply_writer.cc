#include "mount/kernel/reply_writer.h"

#include <sys/uio.h>

#include <climits>

#include "base/log.h"
#include "mount/kernel/libfuse.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxThreadCount = 4;
// Handing over a job costs one wake-up, as does each reply.
constexpr size_t kJobReplyCount = 8;
constexpr size_t kMaxInlineReplyCount = 2;
// Copying a larger reply to the caller takes longer than waking another thread.
constexpr size_t kMaxInlineReplySize = 256 * kKiB;
constexpr uint64_t kSoleCallerRequestCount = 16;

}  // namespace

ReplyWriter::ReplyWriter(EventLoop& loop, FuseDevice& device)
    : device_(device),
      batch_write_(loop, [this] { write_batch(); }),
      threads_("fuse-reply", kMaxThreadCount) {}

void ReplyWriter::send_reply(uint64_t request_id, int error_number, BufferChain body,
                             std::shared_ptr<WriteFlag> is_written) {
  Reply reply{request_id, error_number, std::move(body), std::move(is_written)};
  if (get_total_size(reply.body) > kMaxInlineReplySize &&
      same_caller_count_ < kSoleCallerRequestCount) {
    threads_.submit_job([this, reply = std::move(reply)]() mutable { write_reply(reply); });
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
      for (Reply& reply : replies) write_reply(reply);
    });
  }
  for (Reply& reply : batch_) write_reply(reply);
  batch_.clear();
}

void ReplyWriter::write_reply(Reply& reply) const {
  if (reply.body.size() >= IOV_MAX) reply.body = {flatten_chain(reply.body)};
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + get_total_size(reply.body)),
                         .error = -reply.error_number,
                         .unique = reply.request_id};
  absl::InlinedVector<iovec, 8> pieces{{&header, sizeof(header)}};
  for (Buffer& piece : reply.body) pieces.push_back({piece.mutable_data(), piece.size()});
  // ENOENT and ENODEV mean that the kernel has aborted the request or the connection.
  if (device_.write_message(pieces) < 0 && errno != ENOENT && errno != ENODEV) {
    QFS_LOG(warning, "{}", make_system_error(errno, "write failed: path=/dev/fuse"));
  }
  if (reply.is_written) *reply.is_written = true;
}

}  // namespace quorumfs::mount
