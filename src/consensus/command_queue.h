#pragma once

#include <deque>

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// The commands that are not in the log yet. The sequencer batches them into entries; any other
// master forwards them to the sequencer.
class CommandQueue {
 public:
  explicit CommandQueue(ReplicaState& state) : state_(state) {}

  // Fails with invalid_argument or overloaded.
  Status add_own_command(ProposedCommand command) { return add_command({std::move(command)}); }

  void handle_proposal(Peer& peer, Proposal proposal);
  void handle_rejection();

  // Records that the forwarded commands up to `command_number` are in entries.
  void confirm_forwarding(uint64_t command_number);

  // Raises the loss count, and drops the commands that wait to be forwarded.
  void report_loss();

  void run_step();

  uint64_t get_loss_count() const { return loss_count_; }

  // Returns since when this master has waited for forwarded commands to appear in an entry.
  std::optional<MonotonicTime> get_wait_time() const { return forward_time_; }

 private:
  struct QueuedCommand : ProposedCommand {
    NodeId proposer{};  // Zero for this master.
    uint64_t number = 0;
  };

  Status add_command(QueuedCommand command);
  bool can_create_entry();
  void create_entry();
  std::vector<ProposedCommand> take_batch();

  ReplicaState& state_;
  std::deque<QueuedCommand> commands_;
  size_t queued_size_ = 0;
  uint64_t forwarded_number_ = 0;
  uint64_t confirmed_number_ = 0;
  std::optional<MonotonicTime> forward_time_;
  std::optional<MonotonicTime> loss_report_time_;
  MonotonicTime entry_time_;
  uint64_t loss_count_ = 0;
};

}  // namespace quorumfs::consensus
