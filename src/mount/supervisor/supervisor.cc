#include "mount/supervisor/supervisor.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "io/posix_time.h"
#include "mount/kernel/busy_threads.h"
#include "mount/kernel/fuse_metadata_kernel.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/supervisor/descriptor_events.h"
#include "mount/supervisor/mount_resources.h"
#include "mount/supervisor/restart_backoff.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 1s;
// Calls wait for the next daemon, unless the last one is blocked in its exit for this long, or
// has failed to start and takes this long to be replaced, or the next takes this long to start.
constexpr Duration kMaxBlockedTime = 250ms;
constexpr Duration kMaxRestartDelay = 1s;
constexpr Duration kMaxStartTime = 10s;

Duration get_uptime() { return read_clock(CLOCK_BOOTTIME); }

// Reaps the daemon. The first one is not a child, so its status is unknown.
std::string describe_exit(const FileDescriptor& daemon) {
  siginfo_t exit{};
  if (waitid(P_PIDFD, daemon.get(), &exit, WEXITED) != 0) return "";
  return fmt::format(" {}={}", exit.si_code == CLD_EXITED ? "status" : "signal", exit.si_status);
}

void forward_termination_signals(int stop_event) {
  static int event = -1;
  event = stop_event;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { eventfd_write(event, 1); });
  }
  unblock_termination_signals();
}

class Supervisor {
 public:
  explicit Supervisor(MountResources resources) : resources_(std::move(resources)) {}

  void run() {
    forward_termination_signals(resources_.stop_event.get());
    // A predecessor may have consumed the expiry of either timer.
    end_grants();
    resources_.fence.raise_fence();
    resources_.state->is_supervised = true;
    FileDescriptor daemon = std::move(resources_.parent);
    RestartBackoff backoff;
    while (true) {
      const Duration start_time = get_uptime();
      if (daemon.is_open()) supervise_daemon(daemon);
      if (has_mount_ended()) break;
      const Duration delay = backoff.get_next_delay(get_uptime() - start_time);
      QFS_LOG(warning, "the daemon has died and is restarted: mount_point={}{} delay={:.2f}s",
              mount_point_, describe_exit(daemon), to_seconds(delay));
      wait_before_restart(delay);
      if (has_mount_ended()) break;
      daemon = start_daemon();
    }
    if (device_.is_connected())
      detach_mount(resources_.state->mount_id, resources_.state->device_number);
    resources_.device = FileDescriptor();  // Aborts the connection.
    deny_reads_until_unmounted();
  }

 private:
  bool has_mount_ended() const {
    return has_input(resources_.stop_event.get()) || !device_.is_connected();
  }

  // Returns once the daemon has exited, and all that it had started is answered.
  void supervise_daemon(const FileDescriptor& daemon) {
    const int timer = resources_.fence_timer.get();
    const int grant_timer = resources_.grant_timer.get();
    const int death_event = resources_.death_event.get();
    std::thread watcher([&] { report_death(daemon); });
    const Duration start_deadline = get_uptime() + kMaxStartTime;
    const std::atomic<bool>& is_restarting = resources_.state->is_restarting;
    while (!has_input(death_event)) {
      wait_for_input({timer, grant_timer, death_event},
                     is_restarting ? std::optional(kPollInterval) : std::nullopt);
      // It may be waiting for its own mount.
      if (is_restarting && get_uptime() > start_deadline) fail_all_requests();
      if (consume_event(grant_timer)) end_grants();
      if (consume_event(timer)) resources_.fence.raise_fence();
    }
    // A thread that waits in the kernel for a caller's lock keeps the process from exiting, until
    // that caller has its reply.
    Duration unblocked_time = get_uptime();
    for (bool has_exited = false; !has_exited;) {
      has_exited = has_input(daemon.get());
      end_grants();
      resources_.fence.raise_fence();
      device_.fail_pending_changes(resources_.state->daemon_pid);
      if (!may_have_blocked_thread(daemon.get()) || has_input(daemon.get())) {
        unblocked_time = get_uptime();
      } else if (get_uptime() - unblocked_time > kMaxBlockedTime) {
        fail_all_requests();
      }
      wait_for_input({daemon.get()}, kPollInterval);
    }
    const PendingEvents& events = resources_.state->pending_events;
    resources_.fence.deny_read_events(std::max(events.max_descriptor.load(), events.last_event.fd));
    watcher.join();
    consume_event(death_event);
    resources_.reset_daemon_mutex();
  }

  void end_grants() const {
    const SharedState& state = *resources_.state;
    end_window_grants(state.metadata_grants, [&](InodeId inode) {
      invalidate_node(device_.get_descriptor(),
                      inode == state.root.inode ? FUSE_ROOT_ID : to_underlying(inode));
    });
  }

  // A pidfd reports only the exit of the last thread, but the mutex that of the main thread.
  void report_death(const FileDescriptor& daemon) const {
    pthread_mutex_t* mutex = &resources_.state->daemon_mutex;
    while (true) {
      const bool has_died = pthread_mutex_lock(mutex) == EOWNERDEAD;
      pthread_mutex_unlock(mutex);
      // Otherwise the daemon is starting or exiting.
      if (has_died || wait_for_input({daemon.get()}, kPollInterval)) break;
    }
    eventfd_write(resources_.death_event.get(), 1);
  }

  void wait_before_restart(Duration delay) {
    const bool fails_requests = delay > kMaxRestartDelay && resources_.state->is_restarting;
    const int device = fails_requests ? device_.get_descriptor() : -1;
    if (fails_requests) device_.fail_pending_requests();
    const Duration end_time = get_uptime() + delay;
    for (Duration rest = delay; rest > 0s && !has_mount_ended(); rest = end_time - get_uptime()) {
      wait_for_input({resources_.stop_event.get(), device}, std::min(rest, kMaxPollInterval));
      if (fails_requests) device_.fail_queued_requests();
    }
  }

  void fail_all_requests() {
    device_.fail_pending_requests();
    device_.fail_queued_requests();
  }

  FileDescriptor start_daemon() const {
    resources_.state->is_restarting = true;
    auto daemon = resources_.start_process(resources_.get_daemon_command(), /*shares_stderr=*/true);
    if (daemon) return daemon.take_value();
    QFS_LOG(error, "{}", daemon.error());
    return FileDescriptor();
  }

  // Files can stay open after SIGTERM or a forced unmount, and closing the groups would let the
  // kernel answer from their cached pages. Reading an event denies it, since its open now fails.
  void deny_reads_until_unmounted() const {
    const auto& groups = resources_.fence.groups;
    Duration interval = kPollInterval;
    while (resources_.fence.has_filesystem()) {
      wait_for_input({groups[0].get(), groups[1].get()}, interval);
      interval = std::min(2 * interval, kMaxPollInterval);
      for (const FileDescriptor& group : groups) {
        fanotify_event_metadata event{};
        if (read(group.get(), &event, sizeof(event)) <= 0) continue;
        const FileDescriptor special_file(event.fd);
        send_verdict(group.get(), event.fd, /*is_allowed=*/true);
      }
    }
  }

  MountResources resources_;
  FuseDevice device_ = resources_.get_device();
  const std::string mount_point_ = resources_.state->mount_point.data();
};

}  // namespace

Status run_supervisor() {
  // The fence must rise in time on an overloaded machine. Without the privilege, it has a margin.
  const sched_param lowest_priority{.sched_priority = 1};
  sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &lowest_priority);
  std::signal(SIGPIPE, SIG_IGN);  // The reader of stderr may exit with the first daemon.
  Supervisor(QFS_TRY(MountResources::inherit())).run();
  return {};
}

}  // namespace quorumfs::mount
