#include "cli/daemon.h"

#include <fcntl.h>
#include <limits.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

namespace quorumfs::cli {
namespace {

// The child writes either this byte or an error message to the pipe.
constexpr char kReadyByte = '\0';

// Releases the caller's terminal, pipes and working directory.
void detach_from_caller() {
  std::ignore = chdir("/");
  const int null_device = open("/dev/null", O_RDWR | O_CLOEXEC);
  if (null_device < 0) return;
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device, descriptor);
  }
  close(null_device);
}

}  // namespace

Status run_as_daemon(
    const std::function<Status(const std::function<void()>& report_ready)>& serve) {
  int status_pipe[2];
  if (pipe2(status_pipe, O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error(errno, "fork");
  if (pid == 0) {
    // Interrupting a command that still waits must cancel it.
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    if (getppid() != parent_pid) _exit(1);
    const Status status = serve([&] {
      prctl(PR_SET_PDEATHSIG, 0);
      setsid();  // Not earlier: autofs blocks all but the automounter's process group.
      detach_from_caller();
      std::ignore = write(status_pipe[1], &kReadyByte, 1);
    });
    if (status) _exit(0);
    const std::string message = to_string(status.error());
    std::ignore = write(status_pipe[1], message.data(), message.size());
    _exit(1);
  }
  close(status_pipe[1]);
  char report[PIPE_BUF];
  const ssize_t size = read(status_pipe[0], report, sizeof report);
  close(status_pipe[0]);
  if (size <= 0) return make_error(ErrorCode::io_error, "the daemon exited before it was ready");
  if (report[0] != kReadyByte) return Error{.message = std::string(report, size)};
  return {};
}

}  // namespace quorumfs::cli
