#pragma once

#include "protocol/client_messages.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Replaces the read barrier for a request with `is_offline`. A tree holds only committed
// transactions, so its newest root may be shown without asking any other node.
//
// `commit_txid` is the highest txid that the node knows to be committed. A client's first query
// waits for it while the node replays its log. Fails with `unavailable` if the tree is empty,
// `has_forked`, or is behind the request's minimum_txid.
Task<Status> wait_until_readable_offline(const QueryRequest& request, replication::ChangeFeed& feed,
                                         Txid commit_txid, bool has_forked);

}  // namespace quorumfs::node
