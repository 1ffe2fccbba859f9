#include "node/read_node.h"

#include <algorithm>

#include "base/log.h"
#include "fs/schema/key.h"
#include "fs/schema/semantics_version.h"
#include "node/disk_health.h"
#include "node/network_status.h"
#include "protocol/health/slow_nodes.h"
#include "replication/feed/upstream_ranking.h"

namespace quorumfs::node {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kTopologyInterval = 5s;
// A client whose query is refused asks a master, which is sooner than a change of upstream.
constexpr Duration kMinStallTimeout = 40ms;
constexpr Duration kMaxQueryWait = 1s;
constexpr Duration kMinFeedOutage = 1s;  // An idle feed still delivers empty batches.
constexpr Duration kLatencySampleInterval = 100ms;
// Half of what a connection receives in one loop iteration.
constexpr size_t kMinBacklogSize = 128 * kKiB;

bool is_master(const NodeDescriptor& node) { return node.role == NodeRole::master; }

}  // namespace

ReadNode::ReadNode(Environment environment, NodeOptions options)
    : environment_(environment),
      options_(std::move(options)),
      topology_(options_.nodes),
      server_(environment.runtime, environment.network),
      upstream_(environment.runtime, environment.network, options_.self.id,
                /*includes_chunks=*/options_.self.role == NodeRole::slave),
      feed_(environment.runtime, server_, options_.feed_size, [this] { return get_route(); }) {
  update_candidates();
}

NodeStatus ReadNode::get_status() {
  NodeStatus status{.node = options_.self,
                    .state = NodeState::serving,
                    .applied_txid = feed_.get_txid(),
                    .root_digest = feed_.get_root_digest(),
                    .max_semantics_version = fs::kMaxSemanticsVersion};
  if (!upstream_.get_route().is_live) {
    status.state = NodeState::no_quorum;
    status.state_reason = "no upstream node reaches a quorum of the masters";
  } else if (!is_readable()) {
    status.state = NodeState::catching_up;
    status.state_reason = fmt::format("catching up from {}", upstream_.get_node()->name);
  }
  if (upstream_.get_route().is_live) {
    const Txid highest_txid = std::max(upstream_.get_highest_txid().value_or(0), feed_.get_txid());
    status.metrics.emplace_back("lag_transactions", highest_txid - feed_.get_txid());
  }
  append_disk_metrics(environment_, status.metrics);
  append_network_status(environment_.network, status);
  server_.append_metrics(status.metrics);
  append_refusals(environment_, status);
  upstream_.append_metrics(status.metrics);
  feed_.append_metrics(status.metrics);
  barriers_.append_metrics(status.metrics);
  return status;
}

Status ReadNode::start_serving() {
  server_.add_request_handler<GetStatusRequest>(
      kAllCredentials, [this](const PeerIdentity&, GetStatusRequest) -> Task<Result<NodeStatus>> {
        co_return get_status();
      });
  server_.add_request_handler<GetTopologyRequest>(
      kAllCredentials,
      [this](const PeerIdentity&, GetTopologyRequest) -> Task<Result<std::vector<NodeDescriptor>>> {
        co_return topology_;
      });
  server_.add_request_handler<GetNodeLatencyRequest>(
      kAllCredentials,
      [this](const PeerIdentity&, GetNodeLatencyRequest) { return report_latency(); });
  tasks_.spawn(follow_upstream());
  tasks_.spawn(refresh_topology());
  return server_.listen(options_.listen_address);
}

void ReadNode::stop_serving() {
  server_.stop();
  tasks_.cancel_all();
}

void ReadNode::request_repair() { ++requested_repair_count_; }

Error ReadNode::report_digest_mismatch(Digest upstream_digest) {
  Error error =
      make_error(ErrorCode::corruption,
                 "root digest differs from upstream: txid={} digest={} upstream_digest={}",
                 feed_.get_txid(), to_string(feed_.get_root_digest()), to_string(upstream_digest));
  QFS_LOG(error, "{}", error);
  request_repair();
  fork_repair_number_ = requested_repair_count_;
  return error;
}

// Each batch from a live node, even an empty one, is compared with the feed's digest.
Task<Status> ReadNode::confirm_digest() {
  const MonotonicTime start_time = environment_.runtime.get_time();
  while (last_batch_time_ <= start_time || !is_readable()) {
    if (environment_.runtime.get_time() >= start_time + kConfirmationTimeout) {
      co_return make_error(ErrorCode::no_quorum,
                           "no live upstream node confirms the root digest: txid={}",
                           feed_.get_txid());
    }
    co_await environment_.runtime.sleep_for(kRetryInterval);
  }
  co_return {};
}

// Only a feed that is stalled, or recovers from that, sends the client to a master. Any other one
// that is behind is overloaded, probably like those of all other read nodes.
Task<Status> ReadNode::wait_until_readable(const QueryRequest& request) {
  // Short iterations give the feed most of a saturated loop, and delay nothing on an idle one.
  if (has_feed_backlog_) {
    const Semaphore::Permit permit = co_await backlog_query_slots_.acquire();
    co_await environment_.runtime.yield();
  }
  QFS_CO_TRY(check_disk_reads(environment_));
  const Txid minimum_txid = std::max(request.minimum_txid, request.view_txid);
  const MonotonicTime start_time = environment_.runtime.get_time();
  while (is_readable()) {
    if (feed_.get_txid() >= minimum_txid) co_return {};
    const bool is_overdue = environment_.runtime.get_time() >=
                            start_time + (is_recovering_ ? kMinStallTimeout : kMaxQueryWait);
    const Duration stall_timeout =
        std::min(kMinStallTimeout + upstream_.get_latency_allowance(), kMaxQueryWait);
    if (!is_overdue && co_await feed_.wait_for_txid(feed_.get_txid() + 1, stall_timeout)) continue;
    co_return make_error(
        is_overdue && !is_recovering_ ? ErrorCode::overloaded : ErrorCode::unavailable,
        "node is behind: txid={} minimum_txid={}", feed_.get_txid(), minimum_txid);
  }
  co_return make_error(ErrorCode::unavailable, "node is catching up");
}

void ReadNode::serve_strict_reads(
    QueryService& queries, std::function<std::unique_ptr<btree::RecordSource>()> open_source) {
  const auto barrier = std::bind_front(&ReadNode::pass_barrier, this);
  queries.serve_strict_queries(server_, barrier);
  queries.grant_windows(server_, {options_.self, std::move(open_source), barrier,
                                  std::bind_front(&BarrierClient::add_proposals, &barriers_)});
}

Task<Status> ReadNode::pass_barrier() {
  Runtime& runtime = environment_.runtime;
  const MonotonicTime start_time = barrier_time_ = runtime.get_time();
  QFS_CO_TRY(co_await wait_for_barrier());
  barrier_latency_.record_latency(runtime.get_time(), runtime.get_time() - start_time);
  co_return {};
}

// A slow node that its clients have left keeps measuring, so that they return once it is fast.
Task<Result<Duration>> ReadNode::report_latency() {
  if (!get_route().is_live) co_return make_error(ErrorCode::unavailable, "node is not live");
  const MonotonicTime now = environment_.runtime.get_time();
  const Duration latency = barrier_latency_.get_latency(now);
  if (latency > kMaxNormalLatency && now >= barrier_time_ + kLatencySampleInterval) {
    tasks_.spawn(sample_latency());
  }
  co_return latency;
}

Task<> ReadNode::sample_latency() { std::ignore = co_await pass_barrier(); }

// The digest shows that this node's transaction is the masters', and not that of a fork.
Task<Status> ReadNode::wait_for_barrier() {
  if (!is_readable()) co_return make_error(ErrorCode::unavailable, "node is catching up");
  const BarrierPosition barrier = QFS_CO_TRY(co_await barriers_.fetch_barrier());
  const QueryRequest readiness{.minimum_txid = barrier.txid};
  QFS_CO_TRY(co_await wait_until_readable(readiness));
  if (feed_.find_root_digest(barrier.txid) == barrier.root_digest) co_return {};
  co_return make_error(ErrorCode::unavailable,
                       "the feed lacks the barrier's root digest: txid={} barrier_txid={}",
                       feed_.get_txid(), barrier.txid);
}

replication::ChunkEnvironment ReadNode::get_chunk_environment() {
  return {environment_.runtime, environment_.network, server_, environment_.data_disk};
}

replication::ChunkOptions ReadNode::get_chunk_options() {
  return {.self = options_.self.id,
          .get_sources = [this] { return upstream_.list_nodes(); },
          .is_live = [this] { return upstream_.get_route().is_live && is_readable(); }};
}

bool ReadNode::is_readable() const {
  return first_readable_txid_.has_value() && feed_.get_txid() >= *first_readable_txid_ &&
         !has_forked() && (!needs_repair() || !upstream_.get_route().is_live);
}

replication::FeedRoute ReadNode::get_route() const {
  replication::FeedRoute route = upstream_.get_route();
  route.is_live = route.is_live && is_readable() && check_disk_reads(environment_).has_value();
  return route;
}

Task<> ReadNode::follow_upstream() {
  const Txid start_txid = co_await upstream_.wait_for_live_node();
  co_await volume_marker_.wait_until_stored();
  while (true) {
    co_await run_catch_up();
    // The tree has no root directory before the first transaction.
    first_readable_txid_ = std::max<Txid>(start_txid, 1);
    if (const Status status = co_await follow_feed(); !status) {
      QFS_LOG(info, "cannot follow the feed: {}", status.error());
    }
  }
}

Task<> ReadNode::run_catch_up() {
  while (true) {
    const uint64_t repair_count = requested_repair_count_;
    const Status status = co_await catch_up();
    if (status) {
      finished_repair_count_ = repair_count;
      co_return;
    }
    QFS_LOG(debug, "cannot catch up: {}", status.error());
    co_await environment_.runtime.sleep_for(kRetryInterval);
  }
}

Task<Status> ReadNode::follow_feed() {
  while (!needs_repair()) {
    auto batch = co_await upstream_.poll_feed(feed_.get_txid(), feed_.is_urgent());
    if (batch.has_error(ErrorCode::txid_not_covered)) co_return batch.error();
    if (batch) QFS_CO_TRY(co_await apply_batch(batch.take_value()));
  }
  co_return {};
}

// Does not yield: the feed's rate is fixed, so any fixed quota per loop iteration would let enough
// queries make the lag grow without bound. Queries run while the next poll is in flight.
Task<Status> ReadNode::apply_batch(replication::FeedBatch batch) {
  if (batch.base_digest && *batch.base_digest != feed_.get_root_digest()) {
    // A node that is not live may be repairing a fork of its own.
    if (!batch.position.route.is_live) co_return {};
    co_return report_digest_mismatch(*batch.base_digest);
  }
  is_recovering_ |= environment_.runtime.get_time() >= last_batch_time_ + kMinFeedOutage;
  size_t batch_size = 0;
  for (replication::FeedTransaction& transaction : batch.transactions) {
    batch_size += transaction.encoded_changes.size();
    replication::FeedEntry entry =
        QFS_CO_TRY(replication::decode_transaction(std::move(transaction), feed_.get_txid() + 1));
    const Status status =
        fs::check_semantics_version(fs::find_semantics_version(entry.changes.change_set));
    if (!status) co_await environment_.runtime.abort_process(status.error());
    if (!fs::select_changes(entry.changes.change_set, fs::KeySpace::membership).empty()) {
      is_topology_outdated_ = true;
      topology_outdated_.notify_all();
    }
    QFS_CO_TRY(co_await apply_entry(std::move(entry)));
  }
  has_feed_backlog_ = batch_size >= kMinBacklogSize;
  is_recovering_ &= feed_.get_txid() < batch.position.txid;
  if (batch.position.route.is_live) last_batch_time_ = environment_.runtime.get_time();
  co_return {};
}

// Replaces the configured masters with the replicated membership.
Task<> ReadNode::refresh_topology() {
  while (true) {
    if (!is_topology_outdated_) {
      co_await environment_.runtime.wait_for(topology_outdated_, kTopologyInterval);
    }
    is_topology_outdated_ = false;
    if (!upstream_.get_route().is_live) continue;
    auto nodes = co_await upstream_.call(GetTopologyRequest());
    if (!nodes || std::ranges::none_of(*nodes, is_master)) continue;
    std::erase_if(*nodes, std::not_fn(is_master));
    std::ranges::remove_copy_if(options_.nodes, std::back_inserter(*nodes), is_master);
    topology_ = nodes.take_value();
    update_candidates();
  }
}

void ReadNode::update_candidates() {
  const std::vector<NodeDescriptor> ranking =
      replication::rank_upstreams(options_.self, topology_, options_.upstreams);
  upstream_.set_candidates(ranking);
  barriers_.set_masters(ranking);
}

}  // namespace quorumfs::node
