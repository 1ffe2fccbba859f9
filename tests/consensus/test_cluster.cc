#include "consensus/test_cluster.h"

#include <gtest/gtest.h>

namespace quorumfs::consensus {

TestCluster::TestCluster(size_t master_count, uint64_t seed) : simulation(seed) {
  while (masters.size() < master_count) add_machine();
  for (TestMaster& master : masters) master.start_process(true);
}

TestMaster& TestCluster::add_machine() {
  return masters.emplace_back(*this, static_cast<NodeId>(masters.size() + 1));
}

TestMaster& TestCluster::start_new_master() {
  TestMaster& master = add_machine();
  master.start_process();
  return master;
}

std::vector<NodeDescriptor> TestCluster::list_nodes() const {
  std::vector<NodeDescriptor> nodes;
  nodes.reserve(masters.size());
  for (const TestMaster& master : masters) nodes.push_back(master.node);
  return nodes;
}

TestMaster* TestCluster::find_sequencer() {
  TestMaster* sequencer = nullptr;
  Term highest_term = 0;
  for (TestMaster& master : masters) {
    const ReplicatedLog* log = master.get_log();
    if (log == nullptr || !log->is_sequencer()) continue;
    const Term term = log->get_status().term;
    EXPECT_NE(term, highest_term) << "two sequencers in one term";
    if (term < highest_term) continue;
    sequencer = &master;
    highest_term = term;
  }
  return sequencer;
}

std::vector<TestMaster*> TestCluster::list_followers() {
  const TestMaster* sequencer = find_sequencer();
  std::vector<TestMaster*> followers;
  for (TestMaster& master : masters) {
    if (&master != sequencer) followers.push_back(&master);
  }
  return followers;
}

bool TestCluster::wait_until_serving(Duration timeout) {
  const auto is_ready = [](const TestMaster& master) {
    return !master.process || master.is_serving();
  };
  return simulation.run_until([&] { return std::ranges::all_of(masters, is_ready); }, timeout);
}

Duration TestCluster::commit_command(TestMaster& master, size_t size, Duration timeout) {
  const MonotonicTime start_time = simulation.get_time();
  const Buffer command = make_command(size);
  const auto is_applied = [&, id = last_command_id_] {
    const auto entry = command_txids_.find(id);
    return entry != command_txids_.end() && master.get_applied_txid() >= entry->second;
  };
  ReplicatedLog& log = *master.get_log();
  while (!is_applied()) {
    const uint64_t loss_count = log.get_loss_count();
    std::ignore = log.propose(command);
    if (!simulation.run_until([&] { return is_applied() || log.get_loss_count() != loss_count; },
                              start_time + timeout - simulation.get_time())) {
      return Duration::max();
    }
  }
  return simulation.get_time() - start_time;
}

Duration TestCluster::commit_commands(TestMaster& master, size_t count, size_t size) {
  Duration max_duration{};
  for (size_t index = 0; index < count && max_duration != Duration::max(); ++index) {
    max_duration = std::max(max_duration, commit_command(master, size));
  }
  return max_duration;
}

Task<Status> TestCluster::check_read_barrier(TestMaster& master) {
  const Txid expected_txid = get_highest_applied_txid();
  QFS_CO_TRY(co_await master.get_log()->wait_for_read_barrier(simulation.get_time() + 2s));
  EXPECT_GE(master.get_applied_txid(), expected_txid) << "stale read on " << master.node.name;
  co_return {};
}

Duration TestCluster::measure_read_barrier(TestMaster& master) {
  const MonotonicTime start_time = simulation.get_time();
  if (!simulation.run_task(check_read_barrier(master))) return Duration::max();
  return simulation.get_time() - start_time;
}

Buffer TestCluster::make_command(size_t size) {
  std::string bytes = encode_to_string(++last_command_id_);
  bytes.resize(std::max(size, bytes.size()));
  return Buffer::copy_from(bytes);
}

void TestCluster::record_applied_entry(const LogEntry& entry) {
  const Txid txid = entry.position.txid;
  if (txid <= history_.size()) {
    EXPECT_EQ(entry.position, history_[txid - 1]) << "two entries were applied as txid " << txid;
    return;
  }
  EXPECT_TRUE(txid > 1 || entry.membership);
  history_.push_back(entry.position);
  last_timestamp_ = entry.timestamp;
  if (entry.membership) membership_ = *entry.membership;
  for (const Buffer& command : entry.commands) {
    command_txids_.try_emplace(Decoder(command).read_varint(), txid);
  }
}

}  // namespace quorumfs::consensus
