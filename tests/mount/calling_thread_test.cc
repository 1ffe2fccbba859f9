#include "mount/kernel/calling_thread.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "mount/kernel/caller_reader.h"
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

TEST(CallingThreadTest, DerivesTheAccessMaskFromOpenFlags) {
  EXPECT_EQ(to_access_mask(O_RDONLY), R_OK);
  EXPECT_EQ(to_access_mask(O_RDONLY | O_TRUNC), R_OK | W_OK);
  EXPECT_EQ(to_access_mask(O_WRONLY | O_APPEND), W_OK);
  EXPECT_EQ(to_access_mask(O_RDWR), R_OK | W_OK);
  EXPECT_EQ(to_access_mask(O_PATH), 0);
}

}  // namespace
}  // namespace quorumfs::mount
