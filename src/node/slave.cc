#include "node/slave.h"

#include "btree/tree_reader.h"
#include "consensus/quorum.h"
#include "fs/queries/query.h"
#include "node/full_copy.h"
#include "node/lease_check_service.h"
#include "node/offline_read.h"
#include "node/open_tree.h"
#include "node/query_service.h"
#include "node/read_node.h"
#include "node/scrub_service.h"

namespace quorumfs::node {
namespace {

constexpr Duration kQuorumCheckInterval = 100ms;

Task<Status> bind_tree_volume(ProcessIdentity& identity, btree::Tree& tree) {
  btree::TreeReader reader(tree);
  const auto state =
      co_await btree::run_read(reader, [&] { return fs::read_applied_state(reader); });
  if (state.has_error(ErrorCode::corruption)) co_return {};  // The volume marker names it too.
  QFS_CO_TRY(state);
  co_return identity.bind_volume(consensus::get_volume(state->membership));
}

class Slave final : public ReadNode {
 public:
  Slave(Environment environment, NodeOptions options, std::unique_ptr<btree::Tree> tree)
      : ReadNode(environment, std::move(options)), tree_(std::move(tree)) {}
  ~Slave() override { stop_serving(); }

  Task<Status> open_and_serve();
  NodeStatus get_status() override;
  Task<> shut_down() override {
    stop_serving();
    co_await full_copy_->wait_for_checkpoint();
  }

 private:
  Task<Status> apply_entry(replication::FeedEntry entry) override;
  Task<Status> run_scrub(ScrubProgress& progress);
  Task<> checkpoint_after_quorum_loss();

  Task<> verify_tree() {
    co_await full_copy_->verify_opened_tree();
    is_tree_verified_ = true;
  }

  Task<Status> catch_up() override {
    return full_copy_->run_resync(get_upstream().list_nodes(), 0);
  }

  const std::unique_ptr<btree::Tree> tree_;
  std::unique_ptr<replication::ChunkReplica> chunks_;
  std::optional<FullCopy> full_copy_;
  std::optional<QueryService> queries_;
  LeaseCheckService lease_checks_{get_server(), [this] { return pass_barrier(); },
                                  [this] { return std::make_unique<btree::TreeReader>(*tree_); }};
  std::optional<ScrubService> scrubs_;
  bool is_tree_verified_ = false;
  TaskScope verification_;
  TaskScope checkpoints_;
};

Task<Status> Slave::open_and_serve() {
  Runtime& runtime = get_environment().runtime;
  QFS_CO_TRY(co_await get_volume_marker().load_volume());
  QFS_CO_TRY(co_await bind_tree_volume(get_environment().network.get_process_identity(), *tree_));
  chunks_ = QFS_CO_TRY(co_await replication::open_slave_chunks(get_chunk_environment(),
                                                               get_chunk_options(), *tree_));
  full_copy_.emplace(
      get_environment(),
      FullCopy::Parts{get_options().self, get_server(), *tree_, *chunks_, get_feed()},
      get_options().checkpoint_interval,
      FullCopy::Callbacks{.request_resync = [this] { request_repair(); },
                          .list_nodes = [this] { return get_upstream().list_nodes(); }});
  queries_.emplace(runtime, get_server(), full_copy_->get_executor(), *chunks_, get_feed(),
                   [this](const QueryRequest& request) {
                     if (!request.is_offline) return wait_until_readable(request);
                     return wait_until_readable_offline(request, get_feed(), tree_->get_txid(),
                                                        has_forked());
                   });
  serve_strict_reads(*queries_, [this] { return std::make_unique<btree::TreeReader>(*tree_); });
  scrubs_.emplace(runtime, get_server(), std::bind_front(&Slave::run_scrub, this));
  checkpoints_.spawn(checkpoint_after_quorum_loss());
  verification_.spawn(verify_tree());
  co_return start_serving();
}

// A slave has no log, so a crash returns it to its last checkpoint. Without a quorum it could not
// catch up from there, and may hold the newest copy that is left.
Task<> Slave::checkpoint_after_quorum_loss() {
  while (true) {
    co_await get_environment().runtime.sleep_for(kQuorumCheckInterval);
    if (get_upstream().get_route().is_live || tree_->get_txid() == tree_->get_checkpoint_txid())
      continue;
    co_await full_copy_->wait_for_checkpoint();
  }
}

Task<Status> Slave::run_scrub(ScrubProgress& progress) {
  QFS_CO_TRY(co_await full_copy_->run_scrub(progress));
  co_return co_await confirm_digest();
}

NodeStatus Slave::get_status() {
  NodeStatus status = ReadNode::get_status();
  status.data_complete = chunks_->is_data_complete();
  if (!is_tree_verified_) status.problems.emplace_back("is verifying its tree after its start");
  full_copy_->append_metrics(status.metrics);
  queries_->append_metrics(status.metrics);
  lease_checks_.append_metrics(status.metrics);
  return status;
}

Task<Status> Slave::apply_entry(replication::FeedEntry entry) {
  QFS_CO_TRY(
      co_await full_copy_->apply_transaction(entry.changes.change_set, entry.embedded_chunks));
  if (tree_->get_digest() != entry.root_digest) {
    get_feed().reset_position(tree_->get_txid(), tree_->get_digest());
    co_return report_digest_mismatch(entry.root_digest);
  }
  get_feed().publish_entry(std::move(entry));
  co_return {};
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_slave(Environment environment, NodeOptions options) {
  std::unique_ptr<btree::Tree> tree = QFS_CO_TRY(co_await open_tree(environment, options));
  auto slave = std::make_unique<Slave>(environment, std::move(options), std::move(tree));
  QFS_CO_TRY(co_await slave->open_and_serve());
  co_return std::move(slave);
}

}  // namespace quorumfs::node
