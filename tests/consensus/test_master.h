#pragma once

#include <deque>

#include "base/semaphore.h"
#include "consensus/replicated_log.h"
#include "support/simulation.h"

namespace quorumfs::consensus {

class TestCluster;

constexpr const char* kLogPath = "log/entries";
constexpr const char* kCheckpointPath = "checkpoint";

// The process of one master: a replicated log and a state machine whose only state is its position.
class TestProcess final : public StateMachine {
 public:
  TestProcess(TestCluster& cluster, SimulatedMachine& machine, LogOptions options);
  ~TestProcess() override { server_.stop(); }

  // Returns nullptr until the log is open.
  ReplicatedLog* get_log() const { return log_.get(); }
  // Returns the applied txid from which each resync started.
  const std::vector<Txid>& get_resync_bases() const { return resync_bases_; }

  // Makes apply_entry fail until the next resync.
  void damage_state() { is_damaged_ = true; }
  void set_apply_duration(Duration duration) { apply_duration_ = duration; }
  // Neither wait for data returns while data is missing.
  void set_data_missing(bool is_missing);

  // Runs `task` until the process ends.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }

  const AppliedState& get_applied_state() const override { return applied_; }
  bool can_start_execution() const override { return started_.size() + executed_.size() < 8; }
  void start_execution(std::shared_ptr<const LogEntry> entry) override;
  Task<Result<LogPosition>> wait_for_execution() override;
  void discard_executed_entries() override;
  void report_commit(const LogPosition& position) override;
  Task<Status> apply_entry(const LogEntry& entry) override;
  Task<Status> resync_state(std::vector<NodeDescriptor> sources, Txid minimum_txid) override;
  Task<> wait_for_data(Txid txid) override;
  Task<> wait_for_acknowledged_data(Txid txid) override { return wait_for_data(txid); }

 private:
  Task<> run_process(LogOptions options);
  Task<> write_checkpoint(AppliedState state);

  TestCluster& cluster_;
  SimulatedMachine& machine_;
  RpcServer server_;
  AppliedState applied_;
  std::deque<LogEntry> executed_;  // The entries after `applied_`.
  std::deque<LogEntry> started_;   // The entries after those.
  Notifier execution_started_;
  std::shared_ptr<File> checkpoint_file_;
  Semaphore checkpoint_mutex_{1};
  Txid checkpoint_txid_ = 0;
  std::vector<Txid> resync_bases_;
  Duration apply_duration_{};
  bool is_damaged_ = false;
  bool is_data_missing_ = false;
  Notifier data_arrived_;
  std::unique_ptr<ReplicatedLog> log_;
  TaskScope tasks_;
};

// A machine on which a master can be started and stopped.
class TestMaster {
 public:
  TestMaster(TestCluster& cluster, NodeId id);

  void start_process(bool bootstraps = false);
  void kill_process();
  void cut_power();

  // Each of these requires a stopped master.
  void wipe_disk() { machine.get_disk().restore_image({}); }
  void remove_checkpoint();

  // Returns nullptr unless the process runs and its log is open.
  ReplicatedLog* get_log() const { return process ? process->get_log() : nullptr; }
  bool has_availability(Availability availability) const;
  bool is_serving() const { return has_availability(Availability::serving); }
  Txid get_applied_txid() const { return process->get_applied_state().position.txid; }

  const NodeDescriptor node;
  SimulatedMachine& machine;
  std::unique_ptr<TestProcess> process;

 private:
  TestCluster& cluster_;
};

}  // namespace quorumfs::consensus
