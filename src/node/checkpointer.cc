#include "node/checkpointer.h"

#include "base/log.h"

namespace quorumfs::node {
namespace {

constexpr Duration kRetryInterval = 1s;

}  // namespace

Checkpointer::Checkpointer(Runtime& runtime, btree::Tree& tree, replication::ChunkReplica& chunks,
                           Duration interval, std::function<void(Txid)> on_checkpoint)
    : runtime_(runtime),
      tree_(tree),
      chunks_(chunks),
      interval_(interval),
      on_checkpoint_(std::move(on_checkpoint)) {
  tasks_.spawn(run_checkpoints());
  tasks_.spawn(forward_tree_requests());
}

void Checkpointer::request_checkpoint() {
  ++request_count_;
  checkpoint_requested_.notify_all();
}

Task<> Checkpointer::wait_for_checkpoint() {
  request_checkpoint();
  const uint64_t request_count = request_count_;
  while (served_request_count_ < request_count) co_await checkpoint_finished_.wait();
}

Task<> Checkpointer::run_checkpoints() {
  const auto is_requested = [this] { return served_request_count_ < request_count_; };
  while (true) {
    // The jitter keeps masters from writing at the same time, so a quorum is rarely busy with it.
    const Duration delay = runtime_.get_random().draw_duration(interval_ / 2, interval_ * 3 / 2);
    if (!is_requested()) co_await runtime_.wait_for(checkpoint_requested_, delay);
    if (!is_requested() && tree_.get_txid() == tree_.get_checkpoint_txid()) continue;
    // The tree aborts the process after a failed write, so an error here left the disk intact.
    if (const Status status = co_await write_checkpoint(); !status) {
      QFS_LOG(warning, "checkpoint failed: {}", status.error());
      co_await runtime_.sleep_for(kRetryInterval);
    }
  }
}

Task<> Checkpointer::forward_tree_requests() {
  while (true) {
    co_await tree_.wait_until_checkpoint_needed();
    co_await wait_for_checkpoint();
  }
}

Task<Status> Checkpointer::write_checkpoint() {
  const uint64_t request_count = request_count_;
  const btree::CheckpointHooks hooks{.before_commit = [this](Txid) -> Task<Status> {
    co_await chunks_.sync_embedded_chunks();
    co_return {};
  }};
  QFS_CO_TRY(co_await tree_.write_checkpoint(hooks));
  served_request_count_ = request_count;
  checkpoint_finished_.notify_all();
  chunks_.report_checkpoint(tree_.get_checkpoint_txid());
  if (on_checkpoint_) on_checkpoint_(tree_.get_checkpoint_txid());
  co_return {};
}

}  // namespace quorumfs::node
