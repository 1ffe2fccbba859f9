#include "btree/page_repair.h"
#include "io/process_identity.h"
#include "node/open_tree.h"
#include "node/query_service.h"
#include "node/tree_query_executor.h"
#include "replication/resync/tree_service.h"
#include "scripted_cluster.h"

namespace quorumfs::node {
namespace {

// It never checkpoints, so it applies all entries again after a restart.
class ScriptedMaster final : public Node {
 public:
  ScriptedMaster(Environment environment, const NodeOptions& options,
                 std::unique_ptr<btree::Tree> tree, const std::deque<fs::AppliedEntry>& entries)
      : environment_(environment),
        entries_(entries),
        tree_(std::move(tree)),
        server_(environment.runtime, environment.network),
        feed_(environment.runtime, server_, options.feed_size,
              [this] { return replication::FeedRoute{has_caught_up_}; }),
        pins_(environment.runtime, *tree_, feed_, [](Txid) {}),
        tree_service_(environment.runtime, server_, *tree_, feed_, pins_),
        executor_(environment.runtime, *tree_, pins_, /*path_cache=*/nullptr) {}
  ~ScriptedMaster() override {
    server_.stop();
    const uint64_t failure_count = btree::count_page_failures(*tree_);
    QFS_ASSERT(failure_count == 0, "failure_count={}", failure_count);
  }

  Task<Status> open_and_serve(const NodeOptions& options) {
    ProcessIdentity& identity = environment_.network.get_process_identity();
    QFS_CO_TRY(identity.bind_volume(kUnnamedVolume));
    identity.confirm_volume();
    chunks_ = QFS_CO_TRY(co_await replication::open_slave_chunks(
        {environment_.runtime, environment_.network, server_, environment_.data_disk},
        {options.self.id, [] { return std::vector<NodeDescriptor>(); }}, *tree_));
    queries_.emplace(
        environment_.runtime, server_, executor_, *chunks_, feed_,
        [this](const QueryRequest& request) { return feed_.wait_for_txid(request.minimum_txid); });
    tasks_.spawn(apply_entries());
    co_return server_.listen(options.listen_address);
  }

  NodeStatus get_status() override {
    NodeStatus status{.state = NodeState::serving,
                      .applied_txid = tree_->get_txid(),
                      .root_digest = tree_->get_digest(),
                      .data_complete = true};
    feed_.append_metrics(status.metrics);
    tree_service_.append_metrics(status.metrics);
    return status;
  }

 private:
  Task<> apply_entries() {
    while (true) {
      while (tree_->get_txid() < entries_.size()) {
        const fs::AppliedEntry& entry = entries_[tree_->get_txid()];
        const Status status = co_await tree_->apply(entry.changes.change_set);
        QFS_ASSERT(status, "{}", status.error());
        chunks_->record_transaction(entry.changes.change_set, entry.embedded_chunks);
        feed_.publish_entry({entry.changes, tree_->get_digest(), entry.embedded_chunks});
      }
      has_caught_up_ = true;
      co_await environment_.runtime.sleep_for(500us);
    }
  }

  const Environment environment_;
  const std::deque<fs::AppliedEntry>& entries_;
  const std::unique_ptr<btree::Tree> tree_;
  bool has_caught_up_ = false;
  RpcServer server_;
  replication::ChangeFeed feed_;
  replication::PinService pins_;
  replication::TreeService tree_service_;
  TreeQueryExecutor executor_;
  std::unique_ptr<replication::ChunkReplica> chunks_;
  std::optional<QueryService> queries_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_scripted_master(
    Environment environment, NodeOptions options, const std::deque<fs::AppliedEntry>& entries) {
  std::unique_ptr<btree::Tree> tree = QFS_CO_TRY(co_await open_tree(environment, options));
  auto master = std::make_unique<ScriptedMaster>(environment, options, std::move(tree), entries);
  QFS_CO_TRY(co_await master->open_and_serve(options));
  co_return std::move(master);
}

}  // namespace quorumfs::node
