#include "consensus/test_master.h"

#include <gtest/gtest.h>

#include "consensus/test_cluster.h"

namespace quorumfs::consensus {
namespace {

constexpr size_t kSectorSize = 512;

}  // namespace

TestProcess::TestProcess(TestCluster& cluster, SimulatedMachine& machine, LogOptions options)
    : cluster_(cluster), machine_(machine), server_(machine, machine.get_network()) {
  tasks_.spawn(run_process(std::move(options)));
}

Task<> TestProcess::run_process(LogOptions options) {
  checkpoint_file_ = *co_await machine_.get_disk().open_file(kCheckpointPath, {.create = true});
  EXPECT_TRUE(co_await checkpoint_file_->sync());
  const Buffer checkpoint = *co_await checkpoint_file_->read(0, kSectorSize);
  applied_ = Decoder(checkpoint).read_value<AppliedState>();

  auto log =
      co_await open_replicated_log({machine_, machine_.get_network(), server_, machine_.get_disk(),
                                    machine_.get_runtime_counter(), *this},
                                   options);
  QFS_ASSERT(log, "{}", log.error());
  log_ = log.take_value();
  EXPECT_TRUE(server_.listen(options.self.address));
  while (true) {
    co_await log_->wait_until_checkpoint_needed();
    co_await write_checkpoint(applied_);
    log_->report_checkpoint(checkpoint_txid_);
  }
}

Task<> TestProcess::write_checkpoint(AppliedState state) {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  if (state.position.txid < checkpoint_txid_) co_return;
  const Buffer bytes = encode_to_buffer(state);
  QFS_ASSERT(bytes.size() <= kSectorSize, "the checkpoint could be torn: size={}", bytes.size());
  EXPECT_TRUE(co_await checkpoint_file_->write_durably(0, {bytes}));
  checkpoint_txid_ = state.position.txid;
}

void TestProcess::start_execution(std::shared_ptr<const LogEntry> entry) {
  EXPECT_EQ(entry->position.txid, applied_.position.txid + executed_.size() + started_.size() + 1);
  started_.push_back(*entry);
  execution_started_.notify_all();
}

Task<Result<LogPosition>> TestProcess::wait_for_execution() {
  do {
    if (started_.empty()) co_await execution_started_.wait();
    if (machine_.get_random().draw_bool(0.01)) co_await machine_.sleep_for(100us);
  } while (started_.empty());
  executed_.push_back(std::move(started_.front()));
  started_.pop_front();
  co_return executed_.back().position;
}

void TestProcess::discard_executed_entries() {
  started_.clear();
  executed_.clear();
}

void TestProcess::report_commit(const LogPosition& position) {
  const LogEntry& entry = executed_.at(position.txid - applied_.position.txid - 1);
  EXPECT_EQ(entry.position, position);
}

Task<Status> TestProcess::apply_entry(const LogEntry& entry) {
  if (machine_.get_random().draw_bool(0.01)) co_await machine_.sleep_for(100us);
  if (apply_duration_ > 0s) co_await machine_.sleep_for(apply_duration_);
  if (is_damaged_) co_return ErrorCode::corruption;
  EXPECT_EQ(entry.position, executed_.at(0).position);
  executed_.pop_front();
  cluster_.record_applied_entry(entry);
  applied_.position = entry.position;
  if (entry.membership) applied_.membership = *entry.membership;
  co_return {};
}

Task<Status> TestProcess::resync_state(std::vector<NodeDescriptor> sources, Txid minimum_txid) {
  EXPECT_TRUE(executed_.empty());
  for (const NodeDescriptor& node : sources) {
    const TestMaster& source = cluster_.get_master(to_underlying(node.id) - 1);
    if (source.get_log() == nullptr || source.process->is_damaged_ ||
        source.get_applied_txid() < minimum_txid) {
      continue;
    }
    const AppliedState state = source.process->get_applied_state();
    co_await machine_.sleep_for(machine_.get_random().draw_duration(1ms, 100ms));
    co_await write_checkpoint(state);
    resync_bases_.push_back(applied_.position.txid);
    applied_ = state;
    is_damaged_ = false;
    co_return {};
  }
  co_return ErrorCode::unreachable;
}

Task<> TestProcess::wait_for_data(Txid) {
  while (is_data_missing_) co_await data_arrived_.wait();
}

void TestProcess::set_data_missing(bool is_missing) {
  is_data_missing_ = is_missing;
  data_arrived_.notify_all();
}

TestMaster::TestMaster(TestCluster& cluster, NodeId id)
    : node{.id = id, .name = fmt::format("master-{}", id), .address = fmt::format("host-{}:1", id)},
      machine(cluster.simulation.add_machine({.name = node.name, .role = CredentialRole::master})),
      cluster_(cluster) {}

void TestMaster::start_process(bool bootstraps) {
  process = std::make_unique<TestProcess>(cluster_, machine,
                                          LogOptions{.self = node,
                                                     .seeds = cluster_.list_nodes(),
                                                     .bootstraps = bootstraps,
                                                     .log_size = kMinLogSize});
}

void TestMaster::kill_process() {
  machine.crash_process();
  process.reset();
}

void TestMaster::cut_power() {
  machine.lose_power();
  process.reset();
}

void TestMaster::remove_checkpoint() {
  SimulatedDisk::Image image = machine.get_disk().save_image();
  image.erase(kCheckpointPath);
  machine.get_disk().restore_image(image);
}

bool TestMaster::has_availability(Availability availability) const {
  return get_log() != nullptr && get_log()->get_availability() == availability;
}

}  // namespace quorumfs::consensus
