#include "mount/supervisor/supervisor_link.h"

#include <sys/eventfd.h>
#include <sys/wait.h>

#include <csignal>

#include "base/log.h"
#include "mount/supervisor/descriptor_events.h"
#include "mount/supervisor/restart_backoff.h"
#include "mount/supervisor/supervisor.h"

namespace quorumfs::mount {
namespace {

std::atomic<int> crash_event = -1;

// No thread exits until the core is dumped, and the dump waits for threads that may in turn wait
// for the reply to a request.
void report_crashes(int death_event) {
  crash_event = death_event;
  struct sigaction action{};
  action.sa_flags = SA_RESETHAND;
  action.sa_handler = [](int signal_number) {
    eventfd_write(crash_event, 1);
    std::raise(signal_number);
  };
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGTRAP}) {
    struct sigaction previous_action{};
    sigaction(signal_number, nullptr, &previous_action);
    // A sanitizer has its own handlers.
    if (previous_action.sa_handler == SIG_DFL) sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

SupervisorLink::SupervisorLink(EventLoop& loop, MountResources& resources, bool logs_to_stderr)
    : loop_(loop),
      resources_(resources),
      logs_to_stderr_(logs_to_stderr),
      command_{kSupervisorName, resources.state->mount_point.data()},
      supervisor_(std::move(resources.parent)) {
  if (logs_to_stderr) command_.emplace_back("--foreground");
  resources.state->daemon_pid = getpid();
  pthread_mutex_t* mutex = &resources.state->daemon_mutex;
  if (pthread_mutex_lock(mutex) == EOWNERDEAD) pthread_mutex_consistent(mutex);
  report_crashes(resources.death_event.get());
  unblock_termination_signals();
}

SupervisorLink::~SupervisorLink() {
  crash_event = -1;
  pthread_mutex_unlock(&resources_.state->daemon_mutex);
}

Task<Status> SupervisorLink::start_supervision() {
  if (!supervisor_.is_open()) QFS_CO_TRY(co_await start_supervisor());
  while (!resources_.state->is_supervised) {
    if (has_input(supervisor_.get())) {
      co_return make_error(ErrorCode::io_error, "{} exited at its start", kSupervisorName);
    }
    co_await loop_.sleep_for(2ms);
  }
  tasks_.spawn(replace_dead_supervisors());
  co_return {};
}

Task<Status> SupervisorLink::start_supervisor() {
  supervisor_ = QFS_CO_TRY(co_await loop_.offload_to(
      spawn_thread_, [this] { return resources_.start_process(command_, logs_to_stderr_); }));
  co_return {};
}

Task<> SupervisorLink::replace_dead_supervisors() {
  RestartBackoff backoff;
  while (true) {
    const MonotonicTime start_time = loop_.get_time();
    co_await wait_for_input(loop_, {supervisor_.get()});
    siginfo_t exit{};
    waitid(P_PIDFD, supervisor_.get(), &exit, WEXITED);  // Reaps it if it is a child.
    QFS_LOG(warning, "the supervisor has died and is restarted: mount_point={}", command_[1]);
    co_await loop_.sleep_for(backoff.get_next_delay(loop_.get_time() - start_time));
    const Status status = co_await start_supervisor();
    if (!status) QFS_LOG(error, "{}", status.error());
  }
}

RequestRejecter::RequestRejecter(FuseDevice device)
    : thread_([device](const std::stop_token& stop) mutable {
        while (!stop.stop_requested() && device.is_connected()) {
          device.fail_pending_requests();
          device.fail_queued_requests();
          wait_for_input({device.get_descriptor()}, 10ms);
        }
      }) {}

}  // namespace quorumfs::mount
