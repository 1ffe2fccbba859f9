#include "support/simulated_stage_thread.h"

#include <deque>

#include "support/simulated_machine.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMeanCallsPerLoadChange = 16;

class SimulatedStageThread final : public StageThread {
 public:
  explicit SimulatedStageThread(SimulatedMachine& machine) : machine_(machine) {}

  bool should_offload() override {
    if (machine_.get_random().draw_index(kMeanCallsPerLoadChange) == 0) is_busy_ = !is_busy_;
    return is_busy_;
  }

  void post_to_thread(Callback callback) override { post(thread_queue_, std::move(callback)); }
  void post_to_loop(Callback callback) override { post(loop_queue_, std::move(callback)); }

 private:
  using Queue = std::deque<Callback>;

  // Events have independent delays, so each runs the oldest callback and not its own.
  void post(const std::shared_ptr<Queue>& queue, Callback callback) {
    queue->push_back(std::move(callback));
    machine_.post_event(machine_.get_random().draw_duration(1us, 100us),
                        [weak_queue = std::weak_ptr(queue)] {
                          const std::shared_ptr<Queue> callbacks = weak_queue.lock();
                          if (callbacks == nullptr) return;
                          Callback oldest = std::move(callbacks->front());
                          callbacks->pop_front();
                          oldest();
                        });
  }

  SimulatedMachine& machine_;
  bool is_busy_ = false;
  const std::shared_ptr<Queue> thread_queue_ = std::make_shared<Queue>();
  const std::shared_ptr<Queue> loop_queue_ = std::make_shared<Queue>();
};

}  // namespace

std::unique_ptr<StageThread> create_simulated_stage_thread(SimulatedMachine& machine) {
  return std::make_unique<SimulatedStageThread>(machine);
}

}  // namespace quorumfs
