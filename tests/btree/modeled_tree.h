#pragma once

#include <gtest/gtest.h>

#include <map>

#include "btree/diff_producer.h"
#include "btree/diff_receiver.h"
#include "support/seeds.h"
#include "support/simulation.h"

namespace quorumfs::btree {

using Records = std::map<std::string, std::pair<std::string, Txid>>;
using Changes = std::map<std::string, std::optional<std::string>>;

// The expected contents of a tree.
struct Model {
  Txid txid = 0;
  Records records;
  std::map<Txid, std::shared_ptr<const Records>> snapshots;
};

// Small pages and a cache of 16 of them.
TreeOptions make_small_options();

// Ordered like `number`.
std::string make_key(uint64_t number);

// Writes `value`, or deletes, at the keys of the numbers in [begin, end).
Changes make_changes(uint64_t begin, uint64_t end, const std::optional<std::string>& value);

// Returns a key of any valid size. Many keys share a long prefix or are a prefix of another.
std::string draw_key(Random& random);
KeyRange draw_range(Random& random);
Records select_records(const Records& records, const KeyRange& range);
Digest compute_model_digest(const Records& records);

// A Tree on its own simulated machine, with the model that it must match.
class ModeledTree {
 public:
  explicit ModeledTree(Simulation& simulation, TreeOptions options = make_small_options());

  // Runs `task`, which must succeed, and returns its value.
  template <typename T>
  T run_checked(Task<Result<T>> task) {
    Result<T> result = simulation_.run_task(std::move(task));
    QFS_ASSERT(result.has_value(), "{}", result.error());
    return result.take_value();
  }

  void lose_power();
  Status open_tree();

  // Applies the next transaction to the tree and the model. `change_set` gives its snapshot fields.
  void apply_changes(const Changes& changes, ChangeSet change_set = {});
  // Writes and deletes scattered keys and runs of keys, and creates and deletes snapshots.
  void apply_random_changes(size_t transaction_count = 1);

  Result<Records> read_records(const PinnedRoot& root = nullptr, const KeyRange& range = {});

  // Each batch has passed through the codec.
  std::vector<DiffBatch> produce_diff(const PinnedRoot& root, const DiffOptions& options);

  // Receives one stage, with its batches applied concurrently and in random order.
  void receive_stage(DiffReceiver& receiver, ModeledTree& source, const PinnedRoot& root);
  // Receives the missed snapshots and the current root of `source`, without committing them.
  void receive_all_stages(DiffReceiver& receiver, ModeledTree& source);
  void resync_from(ModeledTree& source, DiffBase base = DiffBase::current_root);

  void expect_records(const PinnedRoot& root, const Records& expected);
  void expect_model();

  // Waits for background work, then checks the bounds, digests and stamps of every page, and that
  // exactly the reachable pages are allocated.
  void expect_valid_structure();

  SimulatedMachine& machine;
  std::unique_ptr<Tree> tree;
  Model model;

 private:
  Task<Status> apply_to_tree_and_model(const ChangeSet& change_set);
  Changes draw_changes();

  Simulation& simulation_;
  const TreeOptions options_;
};

// Runs once per seed.
class SeededTest : public testing::TestWithParam<uint64_t> {
 protected:
  Simulation simulation{GetParam()};
  Random& random = simulation.get_random();
};

}  // namespace quorumfs::btree
