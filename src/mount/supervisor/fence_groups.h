#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace quorumfs::mount {

// The fanotify groups that make up the fence. Each has a permanent FAN_ACCESS_PERM mark on the
// filesystem, so every read waits for a verdict unless a mark on its mount or inode ignores that
// event. Raising the fence flushes those marks. That takes no path, so no process has to keep the
// filesystem open, and it sends no request to the daemon. The fence is lowered for each bind mount
// at its next read, whose event supplies the path.
//
// One group would let a daemon that is paused inside lower_fence undo the supervisor's raise.
// With two, that raise has flushed the group whose mark the daemon does not add next.
//
// All methods are thread-safe, and have no effect if the groups are not open.
struct FenceGroups {
  enum class Scope : uint8_t { mount, inode };

  // Fails with not_permitted without CAP_SYS_ADMIN.
  static Result<FenceGroups> create();

  bool is_open() const { return groups[0].is_open(); }

  // Files that were opened before are not fenced. May send a request to the daemon.
  Status mark_filesystem(const FileDescriptor& root) const;
  bool has_filesystem() const;  // True from then until the kernel has destroyed it.

  void raise_fence() const;

  // `path` is null, or "." for an O_PATH directory. `may_lower` must turn false before a raise that
  // has to last. One thread at a time may call this, and it may send a request to the daemon.
  void lower_fence(Scope scope, const FileDescriptor& file, const char* path,
                   absl::FunctionRef<bool()> may_lower) const;

  // Denies the events that were read as a descriptor of at most `max_descriptor`.
  void deny_read_events(int max_descriptor) const;

  std::array<FileDescriptor, 2> groups{FileDescriptor(), FileDescriptor()};
};

void send_verdict(int group, int event_descriptor, bool is_allowed);

}  // namespace quorumfs::mount
