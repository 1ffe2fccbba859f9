#pragma once

#include <memory>

#include "base/buffer.h"
#include "mount/kernel/fuse_device.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// The answer to one request of the kernel.
struct Reply {
  uint64_t request_id = 0;
  pid_t thread_id = kAnonymousThreadId;  // Of the caller.
  int error_number = 0;                  // An errno, or zero.
  BufferChain body;
  std::shared_ptr<WriteFlag> is_written;  // If not null, it is set once the kernel has the reply.
  // If not null, the body is a fuse_attr_out, and the kernel reads `attr_valid_nsec` from here.
  const uint32_t* attribute_timeout = nullptr;
};

// A Reply in the form that /dev/fuse takes.
class ReplyMessage {
 public:
  explicit ReplyMessage(Reply reply);
  ReplyMessage(ReplyMessage&&) = delete;

  // Thread-safe. Unless it fails, it takes no lock and allocates nothing.
  void write_to(FuseDevice& device) const;

  // May overlap a call of write_to, since the kernel takes only the first write.
  void write_duplicate(FuseDevice& device) const;

 private:
  Reply reply_;
  fuse_out_header header_;
  absl::InlinedVector<iovec, 8> pieces_;
};

}  // namespace quorumfs::mount
