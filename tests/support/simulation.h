#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <vector>

#include "support/simulated_machine.h"

namespace quorumfs {

// Machines with a simulated clock, network and disks, on one thread. A seed fixes the whole run.
// Set QUORUMFS_TEST_LOG=1 to print the log lines of all machines.
//
// Declare it before any object that uses one of its machines.
class Simulation {
 public:
  explicit Simulation(uint64_t seed = 1);
  ~Simulation();

  // The machine presents `identity` as its certificate, and may listen on any unused address.
  SimulatedMachine& add_machine(PeerIdentity identity = {});

  MonotonicTime get_time() const { return time_; }
  Random& get_random() { return random_; }

  void schedule_event(Duration delay, absl::AnyInvocable<void()> callback);
  void run_for(Duration duration);

  // Runs until `condition` holds, which is checked after each event. Returns false on timeout.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

  // Runs until `task` finishes and returns its result. Terminates the process on timeout.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 600s) {
    TaskResultStorage<T> result;
    bool is_finished = false;
    TaskScope scope;
    scope.spawn(store_result(std::move(task), result, is_finished));
    QFS_ASSERT(run_until([&] { return is_finished; }, timeout), "task did not finish: timeout_s={}",
               to_seconds(timeout));
    return result.take_result();
  }

  // A blocked direction holds back frames until it is unblocked, as TCP does. A new connection
  // needs both directions.
  void block_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  // Blocks both directions between the machines in `side` and all others.
  void isolate_machines(const std::vector<SimulatedMachine*>& side);
  void unblock_all_links();
  bool is_link_blocked(const SimulatedMachine& source, const SimulatedMachine& destination) const;

  // One-way delay of each frame.
  void set_network_latency(LatencyRange latency) { network_latency_ = latency; }
  Duration draw_network_latency() { return network_latency_.draw_latency(random_); }

  const std::vector<std::unique_ptr<SimulatedMachine>>& get_machines() const { return machines_; }

  // Changes with the time of every event. Equal in two runs that replay exactly.
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  friend class SimulatedMachine;

  struct Event {
    MonotonicTime time;
    uint64_t sequence = 0;
    absl::AnyInvocable<void()> callback;

    // Orders a max-heap so that the earliest event is on top.
    bool operator<(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  template <typename T>
  static Task<> store_result(Task<T> task, TaskResultStorage<T>& result, bool& is_finished) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
    is_finished = true;
  }

  // Returns false if no event or timer is due by `deadline`.
  bool run_next_event(MonotonicTime deadline);

  Random random_;
  MonotonicTime time_{1h};
  LatencyRange network_latency_{50us, 250us};
  std::set<std::pair<size_t, size_t>> blocked_links_;
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  const SimulatedMachine* running_machine_ = nullptr;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
  std::vector<Event> events_;
};

}  // namespace quorumfs
