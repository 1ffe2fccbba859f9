#include "protocol/rpc_frame.h"

#include "io/process_identity.h"

namespace quorumfs {

Status check_peer_versions(Runtime& runtime, Network& network, const PeerIdentity& peer,
                           const Buffer& frame) {
  const auto versions = QFS_TRY(decode<VersionRange>(frame));
  const bool is_older = versions.maximum < kWireVersions.minimum;
  if (!is_older && versions.minimum <= kWireVersions.maximum) {
    network.get_process_identity().record_handshake(peer, runtime.get_time());
    return {};
  }
  const Error error = make_error(
      ErrorCode::version_mismatch,
      "it runs {} release of QuorumFS that has no wire version in common with this one; stop all "
      "nodes, install the same release on them and on the clients, start the nodes, run `quorumfs "
      "upgrade finalize` and mount again: its_versions={}-{} own_versions={}-{}",
      is_older ? "an older" : "a newer", versions.minimum, versions.maximum, kWireVersions.minimum,
      kWireVersions.maximum);
  network.get_process_identity().record_refusal(peer, error, runtime.get_time());
  return error;
}

Status check_sender(Runtime& runtime, Network& network, const PeerIdentity& peer,
                    const FrameHeader& header) {
  ProcessIdentity& identity = network.get_process_identity();
  Status status = identity.check_sender(peer, header.sender);
  if (!status) identity.record_refusal(peer, status.error(), runtime.get_time());
  return status;
}

FrameHeader make_frame_header(const Network& network, MessageType type, uint64_t call_id) {
  return {type, call_id, network.get_process_identity().get_stamp()};
}

}  // namespace quorumfs
