#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "fs/apply/applier.h"
#include "fs/queries/query.h"
#include "fs/schema/key.h"
#include "memory_tree.h"
#include "support/random_bytes.h"
#include "support/simulation.h"

namespace quorumfs::fs {

// Returns "success" or the name of the error code.
template <typename T>
std::string_view describe_outcome(const Result<T>& result) {
  return result.has_value() ? "success" : to_string(result.error().code);
}

#define EXPECT_OUTCOME(outcome, ...) EXPECT_EQ(describe_outcome(__VA_ARGS__), #outcome)

inline Location locate_path(std::string path) { return {kRootInode, std::move(path)}; }

struct TestClient {
  SessionId session{};
  Caller caller;
  uint64_t next_sequence = 1;

  // The request also acknowledges all earlier ones.
  ClientMutation make_mutation(Operation operation, std::string_view data = {});
};

// A filesystem without consensus or a chunk store. The shorthand functions act as root and fail
// the test on an error.
class TestVolume {
 public:
  explicit TestVolume(double miss_probability = 0.05,
                      uint32_t semantics_version = kMaxSemanticsVersion);

  AppliedEntry apply_commands(std::vector<CommandBody> commands,
                              std::optional<consensus::Membership> membership = {});
  Result<MutationResult> apply_command(CommandBody command);

  TestClient open_client(Caller caller = {});
  Result<MutationResult> run_mutation(TestClient& client, Operation operation,
                                      std::string_view data = {});
  Result<MutationResult> run_mutation(Operation operation, std::string_view data = {});

  template <typename Function>
  auto read_records(Function function, Txid snapshot = kNewestRoot) {
    const auto source = tree.open_source(snapshot);
    return simulation.run_task(btree::run_read(*source, [&] { return function(*source); }));
  }

  template <typename T>
  Result<typename T::Answer> answer_query(const T& query, const Caller& caller = {},
                                          Txid snapshot = kNewestRoot) {
    return std::get<typename T::Answer>(QFS_TRY(read_records(
        [&](btree::RecordSource& source) {
          return run_query(source, caller, query, &applier.get_path_cache());
        },
        snapshot)));
  }

  InodeId create_directory(const std::string& path, uint32_t permissions = 0755);
  InodeId create_file(const std::string& path, std::string_view data = {},
                      uint32_t permissions = 0644);
  void write_file(const std::string& path, uint64_t offset, std::string_view data);
  Attributes get_attributes(const std::string& path);
  std::string read_file(const Location& location, Txid snapshot = kNewestRoot);
  VolumeUsage get_usage() { return answer_query(query::GetVolumeUsage{}).value(); }
  size_t count_records(KeySpace space);

  // Finishes all jobs and reclaims all orphans that are not open.
  void finish_follow_ups();

  // Copies the used ranges of every compaction candidate, and returns the commands to apply.
  std::vector<CommandBody> prepare_compactions();

  std::vector<std::string> find_problems();

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  MemoryTree tree;
  Applier applier{machine, tree.get_opener()};
  WallTime timestamp{1'800'000'000s};  // Advances by a millisecond with each entry.
  std::map<ChunkId, Buffer> chunks;
  TestClient root;
};

// Checks the invariants at the end of each test.
class VolumeTest : public testing::Test, public TestVolume {
 protected:
  void TearDown() override { EXPECT_THAT(find_problems(), testing::IsEmpty()); }
};

}  // namespace quorumfs::fs
