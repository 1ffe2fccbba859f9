#pragma once

#include <deque>
#include <functional>
#include <map>

#include "consensus/messages.h"
#include "protocol/rpc_channel.h"
#include "protocol/rpc_server.h"

namespace quorumfs::consensus {

struct CommandId {
  uint64_t run_id = 0;  // Of the proposer.
  uint64_t number = 0;  // See Proposal.

  auto operator<=>(const CommandId&) const = default;
};

struct SharedCommand {
  CommandId id;
  Buffer bytes;
};

// From a proposer to the masters other than the sequencer.
struct SharedCommandsMessage {
  static constexpr MessageType kType{41};

  std::vector<SharedCommand> commands;
};

// From a proposer to the sequencer, in place of `envelope`.
struct SharedProposalMessage {
  static constexpr MessageType kType{42};

  Envelope envelope;
  std::vector<NodeId> holders;  // They were sent its large commands, or have proposed them.
};

struct OmittedCommand {
  uint64_t entry_index = 0;
  uint64_t offset = 0;  // In the entry as it is sent.
  CommandId id;
};

// From the sequencer to a holder, in place of an Append.
struct AbbreviatedAppendMessage {
  static constexpr MessageType kType{43};

  Envelope envelope;
  std::vector<OmittedCommand> omitted_commands;  // Ordered by entry and offset.
};

// Spreads the sending of large commands over all masters. A busy proposer sends them to every
// master itself, and the sequencer omits them from its Appends. The receiver restores each Append
// or drops it, and keeps the order of the envelopes, so the protocol core sees only a late or lost
// message. See journal/shared-commands.md.
class CommandSharing {
 public:
  using Channels = std::map<NodeId, RpcChannel>;
  using Receiver = std::function<void(const PeerIdentity&, Envelope)>;

  // Passes each envelope that arrives at `server` to `receiver`.
  CommandSharing(Runtime& runtime, RpcServer& server, Channels& channels, Receiver receiver);

  // Like RpcChannel::send on the channel of `node`, which must exist.
  bool send_envelope(NodeId node, const Envelope& envelope);

 private:
  // Drops its oldest commands when they exceed an age or a total size.
  template <typename Key>
  class CommandTable {
   public:
    struct Entry {
      SharedCommand command;
      std::vector<NodeId> holders;
    };

    void add_entry(MonotonicTime now, Key key, Entry entry);
    Entry* find_entry(const Key& key);
    void expire_entries(MonotonicTime now);
    bool is_empty() const { return expiry_order_.empty(); }

   private:
    std::map<Key, Entry> entries_;
    std::deque<std::pair<MonotonicTime, Key>> expiry_order_;
    uint64_t size_ = 0;
  };

  struct HeldEnvelope {
    PeerIdentity peer;
    AbbreviatedAppendMessage message;
    MonotonicTime deadline;
  };

  bool send_proposal(NodeId sequencer, const Envelope& envelope);
  bool take_unshared_bytes(uint64_t size);
  bool send_append(NodeId node, const Envelope& envelope);
  Buffer abbreviate_entry(NodeId node, const Buffer& entry, uint64_t entry_index,
                          std::vector<OmittedCommand>& omitted_commands);
  void store_commands(std::vector<SharedCommand> commands);
  void receive_proposal(const PeerIdentity& peer, SharedProposalMessage message);
  void receive_envelope(const PeerIdentity& peer, AbbreviatedAppendMessage message);
  bool restore_entries(AbbreviatedAppendMessage& message);
  void deliver_held_envelopes();
  Task<> run_timers();

  Runtime& runtime_;
  Channels& channels_;
  const Receiver receiver_;
  double unshared_allowance_ = 0;  // In bytes, at `allowance_time_`.
  MonotonicTime allowance_time_;
  CommandTable<CommandId> received_commands_;
  CommandTable<Checksum> sequenced_commands_;
  std::map<std::string, std::deque<HeldEnvelope>> held_envelopes_;  // By sender. None is empty.
  Notifier timers_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::consensus
