#pragma once

#include "base/semaphore.h"
#include "node/query_executor.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Passes the revocations in a node's records to its Network, which refuses those peers and ends
// their connections. See journal/credential-revocation.md.
class RevocationMonitor {
 public:
  RevocationMonitor(Runtime& runtime, Network& network, QueryExecutor& executor,
                    const replication::ChangeFeed& feed);

  // Fails with `unauthorized` if `peer` is revoked at the feed's txid, and with `unavailable` if
  // the records cannot be read. A node that catches up may have admitted the request before it
  // knew.
  Task<Status> check_peer(const PeerIdentity& peer);

 private:
  bool skip_unrelated_transactions();
  Task<Status> load_revocations();
  Task<> load_periodically();

  Runtime& runtime_;
  Network& network_;
  QueryExecutor& executor_;
  const replication::ChangeFeed& feed_;
  Txid txid_ = 0;  // The network has all revocations up to here.
  uint64_t revocation_count_ = 0;
  Semaphore load_mutex_{1};
  TaskScope tasks_;
};

}  // namespace quorumfs::node
