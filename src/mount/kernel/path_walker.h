#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/event_loop.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// Resolves paths in the daemon's own filesystem, which is the only way to make the kernel move a
// directory's entry: d_splice_alias does so when a lookup finds it under another name. The
// destructor joins the walking thread, so the kernel's requests must be answered meanwhile.
class PathWalker {
 public:
  using Path = std::vector<std::string>;  // The names from the root down.

  enum class Outcome : uint8_t {
    resolved,
    busy,    // A request failed with EINTR.
    locked,  // The kernel could not take the locks for a move.
    failed,
  };

  // `device_number` is the filesystem's st_dev. Only an unprivileged daemon uses `mount_point` and
  // `root`, the inode that is mounted there.
  PathWalker(EventLoop& loop, int device, dev_t device_number, std::string mount_point,
             InodeId root)
      : loop_(loop),
        device_(device),
        device_number_(device_number),
        mount_point_(std::move(mount_point)),
        root_(root) {}

  // Returns an outcome for each path. Walks run one at a time.
  Future<std::vector<Outcome>> start_walk(std::vector<Path> paths);

  // Returns the thread of the current or last walk, as the kernel's requests name it.
  pid_t get_thread_id() const { return thread_id_; }
  bool is_walking_thread(pid_t thread_id) const { return is_walking_ && thread_id == thread_id_; }

  // True while the walk waits for a lock of the kernel, or for another lookup of the same name.
  bool is_blocked() const;

  // Returns the inode numbers of the working directories in the filesystem that /proc shows.
  Future<std::vector<uint64_t>> start_process_scan();

  // Returns the paths in the filesystem on which a process that /proc shows has another mount.
  Future<std::vector<Path>> start_mount_scan();

  // Returns true if there is such a path for one thread.
  bool has_nested_mounts(pid_t thread_id) const;

 private:
  Result<FileDescriptor> open_root() const;
  std::vector<Outcome> walk_paths(const std::vector<Path>& paths);

  EventLoop& loop_;
  const int device_;
  const dev_t device_number_;
  const std::string mount_point_;
  const InodeId root_;
  std::atomic<pid_t> thread_id_ = kAnonymousThreadId;
  std::atomic<bool> is_walking_ = false;
  WorkerPool walk_thread_{"path-walk", 1};
  WorkerPool scan_thread_{"process-scan", 1};
};

}  // namespace quorumfs::mount
