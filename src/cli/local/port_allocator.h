#pragma once

#include <string>

#include "base/result.h"

namespace quorumfs::cli {

// Returns a random address in 127.0.0.0/8. Each local cluster has its own, so that another cluster
// cannot take the port of a node that is stopped.
std::string choose_loopback_host();

// Returns the lowest port above `previous_port` that is free on `host`. It lies below the kernel's
// default ephemeral range, so no outgoing connection takes it while its node is stopped.
Result<uint16_t> find_free_port(const std::string& host, uint16_t previous_port);

}  // namespace quorumfs::cli
