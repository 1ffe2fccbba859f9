#include "node/master.h"

#include "base/log.h"
#include "base/text.h"
#include "btree/page_repair.h"
#include "fs/apply/execution_queue.h"
#include "fs/apply/prefetcher.h"
#include "fs/maintenance/maintenance.h"
#include "node/barrier_service.h"
#include "node/capacity_monitor.h"
#include "node/claim_maintenance.h"
#include "node/digest_monitor.h"
#include "node/disk_health.h"
#include "node/full_copy.h"
#include "node/leaf_rebuilder.h"
#include "node/lease_check_service.h"
#include "node/membership_service.h"
#include "node/mutation_service.h"
#include "node/network_status.h"
#include "node/offline_read.h"
#include "node/open_tree.h"
#include "node/query_service.h"
#include "node/recall_service.h"
#include "node/scrub_service.h"
#include "node/upgrade_service.h"
#include "node/volume_marker.h"
#include "protocol/health/slow_nodes.h"
#include "replication/chunks/chunk_compactor.h"
#include "replication/matching/write_matcher.h"
#include "replication/resync/history_check.h"

namespace quorumfs::node {
namespace {

using consensus::Availability;

constexpr Duration kReadBarrierTimeout = 2s;
constexpr Duration kApplyTimeout = 10ms;
constexpr Duration kFinalLogWriteTimeout = 500ms;

NodeState to_node_state(Availability availability) {
  if (availability == Availability::serving) return NodeState::serving;
  return availability == Availability::catching_up ? NodeState::catching_up : NodeState::no_quorum;
}

class Master final : public Node, private consensus::StateMachine {
 public:
  Master(Environment environment, NodeOptions options, std::unique_ptr<btree::Tree> tree);
  ~Master() override { server_.stop(); }

  Task<Status> open_and_serve();
  NodeStatus get_status() override;
  Task<> shut_down() override;

 private:
  const consensus::AppliedState& get_applied_state() const override { return applied_state_; }
  bool can_start_execution() const override { return !executions_.is_full(); }
  void start_execution(std::shared_ptr<const consensus::LogEntry> entry) override {
    executions_.add_entry(std::move(entry));
  }
  Task<Result<consensus::LogPosition>> wait_for_execution() override;
  void discard_executed_entries() override { executions_.discard_entries(); }
  void report_commit(const consensus::LogPosition& position) override {
    if (mutations_) mutations_->deliver_results(executions_.get_effects(position));
  }
  Task<Status> apply_entry(const consensus::LogEntry& entry) override;
  bool prefetch_entry(const consensus::LogEntry& entry) override {
    return prefetcher_.prefetch_entry(entry);
  }
  Task<Status> resync_state(std::vector<NodeDescriptor> sources, Txid minimum_txid) override;
  Task<> wait_for_data(Txid txid) override;
  Task<> wait_for_acknowledged_data(Txid txid) override {
    // The proof that a majority holds a chunk needs the membership.
    while (!has_applied_state_) co_await applied_state_loaded_.wait();
    co_await chunks_->wait_for_acknowledged_data(txid);
  }

  Task<Status> open_full_copy();
  Task<Status> open_log();
  Task<> record_final_commit();
  Task<Status> wait_until_readable(const QueryRequest& request);
  Task<Status> pass_barrier();
  Task<Status> load_applied_state();
  Task<> verify_restored_tree();
  Task<> append_slave_sources(std::vector<NodeDescriptor>& sources);
  Task<Error> handle_read_error(Error error);
  void propose_command(fs::CommandBody body);
  void propose_for_window_node(ReadBarrierRequest request);
  void run_maintenance(const fs::AppliedEntry& entry);
  void stop_maintenance();
  Task<Status> run_scrub(ScrubProgress& progress);
  Task<Status> scrub_log(ScrubProgress& progress);
  Task<> checkpoint_when_log_fills();
  void release_log(Txid checkpoint_txid);
  bool is_live() const;

  const Environment environment_;
  Runtime& runtime_;
  const NodeOptions options_;
  const std::unique_ptr<btree::Tree> tree_;
  VolumeMarker volume_marker_{environment_};
  RpcServer server_;
  consensus::AppliedState applied_state_;
  bool has_applied_state_ = false;  // False until a leaf that was damaged at start is repaired.
  Notifier applied_state_loaded_;
  bool was_tree_behind_log_ = false;  // At start, which only a restore of the tree causes.
  bool has_forked_ = false;  // Slaves may share the fork, so they are no source for its repair.
  fs::ExecutionQueue executions_;
  fs::Prefetcher prefetcher_;
  replication::ChangeFeed feed_;
  PeerChannels peers_;
  DigestMonitor digests_;
  RecallService recalls_;
  std::unique_ptr<replication::MasterChunkReplica> chunks_;
  std::optional<FullCopy> full_copy_;
  std::unique_ptr<replication::WriteMatcher> matcher_;  // Null if matching is disabled.
  ClaimWaiter claims_{runtime_, environment_.network, fs::make_source_opener(*tree_), feed_};
  std::optional<ClaimMaintenance> claim_maintenance_;
  fs::RenewalTracker renewals_;
  std::optional<fs::Maintenance> maintenance_;
  std::optional<replication::ChunkCompactor> compactor_;
  std::unique_ptr<consensus::ReplicatedLog> log_;
  std::optional<LeafRebuilder> leaf_rebuilder_;
  std::optional<QueryService> queries_;
  std::optional<BarrierService> barriers_;
  std::optional<LeaseCheckService> lease_checks_;
  std::optional<MutationService> mutations_;
  std::optional<CapacityMonitor> capacity_;
  std::optional<UpgradeService> upgrades_;
  ScrubService scrubs_;
  TaskScope tasks_;
};

Master::Master(Environment environment, NodeOptions options, std::unique_ptr<btree::Tree> tree)
    : environment_(environment),
      runtime_(environment.runtime),
      options_(std::move(options)),
      tree_(std::move(tree)),
      server_(runtime_, environment.network),
      executions_(runtime_, *tree_, options_.page_cache_size / 8),
      prefetcher_(fs::make_source_opener(*tree_), executions_.get_path_cache()),
      feed_(
          runtime_, server_, options_.feed_size,
          [this] {
            return replication::FeedRoute{is_live() && check_disk_reads(environment_).has_value()};
          }),
      peers_(runtime_, environment.network, options_.self.id, applied_state_.membership),
      digests_(runtime_, server_, peers_,
               [this](const Error& error) {
                 QFS_LOG(error, "{}", error);
                 has_forked_ = true;
                 if (queries_) queries_->record_fork();
                 if (log_) log_->request_resync();
               }),
      recalls_(runtime_, server_, *tree_),
      scrubs_(runtime_, server_, std::bind_front(&Master::run_scrub, this)) {}

Task<Status> Master::open_and_serve() {
  // With a damaged leaf, the master starts at txid 0 and its tree stays a source for its peers.
  if (const Status status = co_await load_applied_state();
      !status.has_error(ErrorCode::corruption)) {
    QFS_CO_TRY(status);
  }
  QFS_CO_TRY(co_await volume_marker_.load_volume());
  QFS_CO_TRY(co_await open_full_copy());
  if (options_.match_index_size != 0) {
    matcher_ = std::make_unique<replication::WriteMatcher>(runtime_, environment_.data_disk, *tree_,
                                                           *chunks_, options_.match_index_size);
  }
  QFS_CO_TRY(co_await open_log());

  queries_.emplace(runtime_, server_, full_copy_->get_executor(), *chunks_, feed_,
                   [this](const QueryRequest& request) { return wait_until_readable(request); });
  barriers_.emplace(
      server_, feed_, [this] { return pass_barrier(); },
      std::bind_front(&Master::propose_for_window_node, this));
  queries_->grant_windows(
      server_,
      {options_.self, [this] { return std::make_unique<btree::TreeReader>(*tree_); },
       [this] { return pass_barrier(); }, std::bind_front(&Master::propose_for_window_node, this)});
  lease_checks_.emplace(
      server_, [this] { return pass_barrier(); },
      [this] { return std::make_unique<btree::TreeReader>(*tree_); });
  mutations_.emplace(runtime_, server_, *log_, *chunks_, matcher_.get(),
                     queries_->get_revocations(), claims_, queries_->get_load_sampler(),
                     executions_.get_volume());
  capacity_.emplace(runtime_, server_, peers_, *log_, full_copy_->get_reserve(),
                    executions_.get_volume(), options_.capacity);
  upgrades_.emplace(runtime_, server_, *log_, executions_.get_volume().semantics_version);
  add_membership_handlers(runtime_, server_, *log_, options_.nodes);
  server_.add_request_handler<GetStatusRequest>(
      kAllCredentials, [this](const PeerIdentity&, GetStatusRequest) -> Task<Result<NodeStatus>> {
        co_return get_status();
      });
  server_.add_request_handler<GetNodeLatencyRequest>(
      kAllCredentials,
      [this](const PeerIdentity&, GetNodeLatencyRequest) -> Task<Result<Duration>> {
        if (!is_live()) co_return make_error(ErrorCode::unavailable, "the master does not serve");
        co_return std::max(mutations_->get_commit_latency(), log_->get_status().peer_round_trip);
      });
  tasks_.spawn(checkpoint_when_log_fills());
  co_return server_.listen(options_.listen_address);
}

Task<Status> Master::wait_until_readable(const QueryRequest& request) {
  if (request.is_offline) {
    co_return co_await wait_until_readable_offline(request, feed_, log_->get_status().commit_txid,
                                                   has_forked_);
  }
  QFS_CO_TRY(check_disk_reads(environment_));
  const auto is_serving = [this] { return log_->get_availability() == Availability::serving; };
  if ((request.is_leased || request.is_lagging) && is_serving()) {
    if (tree_->get_txid() >= request.minimum_txid) co_return {};
    // A client learns of its own commit before the masters have applied it.
    if (co_await feed_.wait_for_txid(request.minimum_txid, kApplyTimeout) && is_serving())
      co_return {};
  }
  co_return co_await log_->wait_for_read_barrier(runtime_.get_time() + kReadBarrierTimeout);
}

Task<Status> Master::pass_barrier() {
  const QueryRequest strict_request;
  co_return co_await wait_until_readable(strict_request);
}

NodeStatus Master::get_status() {
  const consensus::LogStatus log = log_->get_status();
  const Txid txid = tree_->get_txid();
  NodeStatus status{.node = options_.self,
                    .state = to_node_state(log.availability),
                    .state_reason = log.reason,
                    .is_sequencer = log_->is_sequencer(),
                    .applied_txid = txid,
                    .root_digest = tree_->get_digest(),
                    .data_complete = chunks_->is_data_complete(),
                    .semantics_version = txid == 0 || !has_applied_state_
                                             ? 0
                                             : executions_.get_volume().semantics_version,
                    .max_semantics_version = fs::kMaxSemanticsVersion};
  for (const consensus::Member& member : log_->get_membership().members) {
    if (!member.is_voter) status.non_voters.push_back(member.node.id);
  }
  status.is_voter = std::ranges::count(status.non_voters, options_.self.id) == 0;
  append_refusals(environment_, status);
  if (log.clock_error != 0s) {
    status.problems.push_back(fmt::format("has a clock that is {} {} the other masters' clocks",
                                          format_duration(std::chrono::abs(log.clock_error)),
                                          log.clock_error > 0s ? "ahead of" : "behind"));
  }
  status.metrics.emplace_back("clock_error_seconds", to_seconds(log.clock_error));
  status.metrics.emplace_back("term", log.term);
  status.metrics.emplace_back("membership_epoch", applied_state_.membership.epoch);
  status.metrics.emplace_back("takeovers_total", log.takeover_count);
  status.metrics.emplace_back("offloaded_transactions_total", executions_.get_offloaded_count());
  status.metrics.emplace_back("log_write_seconds", to_seconds(log.disk_latency));
  if (status.state == NodeState::serving) {
    status.metrics.emplace_back("lag_transactions", std::max(log.commit_txid, txid) - txid);
  }
  status.metrics.emplace_back("unreachable_masters", log.unreachable_voter_count);
  append_disk_metrics(environment_, status.metrics);
  append_network_status(environment_.network, status);
  server_.append_metrics(status.metrics);
  full_copy_->append_metrics(status.metrics);
  feed_.append_metrics(status.metrics);
  mutations_->append_metrics(status.metrics);
  if (matcher_) matcher_->append_metrics(status.metrics);
  queries_->append_metrics(status.metrics);
  lease_checks_->append_metrics(status.metrics);
  barriers_->append_metrics(status.metrics);
  claims_.append_metrics(status.metrics);
  status.metrics.emplace_back("claims", executions_.get_volume().claim_count);
  status.metrics.emplace_back("window_nodes", executions_.get_volume().window_node_count);
  capacity_->append_metrics(status.metrics);
  return status;
}

// The log stops first, so that a takeover does not wait for the checkpoint.
Task<> Master::shut_down() {
  server_.stop();
  tasks_.cancel_all();
  scrubs_.cancel_scrub();
  upgrades_.reset();
  capacity_.reset();
  mutations_.reset();
  queries_.reset();
  co_await record_final_commit();
  stop_maintenance();
  leaf_rebuilder_.reset();
  log_.reset();
  if (matcher_) co_await matcher_->get_index().save_entries();
  co_await full_copy_->wait_for_checkpoint();
}

// An entry may commit during the write. If only the tree recorded that, and its first leaf were
// damaged later, no peer could reach its txid, and the repair would need a copy of the tree.
Task<> Master::record_final_commit() {
  const MonotonicTime deadline = runtime_.get_time() + kFinalLogWriteTimeout;
  while (true) {
    const Txid commit_txid = log_->get_status().commit_txid;
    co_await log_->record_end(deadline);
    if (log_->get_status().commit_txid == commit_txid || runtime_.get_time() >= deadline) co_return;
  }
}

Task<Result<consensus::LogPosition>> Master::wait_for_execution() {
  const Result<consensus::LogPosition> position = co_await executions_.wait_for_execution();
  if (!position) co_return co_await handle_read_error(position.error());
  if (mutations_) {
    mutations_->send_tentative_results(*position, executions_.get_newest_membership(),
                                       executions_.get_effects(*position).results);
  }
  co_return position;
}

Task<Status> Master::apply_entry(const consensus::LogEntry& entry) {
  const fs::AppliedEntry& effects = executions_.get_effects(entry.position);
  QFS_CO_TRY(
      co_await full_copy_->apply_transaction(effects.changes.change_set, effects.embedded_chunks));
  fs::AppliedEntry applied = executions_.take_oldest_effects();

  QFS_ASSERT(tree_->get_txid() == entry.position.txid, "tree_txid={} entry_txid={}",
             tree_->get_txid(), entry.position.txid);
  QFS_ASSERT(!entry.membership || entry.membership->epoch == applied_state_.membership.epoch + 1,
             "txid={} applied_epoch={}", entry.position.txid, applied_state_.membership.epoch);
  applied_state_.position = entry.position;
  if (entry.membership) applied_state_.membership = *entry.membership;
  digests_.record_digest(tree_->get_txid(), tree_->get_digest());
  recalls_.notify_sessions(applied.recalled_sessions);
  for (const fs::WrittenAnchors& anchors : applied.anchors) {
    if (matcher_) matcher_->get_index().add_anchors(anchors);
  }
  run_maintenance(applied);
  feed_.publish_entry(
      {std::move(applied.changes), tree_->get_digest(), std::move(applied.embedded_chunks)});
  co_return {};
}

Task<Status> Master::resync_state(std::vector<NodeDescriptor> sources, Txid minimum_txid) {
  stop_maintenance();
  renewals_ = {};
  co_await verify_restored_tree();
  co_await append_slave_sources(sources);
  const bool had_forked = has_forked_;
  if (const Status status = co_await full_copy_->run_resync(
          std::move(sources), std::max(minimum_txid, applied_state_.position.txid),
          /*may_keep_state=*/!had_forked);
      !status) {
    if (leaf_rebuilder_) leaf_rebuilder_->record_failed_resync();
    co_return status;
  }
  if (has_forked_ && !had_forked) co_return make_error(ErrorCode::retry, "a fork was detected");
  has_forked_ = false;
  co_await full_copy_->wait_for_checkpoint();
  if (const Status status = co_await load_applied_state(); !status) {
    co_return co_await handle_read_error(status.error());
  }
  if (leaf_rebuilder_) leaf_rebuilder_->cancel_rebuild();
  co_return {};
}

// A slave may hold a history that a restore of the masters has abandoned. A tree that is lost,
// is damaged or precedes the log may not reveal that, so the log must then contain the slave's
// position. A stale log may lack it, and is consulted only if no master is a source.
Task<> Master::append_slave_sources(std::vector<NodeDescriptor>& sources) {
  if (!log_) co_await runtime_.yield();  // The first resync starts in the constructor of the log.
  if (!log_) co_return;
  const consensus::LogStatus status = log_->get_status();
  const bool is_tree_incomplete =
      applied_state_.position.txid == 0 || btree::count_failed_pages(*tree_) > 0;
  const bool requires_position =
      sources.empty() ? is_tree_incomplete || status.has_gap
                      : is_tree_incomplete && status.disk_state != consensus::DiskState::stale;
  for (const NodeDescriptor& node : options_.nodes) {
    if (node.role != NodeRole::slave || has_forked_) continue;
    if (requires_position) {
      RpcChannel channel(runtime_, environment_.network, node, TrafficClass::bulk);
      const auto position = co_await replication::fetch_applied_position(channel);
      if (!position || !log_ || !log_->contains_position(*position)) continue;
    }
    sources.push_back(node);
  }
}

Task<> Master::wait_for_data(Txid txid) {
  co_await verify_restored_tree();
  co_await chunks_->wait_for_data(txid);
}

Task<> Master::verify_restored_tree() {
  if (was_tree_behind_log_ ||
      (log_ && log_->get_status().disk_state == consensus::DiskState::stale)) {
    co_await full_copy_->verify_opened_tree();
  }
}

Task<Status> Master::open_full_copy() {
  const auto list_masters = [this] {
    std::vector<NodeDescriptor> masters;
    for (const consensus::Member& member :
         (log_ ? log_->get_membership() : applied_state_.membership).members) {
      masters.push_back(member.node);
    }
    return masters;
  };
  std::vector<NodeDescriptor> slaves = options_.nodes;
  std::erase_if(slaves, [](const NodeDescriptor& node) { return node.role != NodeRole::slave; });
  chunks_ = QFS_CO_TRY(co_await replication::open_master_chunks(
      {runtime_, environment_.network, server_, environment_.data_disk},
      {.self = options_.self.id,
       .get_sources = list_masters,
       .fallback_sources = slaves,
       .is_live = [this] { return is_live(); }},
      *tree_,
      {.get_membership = [this]() -> const consensus::Membership& {
         return applied_state_.membership;
       },
       .is_stale =
           [this] { return !log_ || log_->get_status().disk_state == consensus::DiskState::stale; },
       .propose_command = std::bind_front(&Master::propose_command, this)}));

  full_copy_.emplace(environment_,
                     FullCopy::Parts{options_.self, server_, *tree_, *chunks_, feed_,
                                     &executions_.get_path_cache()},
                     options_.checkpoint_interval,
                     FullCopy::Callbacks{.request_resync =
                                             [this] {
                                               if (log_) log_->request_resync();
                                             },
                                         .list_nodes =
                                             [this, list_masters, slaves] {
                                               if (!has_applied_state_) return options_.nodes;
                                               std::vector<NodeDescriptor> nodes = list_masters();
                                               nodes.insert(nodes.end(), slaves.begin(),
                                                            slaves.end());
                                               return nodes;
                                             },
                                         .on_checkpoint =
                                             [this](Txid txid) {
                                               // The rebuild of a leaf may need the entries.
                                               if (btree::count_failed_pages(*tree_) == 0)
                                                 release_log(txid);
                                             }});
  co_return {};
}

Task<Status> Master::open_log() {
  std::vector<NodeDescriptor> seeds = options_.nodes;
  std::erase_if(seeds, [](const NodeDescriptor& node) { return node.role != NodeRole::master; });
  const fs::Command select_version{
      .body = fs::RaiseSemanticsVersion{fs::kMaxSemanticsVersion, runtime_.generate_secret()}};
  log_ = QFS_CO_TRY(co_await consensus::open_replicated_log(
      {runtime_, environment_.network, server_, environment_.log_disk, environment_.runtime_counter,
       *this},
      {options_.self,
       std::move(seeds),
       options_.bootstraps,
       options_.log_size,
       {encode_to_buffer(select_version)},
       /*is_state_damaged=*/!has_applied_state_}));
  leaf_rebuilder_.emplace(environment_, options_, *tree_, *full_copy_, *log_);
  was_tree_behind_log_ = log_->get_status().has_gap;
  co_return {};
}

Task<Status> Master::load_applied_state() {
  applied_state_ = QFS_CO_TRY(co_await executions_.load_applied_state());
  has_applied_state_ = true;
  applied_state_loaded_.notify_all();
  digests_.record_digest(tree_->get_txid(), tree_->get_digest());
  co_return {};
}

// A resync cannot help a master whose build is too old or whose disk fails to read.
Task<Error> Master::handle_read_error(Error error) {
  if (error.code != ErrorCode::corruption) co_await runtime_.abort_process(error);
  full_copy_->report_apply_failure();
  co_return error;
}

// The callers propose again what has had no effect.
void Master::propose_command(fs::CommandBody body) {
  if (log_) std::ignore = log_->propose(encode_to_buffer(fs::Command{.body = std::move(body)}));
}

void Master::propose_for_window_node(ReadBarrierRequest request) {
  if (executions_.get_volume().semantics_version < fs::kClaimSemanticsVersion) return;
  if (request.registration) {
    propose_command(fs::UpdateWindowNode{fs::UpdateWindowNode::Step::add, {*request.registration}});
  }
  if (!request.contended_inodes.empty()) {
    propose_command(fs::ReleaseClaims{std::move(request.contended_inodes)});
  }
}

// Each term starts with a transaction, so this sees every takeover.
void Master::run_maintenance(const fs::AppliedEntry& entry) {
  renewals_.observe_entry(entry, runtime_.get_time());
  if (!log_ || !log_->is_sequencer()) return stop_maintenance();
  if (!maintenance_) {
    const auto propose = std::bind_front(&Master::propose_command, this);
    maintenance_.emplace(
        runtime_, fs::make_source_opener(*tree_), propose,
        [this] { return log_->get_cluster_time(); }, renewals_);
    compactor_.emplace(runtime_, *tree_, *chunks_, propose);
    claim_maintenance_.emplace(runtime_, claims_, executions_.get_volume(), propose);
  }
  maintenance_->observe_entry(entry);
  compactor_->observe_changes(entry.changes.change_set, executions_.get_volume());
}

void Master::stop_maintenance() {
  maintenance_.reset();
  compactor_.reset();
  claim_maintenance_.reset();
}

Task<Status> Master::run_scrub(ScrubProgress& progress) {
  QFS_CO_TRY(co_await full_copy_->run_scrub(progress));
  QFS_CO_TRY(co_await scrub_log(progress));
  co_return co_await digests_.confirm_digest();
}

Task<Status> Master::scrub_log(ScrubProgress& progress) {
  constexpr Duration kTimeout = 10s;
  progress.repaired_count += co_await log_->repair_superblocks();
  if (!co_await log_->find_damaged_batch()) co_return {};
  if (const Status status = co_await feed_.wait_for_txid(log_->get_status().durable_txid, kTimeout);
      !status) {
    co_return make_error(ErrorCode::corruption, "the log has damaged entries: {}", status.error());
  }
  co_await full_copy_->wait_for_checkpoint();
  co_await log_->record_end(runtime_.get_time() + kTimeout);
  ++progress.repaired_count;
  co_return {};
}

Task<> Master::checkpoint_when_log_fills() {
  while (true) {
    co_await log_->wait_until_checkpoint_needed();
    co_await full_copy_->wait_for_checkpoint();
    // With damaged pages, the checkpoint has released nothing. A full log would stop all writes.
    release_log(tree_->get_checkpoint_txid());
  }
}

void Master::release_log(Txid checkpoint_txid) {
  // The repair of the first leaf may need the entries.
  if (log_ && has_applied_state_) log_->report_checkpoint(checkpoint_txid);
}

bool Master::is_live() const {
  return log_ && (log_->get_availability() == Availability::serving ||
                  log_->get_availability() == Availability::electing);
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_master(Environment environment, NodeOptions options) {
  std::unique_ptr<btree::Tree> tree = QFS_CO_TRY(co_await open_tree(environment, options));
  auto master = std::make_unique<Master>(environment, std::move(options), std::move(tree));
  QFS_CO_TRY(co_await master->open_and_serve());
  co_return std::move(master);
}

}  // namespace quorumfs::node
