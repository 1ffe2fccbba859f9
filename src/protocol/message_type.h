#pragma once

#include <cstdint>

namespace quorumfs {

// Identifies a request on the wire. Values are never reused. Each layer numbers its own requests,
// as `static constexpr MessageType kType{N}`, within its range:
//
//    1-19  protocol/client_messages.h      40-59  consensus       80-99  tree replication
//   20-39  protocol/admin_messages.h       60-79  chunk replication    100-119  node
//     120  protocol/progress_message.h     130-139  protocol/sealed_range_messages.h
enum class MessageType : uint16_t {};

// The response of a request that returns no data.
struct EmptyResponse {};

}  // namespace quorumfs
