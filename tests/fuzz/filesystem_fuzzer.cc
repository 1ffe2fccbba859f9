// Runs untrusted operations and queries, after which every invariant must hold.
#include "fs/test_volume.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/requests.h"

namespace quorumfs {
namespace {

struct Step {
  std::variant<Operation, Query, fs::RunFollowUp, fs::RunSnapshotAction> action;
  uint16_t data_size = 0;
  Caller caller;
  bool uses_second_session = false;
};

void run_step(fs::TestVolume& volume, fs::TestClient& client, const Step& step) {
  client.caller = step.caller;
  if (const auto* operation = std::get_if<Operation>(&step.action)) {
    std::ignore = volume.run_mutation(client, *operation, std::string(step.data_size, 'a'));
  } else if (const auto* query = std::get_if<Query>(&step.action)) {
    std::ignore = volume.read_records(
        [&](btree::RecordSource& source) { return fs::run_query(source, step.caller, *query); });
  } else if (const auto* follow_up = std::get_if<fs::RunFollowUp>(&step.action)) {
    volume.apply_commands({*follow_up});
  } else {
    volume.timestamp += 2h;
    volume.apply_commands({fs::RunSnapshotAction()});
  }
}

void run_steps(const std::vector<Step>& steps) {
  fs::TestVolume volume(/*miss_probability=*/0.01);
  fs::TestClient second_client = volume.open_client();
  for (const Step& step : steps) {
    run_step(volume, step.uses_second_session ? second_client : volume.root, step);
  }
  const std::vector<std::string> problems = volume.find_problems();
  QFS_ASSERT(problems.empty(), "{}", problems.front());
  QFS_ASSERT(!testing::Test::HasFailure());
}

}  // namespace

FuzzTarget create_fuzz_target() {
  std::vector<Step> seed;
  for (const Operation& operation : list_example_operations()) {
    const bool has_data = std::holds_alternative<operation::Write>(operation);
    seed.push_back({operation, static_cast<uint16_t>(has_data ? 5000 : 0)});
  }
  for (const Query& query : list_example_queries()) seed.push_back({query});
  seed.push_back({fs::RunSnapshotAction()});
  seed.push_back({fs::RunFollowUp{100}});
  return make_fuzz_target(run_steps, {seed});
}

}  // namespace quorumfs
