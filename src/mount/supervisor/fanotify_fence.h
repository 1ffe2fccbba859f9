#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/semaphore.h"
#include "io/event_loop.h"
#include "mount/kernel/fence.h"
#include "mount/supervisor/mount_resources.h"

namespace quorumfs::mount {

// The daemon's side of the fence. It sets the supervisor's timer, and gives each event a verdict.
// Every system call on an event's file can wait for the daemon's own loop, so it runs on a thread.
class FanotifyFence final : public Fence {
 public:
  FanotifyFence(EventLoop& loop, const MountResources& resources);

  bool is_available() const override { return groups_.is_open(); }
  void set_deadline(MonotonicTime deadline) override;
  void raise_fence() override;
  void lower_fence() override;
  bool is_raised() const override;
  void hold_node(uint64_t node_id) override;
  void release_node(uint64_t node_id) override;
  void set_call_handler(CallHandler handler) override;

  // Call it for each OPEN. Returns true if reading an event has caused it, in which case it must
  // succeed at once and leave the kernel's caches as they are.
  bool claim_open(pid_t thread_id, uint64_t node_id);

  // From now on, spares the mount at `mount_point` the event of its first read after each raise.
  // The kernel opens the file for an event, which fails for the holder of an F_SETLEASE lease.
  void start_lowering(std::string mount_point, dev_t device_number, bool has_old_readers);

 private:
  class Call;

  Task<> lower_for_mount_point(std::string mount_point, dev_t device_number, bool has_old_readers);
  void request_lowering();
  Task<> deny_interrupted_calls();
  Task<> receive_events();
  Task<> receive_event(int group);
  FileDescriptor read_event(int group);
  bool needs_handler() const;
  Future<bool> lower_for_file(std::shared_ptr<FileDescriptor> file);
  absl::AnyInvocable<bool() const> make_lowering_check() const;
  bool has_expired() const;
  void raise_if_expired();

  EventLoop& loop_;
  const FenceGroups& groups_;
  PendingEvents& pending_events_;
  // Each process has its own timer, so that either suffices.
  const int supervisor_timer_;
  const FileDescriptor own_timer_;
  DescriptorWatch own_timer_watch_;

  std::atomic<MonotonicTime> raise_time_ = MonotonicTime::max();
  std::atomic<bool> is_raised_;
  std::atomic<pid_t> event_thread_id_ = 0;
  std::optional<uint64_t> opened_node_id_;
  absl::flat_hash_set<uint64_t> held_node_ids_;
  std::atomic<uint64_t> hold_count_ = 0;  // Of the calls of hold_node.
  size_t inode_mark_count_ = 0;
  bool needs_lowering_ = false;
  CallHandler handler_;
  Notifier state_changed_;

  Semaphore descriptor_slots_;
  absl::flat_hash_set<Call*> waiting_calls_;
  WorkerPool event_thread_{"fence-event", 1};
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
