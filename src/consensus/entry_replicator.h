#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// Copies entries between masters: the sequencer streams its log to every member, and a master that
// wants to take over fetches from a peer. The stream is limited by the connection's queue and not
// by acknowledgements, so a member whose disk has stalled keeps receiving and applying.
class EntryReplicator {
 public:
  explicit EntryReplicator(ReplicaState& state) : state_(state) {}

  // The messages of the current term.
  void handle_append(Peer& peer, const Append& append);
  void handle_rejection(Peer& peer, const AppendRejection& rejection);
  void handle_fetch_request(Peer& peer, const FetchRequest& request);
  void handle_fetch_response(const Peer& peer, const FetchResponse& response);

  // Sends each member the entries that it lacks, if this master is the sequencer.
  void send_entries();

 private:
  void stream_to_peer(Peer& peer);
  void send_append(Peer& peer, Txid previous_txid);
  EntryTransfer make_transfer(Txid previous_txid) const;
  bool accept_transfer(const Peer& peer, const EntryTransfer& transfer);

  ReplicaState& state_;
};

}  // namespace quorumfs::consensus
