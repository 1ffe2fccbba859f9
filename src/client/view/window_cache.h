#pragma once

#include "base/task.h"
#include "protocol/file_types.h"
#include "protocol/window_messages.h"

namespace quorumfs::client {

// A cache of stable names, attributes or data that answers without calling the client, as the
// kernel does behind a mount.
class WindowCache {
 public:
  virtual ~WindowCache() = default;

  // Reports that a session, possibly the own, may change `inode` within `scope`, or that the client
  // will no longer learn of its claims. It may not call the client.
  virtual void revoke_inode(InodeId inode, ClaimScope scope) = 0;

  // Reports that `inode` has a new version, whoever made it. It may not call the client.
  virtual void record_change(InodeId /*inode*/) {}

  // The client acknowledges no claim before this returns.
  virtual Task<> wait_until_revoked() = 0;

  // Reports the end of the newest window, after the revocations of each update. Unless the client
  // acknowledges a claim, no session changes what is unclaimed until kWindowAllowance after
  // that. MonotonicTime() revokes every inode.
  virtual void set_window_end(MonotonicTime time) = 0;

  // How long before the end of that allowance the cache begins to stop answering.
  virtual Duration get_margin() const { return kWindowAllowance; }
};

}  // namespace quorumfs::client
