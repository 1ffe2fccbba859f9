// Acknowledges durable entries and counts the acknowledgements.
//
// They go to the sequencer. If all the commands of an entry come from one master, they also go to
// that master, which counts for itself and so learns of the commit one message delay earlier. So
// does a client that has subscribed to the entry, which may then know of a commit before any
// master.
#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// Requires an acknowledgement of the current term.
void handle_acknowledgement(ReplicaState& state, Peer& peer,
                            const Acknowledgement& acknowledgement);

// Commits up to the last entry of the current term that a quorum holds durably.
void count_acknowledgements(ReplicaState& state);

void send_acknowledgements(ReplicaState& state);

}  // namespace quorumfs::consensus
