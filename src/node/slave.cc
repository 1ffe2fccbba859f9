#include "node/slave.h"

#include "base/log.h"
#include "node/checkpointer.h"
#include "node/open_tree.h"
#include "node/query_service.h"
#include "node/read_node.h"
#include "node/tree_query_executor.h"
#include "replication/resync.h"

namespace quorumfs::node {
namespace {

class Slave final : public ReadNode {
 public:
  Slave(Environment environment, NodeOptions options, std::unique_ptr<btree::Tree> tree)
      : ReadNode(environment, std::move(options)),
        tree_(std::move(tree)),
        resync_(environment.runtime, environment.network, *tree_, [this] { record_resync(); }),
        tree_service_(environment.runtime, get_server(), *tree_, get_feed(),
                      std::bind_front(&Slave::report_damage, this)),
        executor_(environment.runtime, *tree_, std::bind_front(&Slave::report_damage, this)) {
    get_feed().reset_position(tree_->get_txid(), tree_->get_digest());
  }
  ~Slave() override { stop_serving(); }

  Task<Status> open_and_serve();
  NodeStatus get_status() override;

 private:
  Task<Status> apply_entry(replication::FeedEntry entry) override;
  Task<Status> catch_up() override { return resync_.run(get_upstream().list_nodes(), 0); }
  void record_resync();
  void report_damage(const Error& error);

  const std::unique_ptr<btree::Tree> tree_;
  replication::Resync resync_;
  replication::TreeService tree_service_;
  TreeQueryExecutor executor_;
  std::unique_ptr<replication::ChunkReplica> chunks_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<QueryService> queries_;
};

Task<Status> Slave::open_and_serve() {
  Runtime& runtime = get_environment().runtime;
  chunks_ = QFS_CO_TRY(co_await replication::open_slave_chunks(get_chunk_environment(),
                                                               get_chunk_options(), *tree_));
  checkpointer_.emplace(runtime, *tree_, *chunks_, get_options().checkpoint_interval);
  queries_.emplace(runtime, get_server(), executor_, *chunks_,
                   [this](const QueryRequest& request) { return wait_until_readable(request); });
  co_return start_serving();
}

NodeStatus Slave::get_status() {
  NodeStatus status = ReadNode::get_status();
  status.data_complete = chunks_->is_data_complete();
  resync_.append_metrics(status.metrics);
  tree_service_.append_metrics(status.metrics);
  chunks_->append_metrics(status.metrics);
  queries_->append_metrics(status.metrics);
  return status;
}

Task<Status> Slave::apply_entry(replication::FeedEntry entry) {
  if (!entry.embedded_chunks.empty()) co_await chunks_->wait_for_buffer_space();
  const Status status = co_await tree_->apply(entry.changes.change_set);
  if (status.has_error(ErrorCode::corruption)) report_damage(status.error());
  QFS_CO_TRY(status);
  chunks_->record_transaction(entry.changes.change_set, entry.embedded_chunks);
  if (tree_->get_digest() != entry.root_digest) {
    get_feed().reset_position(tree_->get_txid(), tree_->get_digest());
    co_return report_digest_mismatch(entry.root_digest);
  }
  get_feed().publish_entry(std::move(entry));
  co_return {};
}

void Slave::record_resync() {
  chunks_->record_resync();
  get_feed().reset_position(tree_->get_txid(), tree_->get_digest());
  checkpointer_->request_checkpoint();
}

void Slave::report_damage(const Error& error) {
  QFS_LOG(error, "the tree is damaged: {}", error);
  resync_.report_damage();
  request_repair();
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_slave(Environment environment, NodeOptions options) {
  std::unique_ptr<btree::Tree> tree = QFS_CO_TRY(co_await open_tree(environment, options));
  auto slave = std::make_unique<Slave>(environment, std::move(options), std::move(tree));
  QFS_CO_TRY(co_await slave->open_and_serve());
  co_return std::move(slave);
}

}  // namespace quorumfs::node
