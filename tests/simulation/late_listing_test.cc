// A READDIRPLUS reply that its caller applies after the kernel has evicted one of its inodes.
#include "simulation/client_fixture.h"
#include "simulation/path_mount_model.h"

namespace quorumfs {
namespace {

using Path = DentryModel::Path;

constexpr Duration kSettleTime = 2s;
constexpr Duration kLookupDelay = 10s;
constexpr size_t kMaxGrantCount = 1000;
constexpr uint32_t kNewGid = 7;

class LateListingTest : public ClientFixture {
 protected:
  LateListingTest() {
    reader = cluster.create_client(reader_machine, {.preferred_node = "slave-1"});
    mount.emplace(kernel_machine, reader_machine, *reader, kMaxGrantCount);
  }

  std::shared_ptr<DentryModel::Thread> start_thread() {
    const auto thread = mount->get_kernel().start_thread(/*is_anonymous=*/false);
    thread->on_entry = [](InodeId, const std::string&, InodeId) {};
    thread->on_attributes = [](const Attributes&, bool) {};
    return thread;
  }

  Task<> stat_path(Path path, Duration entry_reply_delay = {}) {
    const auto thread = start_thread();
    thread->entry_reply_delay = entry_reply_delay;
    thread->on_attributes = [this](const Attributes& file, bool is_permission_check) {
      if (!is_permission_check) reported_gids[file.inode].push_back(file.gid);
    };
    EXPECT_TRUE(co_await mount->get_kernel().stat_path(*thread, std::move(path)));
  }

  Task<> list_directory(Path path) {
    const auto thread = start_thread();
    EXPECT_TRUE(co_await mount->get_kernel().list_directory(*thread, std::move(path)));
  }

  void start_process(Task<> call) {
    mount->spawn_process(std::move(call));
    simulation.run_for(kSettleTime);
  }

  SimulatedMachine& kernel_machine = simulation.add_machine();
  std::map<InodeId, std::vector<uint32_t>> reported_gids;
  std::optional<PathMountModel> mount;
};

TEST_F(LateListingTest, EvictedInodeGetsNoOldAttributes) {
  ASSERT_TRUE(reader->is_lagging());
  const InodeId directory = create_file({.path = "parent"}, {}, S_IFDIR | 0755);
  for (const char* name : {"a", "b"}) create_file({directory, name}, {}, S_IFDIR | 0755);
  client::ListingView view;
  const std::vector<DirectoryEntry> entries =
      run_task(writer->read_directory({}, {.location = {directory}}, view)).value().entries;
  const Path changed_path{"parent", entries.back().name};
  const InodeId changed_inode = entries.back().inode;
  simulation.run_for(kSettleTime);
  start_process(stat_path(changed_path));

  // The listing's caller blocks on the lookup of the first entry, before it applies the second.
  start_process(stat_path({"parent", entries.front().name}, kLookupDelay));
  start_process(list_directory({"parent"}));
  const Txid txid =
      mutate(operation::SetAttributes{.location = {changed_inode}, .gid = kNewGid}).txid;
  simulation.run_for(kSettleTime);
  ASSERT_GE(mount->get_shown_txid(), txid);
  mount->get_kernel().evict_entries({"parent"});

  simulation.run_for(kLookupDelay);
  start_process(stat_path(changed_path));
  EXPECT_EQ(reported_gids[changed_inode], std::vector<uint32_t>({0, kNewGid}));
}

}  // namespace
}  // namespace quorumfs
