#pragma once

#include "base/semaphore.h"
#include "node/barrier_client.h"
#include "node/latency_meter.h"
#include "node/node.h"
#include "node/query_service.h"
#include "node/volume_marker.h"
#include "protocol/client_messages.h"
#include "replication/chunks/chunk_service.h"
#include "replication/feed/change_feed.h"
#include "replication/feed/upstream.h"

namespace quorumfs::node {

// What slaves and caches share: following the feed of an upstream node, relaying it, and deciding
// when the node may answer. After a start it answers only once it has reached a txid that a live
// node reported since then, so an old disk is never visible.
class ReadNode : public Node {
 public:
  NodeStatus get_status() override;

 protected:
  ReadNode(Environment environment, NodeOptions options);

  // Applies the transaction that follows the feed's txid and publishes it, without suspending in
  // between. An error leads to catch_up.
  virtual Task<Status> apply_entry(replication::FeedEntry entry) = 0;

  // Moves to a recent txid, never a lower one, without the feed, and resets the feed's position. It
  // is called at start and after a gap or damage, and again after an error.
  virtual Task<Status> catch_up() = 0;

  // Listens and starts to follow. The volume marker must be loaded.
  Status start_serving();

  // Cancels all handlers and the follower. The destructor of a subclass must call it.
  void stop_serving();

  // Refuses queries until the next catch_up has finished, unless no upstream node is live.
  void request_repair();
  bool needs_repair() const { return finished_repair_count_ < requested_repair_count_; }

  // Requests a repair because the feed's root digest is not `upstream_digest`.
  Error report_digest_mismatch(Digest upstream_digest);
  bool has_forked() const { return finished_repair_count_ < fork_repair_number_; }

  // Fails unless a live upstream node confirms the root digest soon.
  Task<Status> confirm_digest();

  Task<Status> wait_until_readable(const QueryRequest& request);

  // Waits until the node has applied every transaction that was acknowledged before this call.
  Task<Status> pass_barrier();

  // Adds barriers and windows to `queries`. `open_source` reads the newest transaction.
  void serve_strict_reads(QueryService& queries,
                          std::function<std::unique_ptr<btree::RecordSource>()> open_source);

  replication::ChunkEnvironment get_chunk_environment();
  replication::ChunkOptions get_chunk_options();

  const Environment& get_environment() const { return environment_; }
  const NodeOptions& get_options() const { return options_; }
  VolumeMarker& get_volume_marker() { return volume_marker_; }
  RpcServer& get_server() { return server_; }
  replication::Upstream& get_upstream() { return upstream_; }
  replication::ChangeFeed& get_feed() { return feed_; }

 private:
  static constexpr size_t kBacklogQueriesPerIteration = 32;

  bool is_readable() const;
  replication::FeedRoute get_route() const;
  Task<Status> wait_for_barrier();
  Task<Result<Duration>> report_latency();
  Task<> sample_latency();
  Task<> follow_upstream();
  Task<> run_catch_up();
  Task<Status> follow_feed();
  Task<Status> apply_batch(replication::FeedBatch batch);
  Task<> refresh_topology();
  void update_candidates();

  const Environment environment_;
  const NodeOptions options_;
  std::vector<NodeDescriptor> topology_;
  bool is_topology_outdated_ = false;
  Notifier topology_outdated_;
  VolumeMarker volume_marker_{environment_};
  RpcServer server_;
  replication::Upstream upstream_;
  replication::ChangeFeed feed_;
  BarrierClient barriers_{environment_.runtime, environment_.network};
  LatencyMeter barrier_latency_;
  MonotonicTime barrier_time_;  // When pass_barrier was last called.
  std::optional<Txid> first_readable_txid_;
  bool has_feed_backlog_ = false;  // The last batch was large.
  // The feed had an outage, and has not reached its upstream's txid since.
  bool is_recovering_ = false;
  MonotonicTime last_batch_time_;
  Semaphore backlog_query_slots_{kBacklogQueriesPerIteration};
  uint64_t requested_repair_count_ = 0;
  uint64_t finished_repair_count_ = 0;
  uint64_t fork_repair_number_ = 0;  // The repair that the last digest mismatch requested.
  TaskScope tasks_;
};

}  // namespace quorumfs::node
