// Compares every answer of slaves and caches with the model at its txid, under random faults.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "scripted_cluster.h"
#include "support/seeds.h"

namespace quorumfs::node {
namespace {

constexpr size_t kDirectoryCount = 6;
constexpr size_t kFileCount = 100;

class ReadNodeRandomTest : public testing::TestWithParam<uint64_t>, public ScriptedCluster {
 protected:
  ReadNodeRandomTest() : ScriptedCluster(GetParam()) {
    add_member(NodeRole::master, "master-1");
    add_member(NodeRole::master, "master-2");
    add_member(NodeRole::slave, "slave-1");
    add_member(NodeRole::slave, "slave-2", {"slave-1"});
    // These two prefer each other.
    add_member(NodeRole::cache, "cache-1", {"cache-2"});
    add_member(NodeRole::cache, "cache-2", {"cache-1"});
    add_member(NodeRole::cache, "cache-3", {"cache-2"}).options.cache_size = 2 * kMiB;
  }

  Location draw_directory() { return {.path = std::to_string(random.draw_index(kDirectoryCount))}; }

  Location draw_file() {
    return {.path = fmt::format("{}/{}", draw_directory().path, random.draw_index(kFileCount))};
  }

  void run_random_mutation() {
    std::string data(random.draw_index(random.draw_bool(0.1) ? 8000 : 900), '\0');
    std::ranges::generate(data, std::ref(random));
    const uint64_t choice = random.draw_index(400);
    if (choice < 150) {
      std::ignore = run_mutation(operation::Create{draw_file(), S_IFREG | 0644}, data);
    } else if (choice < 250) {
      std::ignore = run_mutation(operation::Write{draw_file(), random.draw_index(2000)}, data);
    } else if (choice < 330) {
      std::ignore = run_mutation(operation::Unlink{draw_file()});
    } else if (choice < 396) {
      std::ignore = run_mutation(operation::Rename{draw_file(), draw_file()});
    } else {
      toggle_snapshot(std::to_string(choice));
    }
  }

  void toggle_snapshot(const std::string& name) {
    if (const auto result = run_mutation(operation::CreateSnapshot{name})) {
      snapshots[name] = result->txid;
    } else if (run_mutation(operation::DeleteSnapshot{name})) {
      snapshots.erase(name);
    }
  }

  QueryRequest draw_request() {
    QueryRequest request{.query = query::GetAttributes{draw_file()}};
    const uint64_t choice = random.draw_index(10);
    if (choice < 4) request.query = query::ReadFile{draw_file(), 0, kMiB, 64 * kKiB};
    if (choice == 4) request.query = query::ListDirectory{draw_directory(), 0, 1024, true};
    if (choice == 5) request.query = query::GetVolumeUsage();
    if (!snapshots.empty() && random.draw_bool(0.1)) request.view_txid = snapshots.begin()->second;
    return request;
  }

  Task<> run_reader() {
    Txid highest_txid = 0;
    while (true) {
      co_await client.sleep_for(random.draw_duration(0ms, 4ms));
      QueryRequest request = draw_request();
      request.minimum_txid = highest_txid;
      Member& member = members[2 + random.draw_index(members.size() - 2)];
      if (const auto response = co_await send_checked_query(member, request)) {
        highest_txid = std::max(highest_txid, response->txid);
        ++answer_count;
      }
    }
  }

  void inject_fault() {
    Member& member = members[random.draw_index(members.size())];
    const uint64_t choice = random.draw_index(6);
    if (choice == 0) member.machine.set_paused(true);
    if (choice == 1) simulation.isolate_machines({&member.machine});
    if (choice == 2) member.machine.get_network().reset_connections();
    if (choice == 3) member.machine.get_disk().set_stalled(true);
    if (choice >= 4) cut_power(member);
    if (choice == 5) member.machine.get_disk().restore_image({});
  }

  void remove_faults() {
    simulation.unblock_all_links();
    for (Member& member : members) {
      member.machine.set_paused(false);
      member.machine.get_disk().set_stalled(false);
      EXPECT_FALSE(member.machine.take_abort_error().has_value());
    }
    start_all_members();
  }

  Random& random = simulation.get_random();
  std::map<std::string, Txid> snapshots;
  size_t answer_count = 0;
};

TEST_P(ReadNodeRandomTest, EveryAnswerShowsOneCommittedTransaction) {
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    create_files(std::to_string(index), kFileCount, 500);
  }
  simulation.set_network_latency({50us, random.draw_duration(100us, 4ms)});
  start_all_members();
  TaskScope readers;
  for (int index = 0; index < 16; ++index) readers.spawn(run_reader());
  for (int round = 0; round < 12; ++round) {
    for (uint64_t count = random.draw_index(4); count > 0; --count) inject_fault();
    for (uint64_t count = random.draw_index(400); count > 0; --count) {
      run_random_mutation();
      simulation.run_for(random.draw_duration(0ms, 4ms));
    }
    remove_faults();
  }
  ASSERT_TRUE(wait_for_convergence());
  simulation.run_for(2s);
  EXPECT_GT(answer_count, 1000);
  for (Member& member : members) {
    EXPECT_EQ(member.node->get_status().root_digest, members[0].node->get_status().root_digest);
    for (const auto& [name, txid] : snapshots) {
      EXPECT_TRUE(run_query(member, query::ListDirectory{draw_directory(), 0, 1024, true}, txid));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadNodeRandomTest, testing::ValuesIn(list_seeds(1, 12)));

}  // namespace
}  // namespace quorumfs::node
