#pragma once

#include <thread>

#include "io/event_loop.h"
#include "mount/supervisor/mount_resources.h"

namespace quorumfs::mount {

// The daemon's duties to its supervisor: it makes its own death visible, and replaces a supervisor
// that has died. Create it on the main thread, after the handler of SIGTERM and before the first
// request is read.
class SupervisorLink {
 public:
  SupervisorLink(EventLoop& loop, MountResources& resources, bool logs_to_stderr);
  ~SupervisorLink();

  // Starts the supervisor, unless it has started this daemon, and keeps one running from then on.
  Task<Status> start_supervision();

 private:
  Task<Status> start_supervisor();
  Task<> replace_dead_supervisors();

  EventLoop& loop_;
  MountResources& resources_;
  const bool logs_to_stderr_;
  std::vector<std::string> command_;
  FileDescriptor supervisor_;  // A pidfd.
  WorkerPool spawn_thread_{"spawn", 1};
  TaskScope tasks_;
};

// Fails every request from another thread while it exists. A daemon that has stopped serving needs
// it to join threads that wait for the mount.
class RequestRejecter {
 public:
  explicit RequestRejecter(FuseDevice device);

 private:
  std::jthread thread_;
};

}  // namespace quorumfs::mount
