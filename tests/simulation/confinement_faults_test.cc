// While nodes fail, files move out of a confined directory and then get secret bytes. No confined
// client ever reads or changes those, and all of them read their own bytes correctly.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/fault_injector.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

class ConfinementFaults : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kSharedOffset = 1000;
  static constexpr uint64_t kSharedSize = 70'000;

  Task<Result<InodeId>> create_file(Location location, uint32_t mode, Buffer data = {}) {
    const operation::Create create{std::move(location), mode};
    co_return QFS_CO_TRY(co_await admin->mutate({}, create, std::move(data))).attributes->inode;
  }

  // Each file starts as a part of the chunk of `source`, which is outside.
  Task<Status> move_file_through_directory(std::string name) {
    const InodeId directory = QFS_CO_TRY(co_await create_file({own, name}, S_IFDIR | 0777));
    const InodeId file = QFS_CO_TRY(co_await create_file({directory, "file"}, S_IFREG | 0666));
    QFS_CO_TRY(co_await admin->mutate(
        {}, operation::CloneRange{{source}, 0, kSharedOffset, {file}, 0, kSharedSize}));
    files.push_back(file);
    co_await admin->get_runtime().sleep_for(200ms);
    QFS_CO_TRY(co_await admin->mutate({}, operation::Rename{{own, name}, {kRootInode, name}}));
    moved_files.insert(file);
    QFS_CO_TRY(co_await admin->mutate({}, operation::Write{{file}}, Buffer::copy_from("secret")));
    co_return {};
  }

  Task<> move_files() {
    for (size_t index = 0; !is_stopping; ++index) {
      std::ignore = co_await move_file_through_directory(std::to_string(index));
      co_await admin->get_runtime().sleep_for(10ms);
    }
  }

  Task<> use_files(client::Client& client) {
    Random& random = client.get_runtime().get_random();
    while (!is_stopping) {
      co_await client.get_runtime().sleep_for(20ms);
      if (files.empty()) continue;
      const InodeId file =
          files[files.size() - 1 - random.draw_index(std::min<size_t>(files.size(), 2))];
      const auto handle = co_await client.open_file({}, {file}, R_OK);
      if (handle) {
        const auto bytes = co_await client.read_file(**handle, 0, kSharedSize);
        // A lagging client may see the file before the clone.
        if (bytes && !bytes->empty()) {
          EXPECT_TRUE(flatten_chain(*bytes).view() ==
                      contents.view().substr(kSharedOffset, kSharedSize));
          ++read_count;
        }
      }
      const bool has_moved = moved_files.contains(file);
      const auto result = co_await client.mutate({}, operation::SetXattr{{file}, "user.name"});
      EXPECT_FALSE(result && has_moved);
      refusal_count += result.has_error(ErrorCode::stale_inode) ? 1 : 0;
    }
  }

  Simulation simulation{GetParam()};
  SimulatedCluster cluster{simulation};
  CapacityModel capacity{cluster};
  const std::unique_ptr<client::Client> admin =
      cluster.create_client(cluster.add_client_machine(), {});
  const Buffer contents = generate_content(1, 100'000);
  InodeId own{};
  InodeId source{};
  std::vector<InodeId> files;
  std::set<InodeId> moved_files;
  size_t read_count = 0;
  size_t refusal_count = 0;
  bool is_stopping = false;
};

TEST_P(ConfinementFaults, NoClientReachesAFileThatHasLeftItsDirectory) {
  ASSERT_TRUE(cluster.wait_for_convergence());
  own = simulation.run_task(create_file({.path = "own"}, S_IFDIR | 0777)).value();
  source = simulation.run_task(create_file({.path = "source"}, S_IFREG | 0666, contents)).value();
  std::vector<SimulatedMachine*> machines;
  std::vector<std::unique_ptr<client::Client>> clients;
  TaskScope tasks;
  for (const char* name : {"master-1", "slave-1", "cache-1", "cache-2"}) {
    machines.push_back(
        &cluster.add_client_machine(CredentialRole::read_write, Confinement{"/own"}));
    clients.push_back(cluster.create_client(*machines.back(), {.preferred_node = name,
                                                               .is_strict = clients.size() == 3,
                                                               .is_writable = true,
                                                               .timeout = 3s}));
    tasks.spawn(use_files(*clients.back()));
  }
  tasks.spawn(move_files());
  FaultInjector injector(cluster, capacity, {machines, [](size_t) {}});
  injector.inject_faults(12s);
  ASSERT_TRUE(injector.remove_faults());
  ASSERT_TRUE(cluster.wait_for_convergence());
  simulation.run_for(kCapacityUpdateDelay + 2s);
  is_stopping = true;
  simulation.run_task(tasks.join_all());
  EXPECT_GT(read_count, 0);
  EXPECT_GT(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConfinementFaults, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace quorumfs
