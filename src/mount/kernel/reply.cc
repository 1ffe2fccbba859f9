#include "mount/kernel/reply.h"

#include <climits>
#include <cstddef>

#include "base/assert.h"
#include "base/log.h"

namespace quorumfs::mount {

ReplyMessage::ReplyMessage(Reply reply)
    : reply_(std::move(reply)),
      header_{.len = static_cast<uint32_t>(sizeof(header_) + get_total_size(reply_.body)),
              .error = -reply_.error_number,
              .unique = reply_.request_id},
      pieces_{{&header_, sizeof(header_)}} {
  if (reply_.body.size() >= IOV_MAX) reply_.body = {flatten_chain(reply_.body)};
  for (Buffer& piece : reply_.body) pieces_.push_back({piece.mutable_data(), piece.size()});
  if (reply_.attribute_timeout == nullptr) return;
  QFS_ASSERT(pieces_.size() == 2 && pieces_[1].iov_len == sizeof(fuse_attr_out), "size={}",
             header_.len);
  constexpr size_t kBegin = offsetof(fuse_attr_out, attr_valid_nsec);
  constexpr size_t kEnd = kBegin + sizeof(uint32_t);
  pieces_[1].iov_len = kBegin;
  pieces_.push_back({const_cast<uint32_t*>(reply_.attribute_timeout), kEnd - kBegin});
  pieces_.push_back({reply_.body[0].mutable_data() + kEnd, sizeof(fuse_attr_out) - kEnd});
}

void ReplyMessage::write_to(FuseDevice& device) const {
  // ENOENT and ENODEV mean that the request is answered or aborted, or the connection has ended.
  if (device.write_message(pieces_) < 0 && errno != ENOENT && errno != ENODEV) {
    QFS_LOG(warning, "{}", make_system_error(errno, "write failed: path=/dev/fuse"));
  }
  if (reply_.is_written) *reply_.is_written = true;
}

// After a refusal, the kernel may still be copying the other write.
void ReplyMessage::write_duplicate(FuseDevice& device) const {
  if (device.write_message(pieces_) >= 0 && reply_.is_written) *reply_.is_written = true;
}

}  // namespace quorumfs::mount
