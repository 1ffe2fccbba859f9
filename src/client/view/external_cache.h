#pragma once

#include <span>

#include "base/result.h"
#include "base/task.h"
#include "protocol/file_types.h"
#include "protocol/window_messages.h"

namespace quorumfs::client {

// A file as it was at `txid`. Two versions with equal attributes have the same contents.
struct FileVersion {
  Txid txid = 0;
  Attributes attributes;
};

// A cache of the sizes and data of the files that are open for reading, which answers without
// calling the client, as the kernel does behind a mount.
class ExternalCache {
 public:
  virtual ~ExternalCache() = default;

  // Returns once the cache can show none of `files` as it was before these versions. Until then a
  // strict client does not confirm the change to its writer, and the reads of a lagging client
  // wait, except Client::read_version. A failed call is repeated. A file may have been closed, and
  // the cache may have a newer version of it, from an open or from an own mutation.
  virtual Task<Status> invalidate_files(std::span<const FileVersion> files) = 0;

  // Reports that a lagging client's view moves to `txid`, before any call shows it.
  virtual void record_view(Txid txid) = 0;

  // A strict client's cache must not answer from `deadline` on, when other sessions stop waiting
  // for this one. The client extends a deadline that has passed only after it has invalidated each
  // file that changed meanwhile, or while the writer still waits for that. The deadline moves into
  // the past if a lease is lost, and is MonotonicTime::max() while no file is open for reading.
  virtual void set_lease_deadline(MonotonicTime deadline) = 0;

  // How long before that deadline the cache begins to stop answering.
  virtual Duration get_deadline_margin() const { return kWindowAllowance; }

  // Reports that no change of `file` will be recalled, or that they are again. An invalidation
  // follows the former, after which the cache must not answer for the file.
  virtual void set_lease_lost(InodeId file, bool is_lost) = 0;
};

}  // namespace quorumfs::client
