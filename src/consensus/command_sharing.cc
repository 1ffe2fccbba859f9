#include "consensus/command_sharing.h"

#include <algorithm>

namespace quorumfs::consensus {
namespace {

constexpr uint32_t kSharingWireVersion = 4;
constexpr size_t kMinSharedSize = kKiB;  // Of a command.
// Sharing takes more packets, so a proposer leaves this much to the sequencer.
constexpr double kUnsharedBytesPerSecond = kMiB;
constexpr double kMaxUnsharedBytes = kMiB;
// A command behind a longer queue would arrive after its Append.
constexpr size_t kMaxQueuedSize = 256 * kKiB;
// Heartbeats wait too, so this is half of FailureDetector::kMinTimeout.
constexpr Duration kMaxHoldTime = 15ms;
constexpr Duration kCommandLifetime = 1s;
constexpr uint64_t kMaxTableSize = 32 * kMiB;

std::vector<SharedCommand> list_large_commands(const Envelope& envelope) {
  std::vector<SharedCommand> commands;
  const auto* proposal = std::get_if<Proposal>(&envelope.message);
  if (proposal == nullptr) return commands;
  uint64_t number = proposal->first_command_number;
  for (const ProposedCommand& command : proposal->commands) {
    const CommandId id{envelope.run_id, number++};
    if (command.bytes.size() >= kMinSharedSize) commands.push_back({id, command.bytes});
  }
  return commands;
}

}  // namespace

template <typename Key>
void CommandSharing::CommandTable<Key>::add_entry(MonotonicTime now, Key key, Entry entry) {
  const size_t size = entry.command.bytes.size();
  if (!entries_.try_emplace(key, std::move(entry)).second) return;
  size_ += size;
  expiry_order_.emplace_back(now + kCommandLifetime, key);
  expire_entries(now);
}

template <typename Key>
auto CommandSharing::CommandTable<Key>::find_entry(const Key& key) -> Entry* {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

template <typename Key>
void CommandSharing::CommandTable<Key>::expire_entries(MonotonicTime now) {
  while (!is_empty() && (expiry_order_.front().first <= now || size_ > kMaxTableSize)) {
    size_ -= entries_.extract(expiry_order_.front().second).mapped().command.bytes.size();
    expiry_order_.pop_front();
  }
}

CommandSharing::CommandSharing(Runtime& runtime, RpcServer& server, Channels& channels,
                               Receiver receiver)
    : runtime_(runtime), channels_(channels), receiver_(std::move(receiver)) {
  server.add_message_handler<Envelope>(kMasterRoles,
                                       [this](const PeerIdentity& peer, Envelope envelope) {
                                         receive_envelope(peer, {.envelope = std::move(envelope)});
                                       });
  server.add_message_handler<SharedCommandsMessage>(
      kMasterRoles, [this](const PeerIdentity&, SharedCommandsMessage message) {
        store_commands(std::move(message.commands));
        deliver_held_envelopes();
      });
  server.add_message_handler<SharedProposalMessage>(
      kMasterRoles, std::bind_front(&CommandSharing::receive_proposal, this));
  server.add_message_handler<AbbreviatedAppendMessage>(
      kMasterRoles, std::bind_front(&CommandSharing::receive_envelope, this));
  tasks_.spawn(run_timers());
}

bool CommandSharing::send_envelope(NodeId node, const Envelope& envelope) {
  RpcChannel& channel = channels_.at(node);
  if (channel.get_peer_version() >= kSharingWireVersion) {
    if (std::holds_alternative<Proposal>(envelope.message)) return send_proposal(node, envelope);
    if (std::holds_alternative<Append>(envelope.message) && !sequenced_commands_.is_empty()) {
      return send_append(node, envelope);
    }
  }
  return channel.send(envelope);
}

bool CommandSharing::send_proposal(NodeId sequencer, const Envelope& envelope) {
  SharedCommandsMessage message{list_large_commands(envelope)};
  uint64_t size = 0;
  for (const SharedCommand& command : message.commands) size += command.bytes.size();
  if (size == 0 || take_unshared_bytes(size)) return channels_.at(sequencer).send(envelope);

  std::vector<NodeId> holders{envelope.sender};
  for (auto& [id, channel] : channels_) {
    if (id != sequencer && channel.get_peer_version() >= kSharingWireVersion &&
        channel.get_queued_size() < kMaxQueuedSize && channel.send(message)) {
      holders.push_back(id);
    }
  }
  store_commands(std::move(message.commands));
  return channels_.at(sequencer).send(SharedProposalMessage{envelope, std::move(holders)});
}

bool CommandSharing::take_unshared_bytes(uint64_t size) {
  const MonotonicTime now = runtime_.get_time();
  const double seconds = to_seconds(now - std::exchange(allowance_time_, now));
  unshared_allowance_ =
      std::min(unshared_allowance_ + seconds * kUnsharedBytesPerSecond, kMaxUnsharedBytes);
  if (unshared_allowance_ < static_cast<double>(size)) return false;
  unshared_allowance_ -= static_cast<double>(size);
  return true;
}

bool CommandSharing::send_append(NodeId node, const Envelope& envelope) {
  AbbreviatedAppendMessage message{envelope};
  uint64_t index = 0;
  for (Buffer& entry : std::get<Append>(message.envelope.message).transfer.batch.entries) {
    entry = abbreviate_entry(node, entry, index++, message.omitted_commands);
  }
  RpcChannel& channel = channels_.at(node);
  return message.omitted_commands.empty() ? channel.send(envelope) : channel.send(message);
}

// Each command is omitted only once for each holder, so a retransmission is complete.
Buffer CommandSharing::abbreviate_entry(NodeId node, const Buffer& entry, uint64_t entry_index,
                                        std::vector<OmittedCommand>& omitted_commands) {
  BufferChain pieces;
  size_t next_offset = 0;
  size_t kept_size = 0;
  for (const Buffer& command : list_entry_commands(entry)) {
    if (command.size() < kMinSharedSize) continue;
    auto* shared = sequenced_commands_.find_entry(compute_checksum(command.view()));
    if (shared == nullptr || shared->command.bytes != command) continue;
    if (std::erase(shared->holders, node) == 0) continue;
    const size_t offset = command.data() - entry.data();
    pieces.push_back(entry.slice(next_offset, offset - next_offset));
    kept_size += pieces.back().size();
    next_offset = offset + command.size();
    omitted_commands.push_back({entry_index, kept_size, shared->command.id});
  }
  pieces.push_back(entry.slice(next_offset, entry.size() - next_offset));
  return flatten_chain(pieces);
}

void CommandSharing::store_commands(std::vector<SharedCommand> commands) {
  if (received_commands_.is_empty()) timers_changed_.notify_all();
  for (SharedCommand& command : commands) {
    const CommandId id = command.id;
    received_commands_.add_entry(runtime_.get_time(), id, {.command = std::move(command)});
  }
}

void CommandSharing::receive_proposal(const PeerIdentity& peer, SharedProposalMessage message) {
  if (sequenced_commands_.is_empty()) timers_changed_.notify_all();
  for (SharedCommand& command : list_large_commands(message.envelope)) {
    const Checksum checksum = compute_checksum(command.bytes.view());
    sequenced_commands_.add_entry(runtime_.get_time(), checksum,
                                  {std::move(command), message.holders});
  }
  receive_envelope(peer, {.envelope = std::move(message.envelope)});
}

void CommandSharing::receive_envelope(const PeerIdentity& peer, AbbreviatedAppendMessage message) {
  if (!held_envelopes_.contains(peer.name)) {
    if (restore_entries(message)) return receiver_(peer, std::move(message.envelope));
    timers_changed_.notify_all();
  }
  held_envelopes_[peer.name].push_back(
      {peer, std::move(message), runtime_.get_time() + kMaxHoldTime});
}

// Returns false if a command is missing, or `message` is malformed.
bool CommandSharing::restore_entries(AbbreviatedAppendMessage& message) {
  if (message.omitted_commands.empty()) return true;
  auto* append = std::get_if<Append>(&message.envelope.message);
  if (append == nullptr) return false;
  std::vector<BufferChain> restored_entries;
  auto omitted = message.omitted_commands.begin();
  const auto end = message.omitted_commands.end();
  size_t restored_size = 0;
  for (const Buffer& entry : append->transfer.batch.entries) {
    BufferChain pieces;
    size_t offset = 0;
    for (; omitted != end && omitted->entry_index == restored_entries.size(); ++omitted) {
      const auto* shared = received_commands_.find_entry(omitted->id);
      if (shared == nullptr || omitted->offset < offset || omitted->offset > entry.size()) {
        return false;
      }
      pieces.push_back(entry.slice(offset, omitted->offset - offset));
      pieces.push_back(shared->command.bytes);
      offset = omitted->offset;
    }
    pieces.push_back(entry.slice(offset, entry.size() - offset));
    restored_size += get_total_size(pieces);
    restored_entries.push_back(std::move(pieces));
  }
  if (omitted != end || restored_size > kMaxFrameSize) return false;
  std::ranges::transform(restored_entries, append->transfer.batch.entries.begin(), flatten_chain);
  return true;
}

void CommandSharing::deliver_held_envelopes() {
  for (auto& [sender, envelopes] : held_envelopes_) {
    for (; !envelopes.empty(); envelopes.pop_front()) {
      auto& [peer, message, deadline] = envelopes.front();
      if (restore_entries(message)) {
        receiver_(peer, std::move(message.envelope));
      } else if (runtime_.get_time() < deadline) {
        break;
      }
    }
  }
  std::erase_if(held_envelopes_, [](const auto& entry) { return entry.second.empty(); });
}

Task<> CommandSharing::run_timers() {
  while (true) {
    deliver_held_envelopes();
    const MonotonicTime now = runtime_.get_time();
    received_commands_.expire_entries(now);
    sequenced_commands_.expire_entries(now);
    if (held_envelopes_.empty() && received_commands_.is_empty() &&
        sequenced_commands_.is_empty()) {
      co_await timers_changed_.wait();
      continue;
    }
    MonotonicTime wake_time = now + kCommandLifetime;
    for (const auto& [sender, envelopes] : held_envelopes_) {
      wake_time = std::min(wake_time, envelopes.front().deadline);
    }
    co_await runtime_.wait_until(timers_changed_, wake_time);
  }
}

}  // namespace quorumfs::consensus
