#pragma once

#include "io/credentials.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace quorumfs {

// Returns a Network over TCP and mutual TLS 1.3 that presents `credential` and accepts only peers
// certified by the same authority. It must outlive its listeners and connections. Raises the
// process's soft limit on open files to the hard limit.
Result<std::unique_ptr<Network>> create_tls_network(EventLoop& loop, const Credential& credential);

}  // namespace quorumfs
