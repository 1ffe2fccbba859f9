#include "consensus/command_queue.h"

namespace quorumfs::consensus {
namespace {

constexpr size_t kMaxQueuedSize = 32 * kMiB;
constexpr size_t kMaxQueuedCount = 256 * 1024;
constexpr Duration kRejectionBackoff = 50ms;

// Each entry costs messages and disk writes on all masters. So commands wait for the previous entry
// to commit, unless they fill an entry or commits are so slow that one entry per kSlowEntryInterval
// is cheap. See journal/loaded-commits.md.
constexpr Duration kSlowEntryInterval = 1ms;
constexpr size_t kMaxUncommittedCount = 128;

}  // namespace

Status CommandQueue::add_command(QueuedCommand command) {
  if (command.bytes.size() > kMaxCommandSize) {
    return make_error(ErrorCode::invalid_argument, "command is too large: size={} limit={}",
                      command.bytes.size(), kMaxCommandSize);
  }
  if (queued_size_ >= kMaxQueuedSize || commands_.size() >= kMaxQueuedCount) {
    return make_error(ErrorCode::overloaded, "command queue is full: size={} command_count={}",
                      queued_size_, commands_.size());
  }
  queued_size_ += command.bytes.size();
  commands_.push_back(std::move(command));
  return {};
}

void CommandQueue::handle_proposal(Peer& peer, Proposal proposal) {
  uint64_t number = proposal.first_command_number;
  for (ProposedCommand& command : proposal.commands) {
    if (!state_.is_sequencer() || !add_command({std::move(command), peer.node.id, number++})) {
      return state_.send_message(peer, ProposalRejection{});
    }
  }
}

void CommandQueue::handle_rejection() {
  if (!loss_report_time_) loss_report_time_ = state_.now + kRejectionBackoff;
}

void CommandQueue::confirm_forwarding(uint64_t command_number) {
  if (command_number <= confirmed_number_ || command_number > forwarded_number_) return;
  confirmed_number_ = command_number;
  forward_time_ = command_number < forwarded_number_ ? std::optional(state_.now) : std::nullopt;
}

void CommandQueue::report_loss() {
  // A sequencer's queue holds commands of peers, which learn of a loss only if it resigns.
  if (!state_.is_sequencer()) {
    commands_.clear();
    queued_size_ = 0;
  }
  confirmed_number_ = forwarded_number_;
  forward_time_.reset();
  loss_report_time_.reset();
  ++loss_count_;
}

void CommandQueue::run_step() {
  if (loss_report_time_ && state_.now >= *loss_report_time_) report_loss();
  if (loss_report_time_) state_.schedule_step(*loss_report_time_);

  while (state_.is_sequencer() && !commands_.empty() && can_create_entry()) create_entry();
  Peer* sequencer = state_.find_peer(state_.sequencer);
  while (sequencer != nullptr && !commands_.empty()) {
    if (!forward_time_) forward_time_ = state_.now;
    if (state_.transport.get_queued_size(state_.sequencer) >= state_.limits.batch_size) break;
    Proposal proposal{forwarded_number_ + 1, take_batch()};
    forwarded_number_ += proposal.commands.size();
    state_.send_message(*sequencer, std::move(proposal));
  }
}

bool CommandQueue::can_create_entry() {
  const MemoryLog& log = state_.log;
  const size_t uncommitted_count = log.get_last().txid - log.get_commit_txid();
  if (uncommitted_count >= kMaxUncommittedCount || state_.is_backlog_full() ||
      log.get_size_after(log.get_commit_txid()) >= state_.get_max_uncommitted_size()) {
    return false;
  }
  if (uncommitted_count == 0 || commands_.size() >= kMaxEntryCommandCount ||
      queued_size_ >= kMaxEntrySize || state_.now >= entry_time_ + kSlowEntryInterval) {
    return true;
  }
  state_.schedule_step(entry_time_ + kSlowEntryInterval);
  return false;
}

void CommandQueue::create_entry() {
  std::vector<ProposedCommand> batch = take_batch();
  std::vector<Buffer> commands;
  commands.reserve(batch.size());
  for (auto& [bytes, subscriber] : batch) {
    commands.push_back(std::move(bytes));
    if (subscriber == SubscriberId{}) continue;
    state_.subscribers.push_back({state_.log.get_last().txid + 1, subscriber});
  }
  state_.create_entry(std::nullopt, std::move(commands));
  entry_time_ = state_.now;
}

std::vector<ProposedCommand> CommandQueue::take_batch() {
  std::vector<ProposedCommand> batch;
  batch.reserve(std::min(commands_.size(), kMaxEntryCommandCount));
  size_t size = 0;
  Peer* sole_proposer = state_.find_peer(commands_.front().proposer);
  while (!commands_.empty() && batch.size() < kMaxEntryCommandCount) {
    QueuedCommand& command = commands_.front();
    if (!batch.empty() && size + command.bytes.size() > kMaxEntrySize) break;
    Peer* proposer = state_.find_peer(command.proposer);
    if (proposer != nullptr) proposer->progress.command_number = command.number;
    if (proposer != sole_proposer) sole_proposer = nullptr;
    size += command.bytes.size();
    batch.push_back({std::move(command.bytes), command.subscriber});
    commands_.pop_front();
  }
  // Acknowledging to several proposers would double the messages (journal/commit-path.md).
  if (sole_proposer != nullptr) {
    sole_proposer->progress.proposed_txid = state_.log.get_last().txid + 1;
  }
  queued_size_ -= size;
  return batch;
}

}  // namespace quorumfs::consensus
