#include "mount/kernel/calling_thread.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <functional>
#include <thread>

#include "io/event_loop.h"
#include "mount/kernel/caller_reader.h"
#include "mount/kernel/fuse_metadata_kernel.h"
#include "mount/kernel/proc_files.h"
#include "protocol/permissions.h"

namespace quorumfs::mount {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Unlike setgroups(3), the system call affects only the calling thread.
bool set_thread_groups(const std::vector<gid_t>& groups) {
  return syscall(SYS_setgroups, groups.size(), groups.data()) == 0;
}

TEST(CallerReaderTest, SeesEachChangeOfTheGroups) {
  if (geteuid() != 0) GTEST_SKIP() << "setgroups needs root";
  const std::jthread thread([] {
    CallerReader reader;
    setfsuid(100);
    ASSERT_TRUE(set_thread_groups({5, 4'000'000'000}));
    EXPECT_THAT(reader.read_caller(gettid(), 100, 100).groups, ElementsAre(5, 4'000'000'000));
    ASSERT_TRUE(set_thread_groups({6}));
    EXPECT_THAT(reader.read_caller(gettid(), 100, 100).groups, ElementsAre(6));
    ASSERT_TRUE(set_thread_groups({}));
    EXPECT_THAT(reader.read_caller(gettid(), 100, 100).groups, IsEmpty());
    EXPECT_THAT(reader.read_caller(/*thread_id=*/0, 100, 100).groups, IsEmpty());
  });
}

TEST(CallerReaderTest, SeesAProcessEnterAUserNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "the process must start with capabilities";
  const pid_t child = fork();
  if (child == 0) {
    raise(SIGSTOP);
    if (unshare(CLONE_NEWUSER) == 0) raise(SIGSTOP);
    _exit(0);
  }
  CallerReader reader;
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  EXPECT_TRUE(has_global_capability(reader.read_caller(child, 0, 0), Capability::chown));
  kill(child, SIGCONT);
  waitpid(child, &status, WUNTRACED);
  if (!WIFSTOPPED(status)) GTEST_SKIP() << "user namespaces are disabled";
  EXPECT_FALSE(has_global_capability(reader.read_caller(child, 0, 0), Capability::chown));
  kill(child, SIGKILL);
  waitpid(child, &status, 0);
  EXPECT_FALSE(has_global_capability(reader.read_caller(child, 0, 0), Capability::chown));
}

TEST(CallingThreadTest, ReadsTheStateOfAThreadWithAnyName) {
  const std::jthread thread([] {
    pthread_setname_np(pthread_self(), "a) S 1\n) S");
    const ThreadState state = read_thread_state(gettid()).value_or(ThreadState{});
    EXPECT_EQ(state.activity, ThreadActivity::runnable);
  });
  const ThreadState unknown_state{.activity = ThreadActivity::blocked};
  EXPECT_EQ(read_thread_state(INT32_MAX).value_or(unknown_state).activity, ThreadActivity::idle);
}

// Returns true if read_caller_state reports `activity` for a thread that repeats `run_step` and
// never sleeps. Both threads share one core, so each read finds that thread preempted.
bool reaches_activity(const std::function<void()>& run_step, ThreadActivity activity) {
  constexpr int kMaxReadCount = 2000;
  bool has_activity = false;
  std::jthread([&] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EventLoop loop;
    const std::vector<char> init_request(4096);
    FuseMetadataKernel kernel(loop, /*device=*/-1, init_request, kRootInode);
    std::atomic<pid_t> thread_id = kAnonymousThreadId;
    const std::jthread caller([&](const std::stop_token& stop_token) {
      thread_id = gettid();
      while (!stop_token.stop_requested()) run_step();
    });
    for (int read_count = 0; read_count < kMaxReadCount && !has_activity; ++read_count) {
      std::this_thread::sleep_for(5ms);
      const std::optional<ThreadState> state = kernel.read_caller_state(thread_id);
      has_activity = state && state->activity == activity;
    }
  }).join();
  return has_activity;
}

TEST(CallingThreadTest, PreemptedCallerIsIdleOnlyInUserMode) {
  if (read_proc_file(open_proc_file(gettid(), "stack")).empty() || !has_own_proc_filesystem()) {
    GTEST_SKIP() << "/proc shows no kernel stacks";
  }
  EXPECT_TRUE(reaches_activity([] {}, ThreadActivity::idle));
  std::vector<char> bytes(size_t{16} << 20);
  const auto run_system_call = [&] { std::ignore = getrandom(bytes.data(), bytes.size(), 0); };
  EXPECT_TRUE(reaches_activity(run_system_call, ThreadActivity::runnable));
}

TEST(CallingThreadTest, DerivesTheAccessMaskFromOpenFlags) {
  EXPECT_EQ(to_access_mask(O_RDONLY), R_OK);
  EXPECT_EQ(to_access_mask(O_RDONLY | O_TRUNC), R_OK | W_OK);
  EXPECT_EQ(to_access_mask(O_WRONLY | O_APPEND), W_OK);
  EXPECT_EQ(to_access_mask(O_RDWR), R_OK | W_OK);
  EXPECT_EQ(to_access_mask(O_PATH), 0);
}

}  // namespace
}  // namespace quorumfs::mount
