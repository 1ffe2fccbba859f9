#include "node/offline_read.h"

namespace quorumfs::node {
namespace {

// A master whose log starts after its tree cannot replay it, and answers from the tree.
constexpr Duration kReplayStallTimeout = 2s;

}  // namespace

Task<Status> wait_until_readable_offline(const QueryRequest& request, replication::ChangeFeed& feed,
                                         Txid commit_txid, bool has_forked) {
  if (has_forked) {
    co_return make_error(ErrorCode::unavailable,
                         "the node's tree differs from that of the other nodes");
  }
  while (request.minimum_txid == 0 && feed.get_txid() < commit_txid) {
    if (!co_await feed.wait_for_txid(feed.get_txid() + 1, kReplayStallTimeout)) break;
  }
  if (feed.get_txid() == 0) {
    co_return make_error(ErrorCode::unavailable, "the node holds no committed transaction");
  }
  co_return co_await feed.wait_for_txid(request.minimum_txid);
}

}  // namespace quorumfs::node
