#pragma once

#include "base/task_scope.h"
#include "io/runtime.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"

namespace quorumfs {

class Simulation;

class SimulatedCounter : public RuntimeCounter {
 public:
  std::optional<uint64_t> load() const override { return value_; }
  void store(uint64_t value) override { value_ = value; }
  void reset() { value_.reset(); }

 private:
  std::optional<uint64_t> value_;
};

// A machine that runs one process at a time. It is that process's Runtime.
class SimulatedMachine : public Runtime {
 public:
  SimulatedMachine(Simulation& simulation, size_t index, PeerIdentity identity);

  MonotonicTime get_time() override;
  WallTime get_wall_time() override;
  Random& get_random() override { return random_; }
  std::string generate_secret() override { return "secret of " + identity_.name; }

  // The simulation charges no CPU time, so a test sets the utilization.
  double get_utilization() const override { return utilization_; }
  void set_utilization(double utilization) { utilization_ = utilization; }
  double measure_cpu_share() override { return cpu_share_; }
  void set_cpu_share(double share) { cpu_share_ = share; }
  std::unique_ptr<StageThread> create_stage_thread(const char* name) override;

  // Records `error` and crashes the process at the end of the current iteration.
  std::suspend_always abort_process(const Error& error) override;

  // Returns and clears the error of the last abort_process.
  std::optional<Error> take_abort_error() { return std::exchange(abort_error_, {}); }

  Simulation& get_simulation() { return simulation_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedCounter& get_runtime_counter() { return runtime_counter_; }
  const PeerIdentity& get_identity() const { return identity_; }
  size_t get_index() const { return index_; }

  // Runs `task` as part of the process. A crash destroys it and the objects in its frame.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }

  // SIGKILL: cancels the spawned tasks, closes connections and drops pending completions. Writes
  // stay in the page cache. The caller destroys any other object of the process before the
  // simulation continues. The machine can start a new process at once.
  void crash_process();

  // Like crash_process, but peers are not told, unsynced writes are lost, torn or reordered, and
  // the runtime counter is cleared.
  void lose_power();

  // SIGSTOP and SIGCONT.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  MonotonicTime get_resume_time() const { return resume_time_; }  // After the last pause.

  void shift_wall_clock(Duration offset) { wall_clock_offset_ += offset; }

  // Runs `callback` on this machine's event loop after `delay`. It is deferred while the process is
  // paused, and dropped if the process crashes first.
  void post_event(Duration delay, Callback callback);

  // Like post_event with no delay, from an event of the simulation itself.
  void deliver_event(Callback callback);

  // Rises with each crash.
  uint64_t get_process_number() const { return process_number_; }

 private:
  friend class Simulation;

  void submit_work(Callback work, Callback completion) override;
  MonotonicTime get_next_run_time() const;
  void run_iteration(Callback callback);

  Simulation& simulation_;
  const size_t index_;
  const PeerIdentity identity_;
  Random random_;
  double utilization_ = 0;
  double cpu_share_ = 1;
  Duration wall_clock_offset_ = std::chrono::years(57);
  uint64_t process_number_ = 0;
  bool is_paused_ = false;
  bool is_aborting_ = false;
  std::optional<Error> abort_error_;
  MonotonicTime last_run_time_;
  MonotonicTime resume_time_;
  std::vector<Callback> deferred_events_;
  SimulatedCounter runtime_counter_;
  SimulatedDisk disk_;
  SimulatedNetwork network_;
  TaskScope tasks_;
};

}  // namespace quorumfs
