// A frame is a FrameHeader followed by a request, or by the Result of its response. The client's
// first frame and the server's first frame are instead a VersionRange.
#pragma once

#include "base/codec.h"
#include "protocol/message_type.h"

namespace quorumfs {

struct VersionRange {
  uint32_t minimum = 0;
  uint32_t maximum = 0;
};

constexpr VersionRange kWireVersions{.minimum = 2, .maximum = 2};

// Fails with version_mismatch unless the peer's first `frame` has a version in kWireVersions.
Status check_peer_versions(const Buffer& frame);

struct FrameHeader {
  MessageType type{};    // Zero in a response.
  uint64_t call_id = 0;  // Zero in a one-way message.
};

template <typename Body>
BufferChain encode_frame(FrameHeader header, const Body& body) {
  Encoder encoder;
  encoder.write(header);
  encoder.write(body);
  return encoder.take_chain();
}

}  // namespace quorumfs
