#include "replication/resync/resync_sources.h"

#include <algorithm>

#include "io/process_identity.h"
#include "replication/feed/feed_messages.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kSlowNodeTimeout = 50ms;
// More transactions than commit at peak load while a request to pin a root is in flight.
constexpr Txid kPinLeadCount = 128;

template <typename Request>
using Responses = std::vector<std::pair<RpcChannel*, typename Request::Response>>;

// Sends `request` on all `channels`. Returns the responses that satisfy `is_usable` and arrive
// within kSlowNodeTimeout of the first such response.
template <typename Request, typename Predicate>
Task<Responses<Request>> collect_responses(Runtime& runtime, std::vector<RpcChannel*> channels,
                                           Request request, Predicate is_usable) {
  Responses<Request> responses;
  size_t pending_count = channels.size();
  MonotonicTime deadline = runtime.get_time() + kCallTimeout;
  Notifier call_finished;
  const auto call_node = [&](RpcChannel* channel) -> Task<> {
    auto response = co_await channel->call(request, kCallTimeout);
    if (response && is_usable(channel->get_node(), *response)) {
      responses.emplace_back(channel, response.take_value());
      deadline = std::min(deadline, runtime.get_time() + kSlowNodeTimeout);
    }
    --pending_count;
    call_finished.notify_all();
  };
  TaskScope calls;
  for (RpcChannel* channel : channels) calls.spawn(call_node(channel));
  while (pending_count > 0 && runtime.get_time() < deadline) {
    co_await runtime.wait_until(call_finished, deadline);
  }
  co_return responses;
}

Error make_no_source_error(Txid minimum_txid) {
  return make_error(ErrorCode::unavailable, "no source has reached the txid: minimum_txid={}",
                    minimum_txid);
}

}  // namespace

ResyncSources::ResyncSources(Runtime& runtime, Network& network,
                             const std::vector<NodeDescriptor>& nodes)
    : runtime_(runtime), network_(network) {
  for (const NodeDescriptor& node : nodes) {
    if (node.role != NodeRole::cache) {
      channels_.emplace_back(runtime, network, node, TrafficClass::bulk);
    }
  }
}

void ResyncSources::select_all_nodes() {
  selected_channels_.clear();
  for (RpcChannel& channel : channels_) selected_channels_.push_back(&channel);
}

Task<Status> ResyncSources::require_history(GetHistoryIdRequest request, HistoryId id) {
  const auto is_same_history = [&](const NodeDescriptor& node, const HistoryId& source_id) {
    if (source_id == id) return true;
    network_.get_process_identity().record_refusal(
        {.name = node.name, .role = CredentialRole::read_node},
        make_error(ErrorCode::volume_mismatch,
                   "it has another history of the volume, as after the masters were restored from "
                   "backups, and this node may hold the last copy of some changes: txid={}",
                   request.txid),
        runtime_.get_time());
    return false;
  };
  const auto responses = co_await collect_responses(runtime_, std::exchange(selected_channels_, {}),
                                                    request, is_same_history);
  for (const auto& [channel, source_id] : responses) selected_channels_.push_back(channel);
  co_return responses.empty() ? make_no_source_error(request.minimum_txid) : Status();
}

Task<Result<RootSummary>> ResyncSources::select_nodes(Txid minimum_txid,
                                                      std::vector<std::string> avoided_names) {
  const auto positions =
      co_await collect_responses(runtime_, selected_channels_, GetFeedPositionRequest(),
                                 [&](const NodeDescriptor&, const FeedPosition& position) {
                                   return position.txid >= minimum_txid;
                                 });
  if (positions.empty()) co_return make_no_source_error(minimum_txid);

  const auto get_rank = [&](const RpcChannel* channel, const FeedPosition& position) {
    return std::tuple(!position.is_damaged, position.route.is_live,
                      std::ranges::count(avoided_names, channel->get_node().name) == 0);
  };
  auto best_rank = get_rank(positions.front().first, positions.front().second);
  for (const auto& [channel, position] : positions) {
    best_rank = std::max(best_rank, get_rank(channel, position));
  }
  RootSummary newest_root;
  selected_channels_.clear();
  for (const auto& [channel, position] : positions) {
    if (get_rank(channel, position) < best_rank) continue;
    selected_channels_.push_back(channel);
    if (position.txid >= newest_root.txid) newest_root = {position.txid, position.root_digest};
  }
  co_return newest_root;
}

Task<Result<ResyncTarget>> ResyncSources::pin_target(Txid minimum_txid) {
  const auto trees = co_await collect_responses(
      runtime_, selected_channels_, PinRootRequest{minimum_txid, minimum_txid + kPinLeadCount},
      [&](const NodeDescriptor&, const TreeSummary& tree) {
        return tree.root.txid >= minimum_txid &&
               std::ranges::is_sorted(tree.snapshots, {}, &RootSummary::txid) &&
               (tree.snapshots.empty() || tree.snapshots.back().txid <= tree.root.txid);
      });
  if (trees.empty()) co_return make_no_source_error(minimum_txid);

  ResyncTarget best;
  for (const auto& candidate : trees) {
    std::vector<RpcChannel*> channels;
    for (const auto& [channel, tree] : trees) {
      if (tree == candidate.second) channels.push_back(channel);
    }
    if (channels.size() > best.channels.size()) best = {candidate.second, std::move(channels)};
  }
  if (local_channel_) {
    const auto tree = co_await local_channel_->call(PinRootRequest(), kCallTimeout);
    if (tree && *tree == best.tree) {
      best.channels.push_back(&*local_channel_);
    } else if (tree && tree->root.txid < best.tree.root.txid) {
      best.older_channel = &*local_channel_;
      best.older_txid = tree->root.txid;
    }
  }
  co_return best;
}

}  // namespace quorumfs::replication
