#include "support/simulation.h"

#include <algorithm>
#include <cstdlib>

#include "base/log.h"

namespace quorumfs {

Simulation::Simulation(uint64_t seed) : random_(Random(seed)()) {
  if (std::getenv("QUORUMFS_TEST_LOG") == nullptr) return;
  set_log_sink(LogLevel::debug, [this, start_time = time_](LogLevel, std::string_view message) {
    fmt::print(stderr, "{:.6f} {}: {}\n", to_seconds(time_ - start_time),
               running_machine_ == nullptr ? "test" : running_machine_->get_identity().name,
               message);
  });
}

Simulation::~Simulation() {
  for (const auto& machine : machines_) machine->crash_process();
  // Destroying an event may close a connection, which schedules another.
  while (!events_.empty()) std::exchange(events_, {}).clear();
  set_log_sink(LogLevel::off, {});
}

SimulatedMachine& Simulation::add_machine(PeerIdentity identity) {
  return *machines_.emplace_back(
      std::make_unique<SimulatedMachine>(*this, machines_.size(), std::move(identity)));
}

void Simulation::schedule_event(Duration delay, absl::AnyInvocable<void()> callback) {
  events_.push_back({time_ + delay, next_sequence_++, std::move(callback)});
  std::push_heap(events_.begin(), events_.end());
}

void Simulation::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Simulation::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const MonotonicTime deadline = time_ + timeout;
  do {
    // Test code runs outside any machine, and may have woken coroutines.
    while (resume_ready_coroutine()) {
    }
    if (condition()) return true;
  } while (run_next_event(deadline));
  time_ = deadline;
  return false;
}

bool Simulation::run_next_event(MonotonicTime deadline) {
  MonotonicTime next_time = events_.empty() ? MonotonicTime::max() : events_.front().time;
  SimulatedMachine* next_machine = nullptr;
  for (const auto& machine : machines_) {
    if (const MonotonicTime time = machine->get_next_run_time(); time < next_time) {
      next_time = time;
      next_machine = machine.get();
    }
  }
  if (next_time > deadline) return false;

  time_ = std::max(time_, next_time);
  trace_hash_ = trace_hash_ * 1099511628211 + time_.time_since_epoch().count();
  if (next_machine != nullptr) {
    next_machine->run_iteration([] {});
    return true;
  }
  std::pop_heap(events_.begin(), events_.end());
  Event event = std::move(events_.back());
  events_.pop_back();
  event.callback();
  return true;
}

void Simulation::block_link(const SimulatedMachine& source, const SimulatedMachine& destination) {
  if (&source != &destination) blocked_links_.emplace(source.get_index(), destination.get_index());
}

void Simulation::isolate_machines(const std::vector<SimulatedMachine*>& side) {
  for (const auto& outside : machines_) {
    if (std::ranges::find(side, outside.get()) != side.end()) continue;
    for (const SimulatedMachine* inside : side) {
      block_link(*inside, *outside);
      block_link(*outside, *inside);
    }
  }
}

void Simulation::unblock_all_links() {
  blocked_links_.clear();
  for (const auto& machine : machines_) machine->get_network().resume_deliveries();
}

bool Simulation::is_link_blocked(const SimulatedMachine& source,
                                 const SimulatedMachine& destination) const {
  return blocked_links_.contains({source.get_index(), destination.get_index()});
}

}  // namespace quorumfs
