#include "cli/local/node_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace quorumfs::cli {
namespace {

constexpr Duration kExitPollInterval = 5ms;
constexpr Duration kTerminateTimeout = 5s;
constexpr Duration kKillTimeout = 30s;

// Returns only on failure, with errno set. It runs between fork and exec, so every call in it is
// async-signal-safe.
void execute_in_child(const char* const* arguments, const char* lock_path, const char* log_path) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  setsid();
  // An inherited pipe would make the caller's reader wait until the node exits.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const int input = open("/dev/null", O_RDONLY | O_CLOEXEC);
  const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  const int lock_file = open(lock_path, O_WRONLY | O_CREAT, 0644);
  struct flock lock = {.l_type = F_WRLCK};
  if (input < 0 || log < 0 || lock_file < 0 || fcntl(lock_file, F_SETLK, &lock) != 0) return;
  dup2(input, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  execv(arguments[0], const_cast<char* const*>(arguments));
}

}  // namespace

Status NodeProcess::start() const {
  std::error_code error;
  const std::string program_path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "readlink /proc/self/exe");
  const char* arguments[] = {program_path.c_str(), "serve", "--config", config_path_.c_str(),
                             nullptr};
  const std::string lock_path = get_lock_path();
  const std::string log_path = get_log_path();

  // The child reports its errno through this pipe, which a successful exec closes.
  int error_pipe[2];
  if (pipe2(error_pipe, O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const pid_t pid = fork();
  int error_number = errno;
  if (pid == 0) {
    execute_in_child(arguments, lock_path.c_str(), log_path.c_str());
    error_number = errno;
    std::ignore = write(error_pipe[1], &error_number, sizeof error_number);
    _exit(1);
  }
  close(error_pipe[1]);
  const bool has_failed = pid < 0 || read(error_pipe[0], &error_number, sizeof error_number) > 0;
  close(error_pipe[0]);
  if (has_failed) return make_system_error(error_number, "start " + config_path_.native());
  return {};
}

std::optional<pid_t> NodeProcess::find_pid() const {
  const int lock_file = open(get_lock_path().c_str(), O_RDONLY | O_CLOEXEC);
  if (lock_file < 0) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  const bool is_locked = fcntl(lock_file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(lock_file);
  // An owner in another PID namespace has l_pid 0, which kill would take as our process group.
  return is_locked && lock.l_pid > 0 ? std::optional(lock.l_pid) : std::nullopt;
}

bool NodeProcess::wait_for_exit(Duration timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (find_pid()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return true;
}

void NodeProcess::send_signal(int signal_number) const {
  if (const std::optional<pid_t> pid = find_pid()) kill(*pid, signal_number);
}

std::string NodeProcess::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

Status stop_processes(std::span<const NodeProcess> processes) {
  for (const NodeProcess& process : processes) {
    process.send_signal(SIGTERM);
    process.send_signal(SIGCONT);
  }
  for (const NodeProcess& process : processes) {
    if (!process.wait_for_exit(kTerminateTimeout)) process.send_signal(SIGKILL);
    if (!process.wait_for_exit(kKillTimeout)) {
      return make_error(ErrorCode::timeout, "process is still running after SIGKILL: pid={}",
                        process.find_pid().value_or(0));
    }
  }
  return {};
}

}  // namespace quorumfs::cli
