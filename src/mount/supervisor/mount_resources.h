#pragma once

#include <memory>
#include <span>
#include <string>

#include "mount/supervisor/fence_groups.h"
#include "mount/supervisor/shared_state.h"

namespace quorumfs::mount {

// What the daemon and the supervisor both hold, so that either can replace the other. None of it
// refers to the mount, which can therefore be unmounted whatever state they are in.
struct MountResources {
  struct StateUnmapper {
    void operator()(SharedState* address) const;
  };

  // In the first daemon, which adds `device` and `fence`. `daemon_command` is the command line of
  // its successors.
  static Result<MountResources> create(std::span<const std::string> daemon_command);

  // In a process that start_process has started.
  static Result<MountResources> inherit();

  // Runs the executable of this process again, even if an upgrade has replaced its file, in a new
  // session and in the root directory. Returns a pidfd. The child inherits stderr only if
  // `shares_stderr`. Do not call it on the daemon's loop: closing a descriptor can send a request.
  Result<FileDescriptor> start_process(std::span<const std::string> command,
                                       bool shares_stderr) const;

  std::vector<std::string> get_daemon_command() const;

  // Only while no daemon runs.
  void reset_daemon_mutex() const;

  FuseDevice get_device() const { return {device.get(), state->pending_requests}; }

  FileDescriptor device;
  FileDescriptor memory;
  FileDescriptor fence_timer;  // The supervisor raises the fence when this timerfd expires.
  FileDescriptor grant_timer;  // Likewise for the attributes that a WindowGrants has granted.
  FileDescriptor stop_event;   // An eventfd that stays readable once either got SIGTERM or SIGINT.
  FileDescriptor death_event;  // An eventfd that is readable once the daemon answers no more.
  FileDescriptor parent;       // A pidfd of the process that started this one, if it is a peer.
  FenceGroups fence;
  std::unique_ptr<SharedState, StateUnmapper> state;
};

// A child of start_process calls it once it handles SIGINT and SIGTERM. If they killed it before
// that, its peer would replace it and not end the mount.
void unblock_termination_signals();

}  // namespace quorumfs::mount
