#include "protocol/rpc_frame.h"

namespace quorumfs {

Status check_peer_versions(const Buffer& frame) {
  const auto peer = QFS_TRY(decode<VersionRange>(frame));
  if (peer.maximum >= kWireVersions.minimum && peer.minimum <= kWireVersions.maximum) return {};
  return make_error(ErrorCode::version_mismatch,
                    "no common wire version: local_versions={}-{} peer_versions={}-{}",
                    kWireVersions.minimum, kWireVersions.maximum, peer.minimum, peer.maximum);
}

}  // namespace quorumfs
