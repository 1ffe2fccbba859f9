#pragma once

#include "io/credentials.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace quorumfs {

// Returns a Network over TCP and mutual TLS 1.3 that presents `credential` and accepts only peers
// certified by one of its authorities. It must outlive its listeners and connections. Raises the
// process's soft limit on open files to the hard limit, and accepts no more than SocketLimits
// allow.
//
// A connection ends when either certificate expires. If the credential came from a directory, new
// connections use a replacement there with the same name and role within a few seconds. The peers
// in that directory's revocation list are refused.
Result<std::unique_ptr<Network>> create_tls_network(EventLoop& loop, const Credential& credential);

// Waits for the name lookups, which can take longer than the timeout of a call that is not retried.
// `network` is a result of create_tls_network.
Task<> resolve_addresses(Network& network, std::vector<std::string> addresses);

}  // namespace quorumfs
