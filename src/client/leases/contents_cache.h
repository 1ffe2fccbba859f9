#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"

namespace quorumfs::client {

// A cache of the sizes and data of open files that answers without calling the client, as the
// kernel does behind a mount. See journal/open-file-leases.md.
class ContentsCache {
 public:
  virtual ~ContentsCache() = default;

  // Makes `file` show every change that was committed before this call. A failed call is repeated.
  virtual Task<Status> update_file(InodeId file) = 0;

  // Stops answering for `file` until update_file, because its lease has lapsed.
  virtual void suspend_file(InodeId file) = 0;
};

}  // namespace quorumfs::client
