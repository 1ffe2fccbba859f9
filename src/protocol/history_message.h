#pragma once

#include "io/volume_history.h"
#include "protocol/message_type.h"

namespace quorumfs {

// The newest position of the sender's VolumeHistory. One-way, and ignored by wire version 2.
//
// A process other than a master sends it before its first request on a connection, and again in
// each new term. A server whose history includes that position sends its own before a response.
struct HistoryMessage {
  static constexpr MessageType kType{11};

  HistoryPosition position;
};

}  // namespace quorumfs
