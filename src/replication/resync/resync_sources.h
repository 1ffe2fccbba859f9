#pragma once

#include <deque>

#include "protocol/rpc_channel.h"
#include "replication/resync/diff_messages.h"
#include "replication/resync/history_check.h"

namespace quorumfs::replication {

// A tree that the nodes behind `channels` have all pinned.
struct ResyncTarget {
  TreeSummary tree;
  std::vector<RpcChannel*> channels;
  // This node, if it is damaged and has pinned a tree that precedes `tree`.
  RpcChannel* older_channel = nullptr;
  Txid older_txid = 0;
};

// The connections to the nodes from which one resync may read.
class ResyncSources {
 public:
  // Ignores the caches in `nodes`.
  ResyncSources(Runtime& runtime, Network& network, const std::vector<NodeDescriptor>& nodes);

  // Adds this node as the last source of each target that it has too, and as the older source
  // of a later one.
  void add_local_node(const NodeDescriptor& node) {
    local_channel_.emplace(runtime_, network_, node, TrafficClass::bulk);
  }

  void select_all_nodes();

  // Keeps the nodes that answer `request` promptly with `id`. Fails with `unavailable`.
  Task<Status> require_history(GetHistoryIdRequest request, HistoryId id);

  // Keeps the nodes that answer promptly and have reached `minimum_txid`, preferring undamaged
  // ones, then those with a live route, and then those outside `avoided_names`. Returns their
  // newest root. Fails with `unavailable`.
  Task<Result<RootSummary>> select_nodes(Txid minimum_txid, std::vector<std::string> avoided_names);

  // Pins a root at or after `minimum_txid` on the selected nodes, and returns the one on which most
  // of them agree. Fails with `unavailable`.
  Task<Result<ResyncTarget>> pin_target(Txid minimum_txid);

 private:
  Runtime& runtime_;
  Network& network_;
  std::deque<RpcChannel> channels_;
  std::optional<RpcChannel> local_channel_;
  std::vector<RpcChannel*> selected_channels_;
};

}  // namespace quorumfs::replication
