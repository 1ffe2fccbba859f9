#pragma once

#include "mount/kernel/fence.h"
#include "support/simulated_machine.h"

namespace quorumfs {

// A Fence whose supervisor never pauses. Its handler runs on the machine of the daemon.
class FenceModel final : public mount::Fence {
 public:
  FenceModel(SimulatedMachine& daemon, bool is_available)
      : daemon_(daemon), is_available_(is_available) {}

  // Returns at once unless the fence is raised. Fails with not_permitted if the call is denied.
  Task<Status> pass_fence(uint64_t node_id, pid_t thread_id);

  // Makes the daemon learn of each later call only after `delay`, as behind a long queue.
  void set_event_delay(Duration delay) { event_delay_ = delay; }

  MonotonicTime get_deadline() const { return deadline_; }

  bool is_available() const override { return is_available_; }
  void set_deadline(MonotonicTime deadline) override;
  void raise_fence() override { is_raised_ = is_available_; }
  void lower_fence() override;
  bool is_raised() const override;
  uint64_t get_last_call_number() const override { return last_call_number_; }
  void set_call_handler(CallHandler handler) override { handler_ = std::move(handler); }

 private:
  SimulatedMachine& daemon_;
  const bool is_available_;
  bool is_raised_ = false;
  MonotonicTime deadline_ = MonotonicTime::max();
  Duration event_delay_ = 50us;
  size_t queued_call_count_ = 0;
  uint64_t last_call_number_ = 0;
  CallHandler handler_;
};

}  // namespace quorumfs
