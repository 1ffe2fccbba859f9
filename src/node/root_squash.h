#pragma once

#include <algorithm>

#include "io/network.h"
#include "protocol/file_types.h"

namespace quorumfs::node {

// Maps uid 0 and gid 0 to nobody, unless the credential of `peer` allows root.
inline void squash_root(const PeerIdentity& peer, Caller& caller) {
  if (peer.allows_root) return;
  if (caller.uid == 0) caller.uid = kNobodyId;
  if (caller.gid == 0) caller.gid = kNobodyId;
  std::ranges::replace(caller.groups, 0U, kNobodyId);
}

}  // namespace quorumfs::node
