#pragma once

namespace quorumfs::client {

// Lets the strict reads that serve one call of a program share a read barrier. The client has seen
// that barrier's txid, so each later query carries it, and a node that has applied it answers at
// once. It must not outlast the call.
struct CallBarrier {
  bool is_passed = false;
};

}  // namespace quorumfs::client
