#pragma once

#include "base/units.h"
#include "protocol/message_type.h"

namespace quorumfs {

constexpr uint32_t kProgressWireVersion = 4;

enum class ProgressKind : uint8_t {
  transfer,  // A frame of the connection is arriving.
  queue,     // A request of the connection waits in a queue that moves.
};

// One-way, from a server. It tells the client that the calls of this connection are slow, but not
// stalled. See journal/progress-timeouts.md.
struct ProgressMessage {
  static constexpr MessageType kType{120};

  ProgressKind kind = ProgressKind::transfer;
  Duration validity{};  // A longer time without another message suggests a stall.
};

}  // namespace quorumfs
