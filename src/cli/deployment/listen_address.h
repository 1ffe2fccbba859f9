#pragma once

#include <span>

#include "protocol/topology.h"

namespace quorumfs::cli {

// Returns the address to bind for `self`, which is usually its own. But Debian's /etc/hosts maps a
// machine's name to 127.0.1.1, where no other machine can connect. So if `self` has a name that
// resolves to loopback, and `nodes` are not all on this machine, it returns the wildcard address.
// This call blocks.
std::string choose_listen_address(const NodeDescriptor& self,
                                  std::span<const NodeDescriptor> nodes);

}  // namespace quorumfs::cli
