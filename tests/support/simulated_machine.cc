#include "support/simulated_machine.h"

#include "base/log.h"
#include "io/process_identity.h"
#include "support/simulated_stage_thread.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

// Lets time pass while a coroutine yields in a loop.
constexpr Duration kIterationDuration = 5us;

}  // namespace

SimulatedMachine::SimulatedMachine(Simulation& simulation, size_t index, PeerIdentity identity)
    : simulation_(simulation),
      index_(index),
      identity_(std::move(identity)),
      random_(simulation.get_random()()),
      disk_(*this),
      network_(*this) {}

MonotonicTime SimulatedMachine::get_time() { return simulation_.get_time(); }

WallTime SimulatedMachine::get_wall_time() {
  return WallTime(get_time().time_since_epoch() + wall_clock_offset_);
}

std::unique_ptr<StageThread> SimulatedMachine::create_stage_thread(const char* /*name*/) {
  return create_simulated_stage_thread(*this);
}

std::suspend_always SimulatedMachine::abort_process(const Error& error) {
  QFS_LOG(error, "aborting: {}", error);
  abort_error_ = error;
  is_aborting_ = true;
  // The rest of this iteration must not reach a peer.
  network_.reset_connections();
  return {};
}

void SimulatedMachine::crash_process() {
  tasks_.cancel_all();
  deferred_events_.clear();
  network_.close_all_sockets();
  network_.get_process_identity().reset();
  disk_.abandon_operations();
  ++process_number_;
  is_paused_ = false;
}

void SimulatedMachine::lose_power() {
  network_.forget_connections();
  crash_process();
  disk_.discard_unsynced_writes();
  runtime_counter_.reset();
}

void SimulatedMachine::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused)) resume_time_ = get_time();
  if (!is_paused) post_event({}, [] {});
}

void SimulatedMachine::post_event(Duration delay, Callback callback) {
  simulation_.schedule_event(
      delay, [this, process_number = process_number_, callback = std::move(callback)]() mutable {
        if (process_number == process_number_) deliver_event(std::move(callback));
      });
}

void SimulatedMachine::deliver_event(Callback callback) {
  if (is_paused_) return deferred_events_.push_back(std::move(callback));
  run_iteration(std::move(callback));
}

void SimulatedMachine::submit_work(Callback work, Callback completion) {
  post_event(random_.draw_duration(10us, 200us),
             [work = std::move(work), completion = std::move(completion)]() mutable {
               work();
               completion();
             });
}

MonotonicTime SimulatedMachine::get_next_run_time() const {
  if (is_paused_) return MonotonicTime::max();
  return std::max(get_next_deadline().value_or(MonotonicTime::max()),
                  last_run_time_ + kIterationDuration);
}

void SimulatedMachine::run_iteration(Callback callback) {
  simulation_.running_machine_ = this;
  for (Callback& deferred_event : std::exchange(deferred_events_, {})) deferred_event();
  callback();
  run_coroutines();
  last_run_time_ = get_time();
  if (std::exchange(is_aborting_, false)) crash_process();
  simulation_.running_machine_ = nullptr;
}

}  // namespace quorumfs
