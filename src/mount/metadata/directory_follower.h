#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// Keeps the working directories right, although a chdir into a granted directory sends no request.
class DirectoryFollower {
 public:
  virtual ~DirectoryFollower() = default;

  // Returns once the kernel has `directory`, which was moved, under its new name.
  virtual Task<Status> add_directory(InodeId directory) = 0;

  // Returns true if `directory` is followed. It then stays so until
  // MetadataGrants::try_release_path has succeeded, and a scan has followed that.
  virtual bool hold_path(InodeId directory) = 0;

  // True while `parent` may have an entry that has yet to be moved. MoveBarriers must see each walk
  // through it.
  virtual bool has_pending_move(InodeId parent) const = 0;

  // Reports the last attributes of a removed `directory`, which a process may have entered
  // unnoticed.
  virtual void record_removal(const Attributes& directory) = 0;

  // Reports that a process may have entered a directory unnoticed.
  virtual void request_scan() = 0;

  // Returns once each directory that a process has entered before this call is followed.
  virtual Task<> scan_processes() = 0;
};

}  // namespace quorumfs::mount
