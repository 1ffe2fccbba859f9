#pragma once

#include <deque>

#include "consensus/test_master.h"

namespace quorumfs::consensus {

// Simulated masters, and the one history that all of them must apply. A master that applies a
// different entry fails the test, so an entry that was applied anywhere can never be lost.
class TestCluster {
 public:
  // Bootstraps the masters without running the simulation.
  explicit TestCluster(size_t master_count = 5, uint64_t seed = 1);

  // Starts a master with an empty disk that is not a member yet.
  TestMaster& start_new_master();

  TestMaster& get_master(size_t index) { return masters.at(index); }
  std::vector<NodeDescriptor> list_nodes() const;

  // Returns the sequencer with the highest term, or nullptr.
  TestMaster* find_sequencer();
  std::vector<TestMaster*> list_followers();

  // Runs until every running master serves.
  [[nodiscard]] bool wait_until_serving(Duration timeout = 10s);

  // Proposes a new command, again after each loss, until `master` has applied it. Returns how long
  // that took, or Duration::max() after `timeout`.
  Duration commit_command(TestMaster& master, size_t size = 100, Duration timeout = 5s);

  // Commits commands one after another. Returns the longest time that one took.
  Duration commit_commands(TestMaster& master, size_t count, size_t size = 100);

  // Fails the test if the barrier succeeds before `master` has applied all earlier entries.
  Task<Status> check_read_barrier(TestMaster& master);
  // Returns how long a barrier took, or Duration::max() if it failed.
  Duration measure_read_barrier(TestMaster& master);

  Buffer make_command(size_t size);
  void record_applied_entry(const LogEntry& entry);

  Txid get_highest_applied_txid() const { return history_.size(); }
  size_t get_applied_command_count() const { return command_txids_.size(); }
  WallTime get_last_timestamp() const { return last_timestamp_; }
  const Membership& get_applied_membership() const { return membership_; }

  Simulation simulation;
  std::deque<TestMaster> masters;

 private:
  TestMaster& add_machine();

  std::vector<LogPosition> history_;
  WallTime last_timestamp_;
  Membership membership_;
  uint64_t last_command_id_ = 0;
  std::map<uint64_t, Txid> command_txids_;
};

}  // namespace quorumfs::consensus
