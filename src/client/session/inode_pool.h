#pragma once

#include <deque>
#include <optional>

#include "protocol/operations.h"

namespace quorumfs::client {

// The inode numbers that the current session has reserved and not given out.
class InodePool {
 public:
  std::optional<InodeId> take_inode() {
    if (inodes_.empty()) return std::nullopt;
    const InodeId inode = inodes_.front();
    inodes_.pop_front();
    return inode;
  }

  // Returns true if a Create should reserve more. finish_refill must then follow.
  bool start_refill() {
    const size_t expected_count = inodes_.size() + refill_count_ * kReservedInodeCount;
    if (expected_count >= 2 * kReservedInodeCount) return false;
    ++refill_count_;
    return true;
  }

  // `first_inode` is zero if nothing was reserved.
  void finish_refill(InodeId first_inode) {
    --refill_count_;
    for (uint64_t index = 0; first_inode != InodeId{} && index < kReservedInodeCount; ++index) {
      inodes_.push_back(InodeId{to_underlying(first_inode) + index});
    }
  }

  void clear() { inodes_.clear(); }

 private:
  std::deque<InodeId> inodes_;
  size_t refill_count_ = 0;
};

}  // namespace quorumfs::client
