// Reassembles frames from a byte stream that arrives in pieces.
#include "fuzz/fuzz_target.h"
#include "io/frame_codec.h"
#include "protocol/rpc_frame.h"

namespace quorumfs {
namespace {

struct Input {
  std::vector<std::string> pieces;
};

void read_frames(const Input& input) {
  const auto decode_frame = [](const Buffer& frame) {
    std::ignore = decode<VersionRange>(frame);
    Decoder(frame).read_value<FrameHeader>();
  };
  FrameReader reader;
  for (const std::string& piece : input.pieces) {
    if (!reader.consume_bytes(piece, decode_frame)) return;
  }
}

}  // namespace

FuzzTarget create_fuzz_target() {
  const std::string frame = encode_to_string(kWireVersions);
  return make_fuzz_target(read_frames, {Input{{pack_integers<uint32_t>(frame.size()), frame}}});
}

}  // namespace quorumfs
