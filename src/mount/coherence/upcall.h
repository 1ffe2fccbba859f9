#pragma once

#include "base/ids.h"
#include "client/view/call_barrier.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// A request from the kernel about a live file.
struct Upcall {
  uint64_t node_id = 0;
  pid_t thread_id = kAnonymousThreadId;
  // Set once the reply must be sent without any further suspension.
  std::shared_ptr<WriteFlag> is_reply_written;
  Txid own_txid = 0;                 // Of its mutation, if that is known.
  bool has_waited_for_view = false;  // See CacheOwner::wait_for_view.
  // For an OPEN: the size in all replies about the kernel's inode, if they are known to be equal.
  std::optional<uint64_t> only_sent_size;
  client::CallBarrier barrier;  // See BarrierChains.
};

}  // namespace quorumfs::mount
