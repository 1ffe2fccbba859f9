#include "mount/kernel/thread_probe.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

namespace quorumfs::mount {
namespace {

// The caller of a clone with CLONE_VFORK sleeps uninterruptibly until the child has exited.
void sleep_until_readable(int descriptor) {
  const auto child = syscall(SYS_clone, CLONE_VFORK | SIGCHLD, nullptr, nullptr, nullptr, nullptr);
  if (char byte = 0; child == 0) syscall(SYS_exit, syscall(SYS_read, descriptor, &byte, 1));
  waitpid(static_cast<pid_t>(child), nullptr, 0);
}

TEST(ThreadProbeTest, IgnoresASleepOutsideTheExpectedCall) {
  int descriptors[2] = {};
  ASSERT_EQ(pipe(descriptors), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  std::promise<ThreadProbe> promise;
  std::future<ThreadProbe> future = promise.get_future();
  std::thread thread([&] {
    promise.set_value(ThreadProbe());
    sleep_until_readable(read_end.get());
  });
  const ThreadProbe probe = future.get();
  while (!probe.is_blocked(SYS_clone)) std::this_thread::yield();

  EXPECT_FALSE(probe.is_blocked(SYS_writev));

  EXPECT_EQ(write(write_end.get(), "x", 1), 1);
  thread.join();
  EXPECT_FALSE(probe.is_blocked(std::nullopt));
}

}  // namespace
}  // namespace quorumfs::mount
