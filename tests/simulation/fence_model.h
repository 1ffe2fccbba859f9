#pragma once

#include <set>

#include "mount/kernel/fence.h"
#include "support/simulated_machine.h"

namespace quorumfs {

// A Fence whose supervisor never pauses. Its handler runs on the machine of the daemon.
class FenceModel final : public mount::Fence {
 public:
  FenceModel(SimulatedMachine& daemon, bool is_available)
      : daemon_(daemon), is_available_(is_available) {}

  // Returns at once unless the fence is raised or holds the file. Fails with not_permitted if the
  // call is denied.
  Task<Status> pass_fence(uint64_t node_id, pid_t thread_id);

  // Makes the daemon learn of each later call only after `delay`, as behind a long queue.
  void set_event_delay(Duration delay) { event_delay_ = delay; }

  MonotonicTime get_deadline() const { return deadline_; }

  bool is_held(uint64_t node_id) const { return held_node_ids_.contains(node_id); }

  bool is_available() const override { return is_available_; }
  void set_deadline(MonotonicTime deadline) override;
  void raise_fence() override { is_raised_ = is_available_; }
  void lower_fence() override { is_raised_ = false; }
  bool is_raised() const override;
  void hold_node(uint64_t node_id) override { held_node_ids_.insert(node_id); }
  void release_node(uint64_t node_id) override { held_node_ids_.erase(node_id); }
  void set_call_handler(CallHandler handler) override { handler_ = std::move(handler); }

 private:
  SimulatedMachine& daemon_;
  const bool is_available_;
  bool is_raised_ = false;
  MonotonicTime deadline_ = MonotonicTime::max();
  Duration event_delay_ = 50us;
  std::set<uint64_t> held_node_ids_;
  CallHandler handler_;
};

}  // namespace quorumfs
