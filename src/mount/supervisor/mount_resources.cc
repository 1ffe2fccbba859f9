#include "mount/supervisor/mount_resources.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <csignal>

namespace quorumfs::mount {
namespace {

// A child finds its descriptors at these numbers.
constexpr int kDevice = 3;
constexpr int kMemory = 4;
constexpr int kFenceTimer = 5;
constexpr int kStopEvent = 6;
constexpr int kDeathEvent = 7;
constexpr int kParent = 8;
constexpr int kGrantTimer = 9;
constexpr int kFirstFenceGroup = 10;
constexpr int kSecondFenceGroup = 11;
constexpr int kFirstUnusedDescriptor = 12;

Result<FileDescriptor> check_descriptor(int descriptor, std::string_view function_name) {
  if (descriptor < 0) return make_system_error(errno, fmt::format("{} failed", function_name));
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> create_event() {
  return check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
}

Result<FileDescriptor> create_timer() {
  return check_descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK),
                          "timerfd_create");
}

Result<FileDescriptor> open_process(pid_t pid) {
  return check_descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), "pidfd_open");
}

FileDescriptor adopt_descriptor(int descriptor) {
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return FileDescriptor(descriptor);
}

sigset_t get_termination_signals() {
  sigset_t signals{};
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

Status map_state(MountResources& resources) {
  void* address = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED,
                       resources.memory.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map the mount's shared state");
  // A core dump would allocate every unused page.
  madvise(address, sizeof(SharedState), MADV_DONTDUMP);
  resources.state.reset(static_cast<SharedState*>(address));
  return {};
}

}  // namespace

void MountResources::StateUnmapper::operator()(SharedState* address) const {
  munmap(address, sizeof(SharedState));
}

Result<MountResources> MountResources::create(std::span<const std::string> daemon_command) {
  MountResources resources;
  resources.memory =
      QFS_TRY(check_descriptor(memfd_create("quorumfs-mount", MFD_CLOEXEC), "memfd_create"));
  resources.fence_timer = QFS_TRY(create_timer());
  resources.grant_timer = QFS_TRY(create_timer());
  resources.stop_event = QFS_TRY(create_event());
  resources.death_event = QFS_TRY(create_event());
  if (ftruncate(resources.memory.get(), sizeof(SharedState)) != 0) {
    return make_system_error(errno, "cannot size the mount's shared state");
  }
  QFS_TRY(map_state(resources));
  resources.reset_daemon_mutex();

  std::string command;
  for (const std::string& argument : daemon_command) command.append(argument).push_back('\0');
  if (command.size() >= resources.state->daemon_command.size()) {
    return make_error(ErrorCode::invalid_argument, "the options are too long: size={} max_size={}",
                      command.size(), resources.state->daemon_command.size() - 1);
  }
  std::ranges::copy(command, resources.state->daemon_command.begin());
  return resources;
}

Result<MountResources> MountResources::inherit() {
  struct stat memory_status{};
  if (fstat(kMemory, &memory_status) != 0 || memory_status.st_size != sizeof(SharedState)) {
    return make_error(ErrorCode::invalid_argument, "only a running mount can start this process");
  }
  MountResources resources;
  resources.device = adopt_descriptor(kDevice);
  resources.memory = adopt_descriptor(kMemory);
  resources.fence_timer = adopt_descriptor(kFenceTimer);
  resources.grant_timer = adopt_descriptor(kGrantTimer);
  resources.stop_event = adopt_descriptor(kStopEvent);
  resources.death_event = adopt_descriptor(kDeathEvent);
  resources.parent = adopt_descriptor(kParent);
  QFS_TRY(map_state(resources));
  if (resources.state->has_fence) {
    resources.fence.groups = {adopt_descriptor(kFirstFenceGroup),
                              adopt_descriptor(kSecondFenceGroup)};
  }
  return resources;
}

Result<FileDescriptor> MountResources::start_process(std::span<const std::string> command,
                                                     bool shares_stderr) const {
  posix_spawn_file_actions_t actions{};
  posix_spawnattr_t attributes{};
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_settings = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  const sigset_t blocked_signals = get_termination_signals();
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  const FileDescriptor own_process = QFS_TRY(open_process(getpid()));
  std::vector<FileDescriptor> copies;  // Above the targets, so that no dup2 overwrites a source.
  int target = kDevice;
  for (const FileDescriptor* source :
       {&device, &memory, &fence_timer, &stop_event, &death_event, &own_process, &grant_timer,
        &fence.groups[0], &fence.groups[1]}) {
    if (!source->is_open()) break;
    copies.push_back(QFS_TRY(
        check_descriptor(fcntl(source->get(), F_DUPFD_CLOEXEC, kFirstUnusedDescriptor), "fcntl")));
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), target++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, target);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (stream == STDERR_FILENO && shares_stderr) continue;
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }

  std::vector<char*> arguments;
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  pid_t pid = 0;
  if (const int error_number =
          posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, arguments.data(), environ)) {
    return make_system_error(error_number, "cannot start " + command[0]);
  }
  Result<FileDescriptor> process = open_process(pid);
  if (!process) kill(pid, SIGKILL);
  return process;
}

std::vector<std::string> MountResources::get_daemon_command() const {
  std::vector<std::string> command;
  for (const char* text = state->daemon_command.data(); *text != '\0';) {
    text += command.emplace_back(text).size() + 1;
  }
  return command;
}

void MountResources::reset_daemon_mutex() const {
  pthread_mutexattr_t attributes{};
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&state->daemon_mutex, &attributes);
  pthread_mutexattr_destroy(&attributes);
}

void unblock_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace quorumfs::mount
