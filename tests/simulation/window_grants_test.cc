// What the kernel's caches save under windows, what they cost the writers, and their late replies.
#include "simulation/client_fixture.h"
#include "simulation/path_mount_model.h"

namespace quorumfs {
namespace {

using Path = DentryModel::Path;
using ReplyFault = PathMountModel::ReplyFault;

constexpr size_t kDepth = 10;
constexpr size_t kProcessCount = 16;
constexpr Duration kCallInterval = 1ms;
constexpr Duration kFaultDuration = 800ms;

class WindowGrantsTest : public ClientFixture,
                         public testing::WithParamInterface<client::ClientOptions> {
 protected:
  WindowGrantsTest() {
    for (InodeId parent = kRootInode; path.size() < kDepth; path.emplace_back("directory")) {
      parent = directories.emplace_back(create_file({parent, "directory"}, {}, S_IFDIR | 0755));
    }
    path.emplace_back("absent");
    reader = cluster.create_client(reader_machine, GetParam());
    mount.emplace(kernel_machine, reader_machine, *reader, PathMountModel::UsesWindows());
    simulation.run_for(1s);
  }

  std::shared_ptr<DentryModel::Thread> start_thread() {
    const auto thread = mount->get_kernel().start_thread(/*is_anonymous=*/false);
    thread->on_entry = [](InodeId, const std::string&, InodeId) {};
    thread->on_attributes = [](const Attributes&, bool) {};
    return thread;
  }

  Task<> repeat_calls(MonotonicTime end_time, Duration interval) {
    const auto thread = start_thread();
    for (; simulation.get_time() < end_time; ++call_count) {
      EXPECT_FALSE(co_await mount->get_kernel().stat_path(*thread, path));
      co_await kernel_machine.sleep_for(interval);
    }
    mount->get_kernel().finish_thread(*thread);
  }

  // Returns once `fault` has hit a reply about `inode`. No other call is made from then on.
  void start_fault(ReplyFault fault, InodeId inode, bool is_lookup) {
    simulation.run_for(3s);  // The last claims end.
    const Future<Status> start = mount->plan_fault(fault, inode, is_lookup, kFaultDuration);
    for (size_t count = 0; !start.is_ready(); ++count) {
      // Calls that overlap would void each other's replies.
      if (count % 25 == 0)
        mount->spawn_process(repeat_calls(simulation.get_time() + kCallInterval, {}));
      simulation.run_for(kCallInterval);
    }
    fault_end_time = simulation.get_time() + kFaultDuration;
  }

  // Starts some stats once the late reply is applied, since an earlier one would void it. The first
  // `start_depth` names lead to a descriptor. The kernel must answer none from an entry of the last
  // name, or with another group.
  void expect_no_stale_call(const Path& stale_path, size_t start_depth, uint32_t gid) {
    const auto stat_path = [=, this]() -> Task<> {
      const auto thread = start_thread();
      thread->on_entry = [&](InodeId, const std::string& name, InodeId child) {
        EXPECT_FALSE(thread->has_used_cache && child != InodeId{}) << name;
      };
      thread->on_attributes = [&](const Attributes& file, bool) {
        EXPECT_TRUE(!thread->has_used_cache || file.gid == gid) << file.gid;
      };
      std::ignore = co_await mount->get_kernel().stat_path(*thread, stale_path, start_depth);
      mount->get_kernel().finish_thread(*thread);
    };
    TaskScope calls;
    simulation.run_for(std::max(fault_end_time - simulation.get_time(), Duration()));
    for (size_t count = 0; count < kProcessCount; ++count) {
      simulation.run_for(kCallInterval);
      calls.spawn(stat_path());
    }
    run_task(calls.join_all());
  }

  void expect_new_group(uint32_t gid) {
    mutate(operation::SetAttributes{.location = {directories.front()}, .gid = gid});
    expect_no_stale_call({"directory"}, /*start_depth=*/1, gid);
  }

  void run_processes(Duration duration) {
    for (size_t count = 0; count < kProcessCount; ++count) {
      mount->spawn_process(repeat_calls(simulation.get_time() + duration, kCallInterval));
    }
    simulation.run_for(duration);
  }

  SimulatedMachine& kernel_machine = simulation.add_machine();
  Path path;
  std::vector<InodeId> directories;
  size_t call_count = 0;
  MonotonicTime fault_end_time;
  std::optional<PathMountModel> mount;
};

TEST_P(WindowGrantsTest, RepeatedWalksSendFewRequests) {
  run_processes(5s);
  EXPECT_LT(mount->get_request_count(), call_count * kDepth / 2) << "uncached, each sends 22";
}

TEST_P(WindowGrantsTest, RareCallsStartNoPeriod) {
  mount->spawn_process(repeat_calls(simulation.get_time() + 10s, 100ms));
  simulation.run_for(15s);
  EXPECT_EQ(mount->get_scan_count(), 0);
}

TEST_P(WindowGrantsTest, IdleMountScansOnceAndUsesNoWindows) {
  run_processes(1s);
  simulation.run_for(3s);
  const double window_count = sum_metric("windows_total");
  simulation.run_for(10s);
  EXPECT_EQ(mount->get_scan_count(), 1);
  EXPECT_EQ(sum_metric("windows_total"), window_count);
}

TEST_P(WindowGrantsTest, MoveOfAnAncestorWaitsForTheScan) {
  mount->set_scan_duration(60ms);
  run_processes(1s);
  ASSERT_EQ(mount->get_scan_count(), 0);
  mutate(operation::Rename{{.path = "directory"}, {.path = "moved"}});
  EXPECT_EQ(mount->get_scan_count(), 1);
}

TEST_P(WindowGrantsTest, NewNameWaitsForNoScanAndNoTimeout) {
  run_processes(1s);
  const MonotonicTime start_time = simulation.get_time();
  create_file({directories.back(), "new"});
  EXPECT_LT(simulation.get_time() - start_time, mount::kWindowGrantTimeout);
  EXPECT_EQ(mount->get_scan_count(), 0);
}

TEST_P(WindowGrantsTest, LateAttributesGetNoTimeout) {
  uint32_t gid = 0;
  for (const ReplyFault fault :
       {ReplyFault::starved_caller, ReplyFault::paused_daemon,
        ReplyFault::paused_daemon_and_supervisor, ReplyFault::killed_daemon}) {
    for (size_t count = 0; count < 3; ++count) {
      start_fault(fault, directories.front(), /*is_lookup=*/false);
      expect_new_group(++gid);
    }
  }
}

TEST_P(WindowGrantsTest, SupervisorVoidsTheLateAttributesOfAPausedDaemon) {
  start_fault(ReplyFault::starved_caller, directories.front(), /*is_lookup=*/false);
  reader_machine.set_paused(true);
  writer_machine.post_event(2 * kFaultDuration, [this] { reader_machine.set_paused(false); });
  expect_new_group(1);
}

TEST_P(WindowGrantsTest, LateEntryIsNotUsedWhereAnOwnRenameHasMovedIt) {
  const InodeId other = create_file({.path = "other"}, {}, S_IFDIR | 0755);
  start_fault(ReplyFault::starved_caller, directories[0], /*is_lookup=*/true);
  const auto thread = start_thread();
  ASSERT_TRUE(run_task(
      mount->get_kernel().rename_file(*thread, {"directory", "directory"}, {"other", "first"})));
  mutate(operation::Rename{{other, "first"}, {other, "second"}});
  expect_no_stale_call({"other", "first"}, /*start_depth=*/1, /*gid=*/0);
}

INSTANTIATE_TEST_SUITE_P(
    Mounts, WindowGrantsTest,
    testing::Values(client::ClientOptions{.preferred_node = "slave-1", .is_writable = true},
                    client::ClientOptions{.preferred_node = "cache-1", .is_strict = true}),
    [](const auto& test) { return test.param.is_strict ? "Strict" : "Lagging"; });

}  // namespace
}  // namespace quorumfs
