// A frame is a FrameHeader followed by a request, or by the Result of its response. The client's
// first frame and the server's first frame are instead a VersionRange. Any number of partial
// responses may precede the response to a request that declares `using PartialResponse`.
#pragma once

#include "base/codec.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/message_type.h"

namespace quorumfs {

struct VersionRange {
  uint32_t minimum = 0;
  uint32_t maximum = 0;
};

constexpr VersionRange kWireVersions{.minimum = 2, .maximum = 4};

struct FrameHeader {
  MessageType type{};    // Zero in a response, and the request's in a partial one.
  uint64_t call_id = 0;  // Zero in a one-way message.
  SenderStamp sender;
};

// The checks of every received frame. The first fails with version_mismatch unless the peer's first
// `frame` has a version in kWireVersions, and the second as ProcessIdentity::check_sender does.
// Both record a refusal.
Status check_peer_versions(Runtime& runtime, Network& network, const PeerIdentity& peer,
                           const Buffer& frame);
Status check_sender(Runtime& runtime, Network& network, const PeerIdentity& peer,
                    const FrameHeader& header);

FrameHeader make_frame_header(const Network& network, MessageType type, uint64_t call_id);

template <typename Body>
BufferChain encode_frame(const Network& network, MessageType type, uint64_t call_id,
                         const Body& body) {
  Encoder encoder;
  encoder.write(make_frame_header(network, type, call_id));
  encoder.write(body);
  return encoder.take_chain();
}

}  // namespace quorumfs
