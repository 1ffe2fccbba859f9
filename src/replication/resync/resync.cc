#include "replication/resync/resync.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "replication/pins/pin_service.h"

namespace quorumfs::replication {
namespace {

// A resync gives up after this many failed passes in a row that finished no stage, but not before
// it has waited as long as it has worked, up to kMaxStallDuration.
constexpr int kMaxFailedPassCount = 4;
constexpr Duration kMaxStallDuration = 5min;
constexpr Duration kRetryInterval = 100ms;
// The feed or the log covers the transactions of a pass that takes at most this long.
constexpr Duration kFinalPassDuration = 250ms;

// No other request names the target while the stages of its snapshots run.
Task<> renew_pin(Runtime& runtime, RpcChannel& channel, Txid txid) {
  constexpr Duration kInterval = kResyncPinTerm / 3;
  const DiffRequest empty_diff{.root_txid = txid, .base_txid = txid};
  while (true) {
    co_await runtime.sleep_for(kInterval);
    std::ignore = co_await channel.call(empty_diff, kInterval);
  }
}

}  // namespace

Task<Status> Resync::run(std::vector<NodeDescriptor> nodes, Txid minimum_txid,
                         const NodeDescriptor* damaged_node) {
  is_damaged_ = damaged_node != nullptr;
  minimum_txid_ = std::max({minimum_txid_, minimum_txid, tree_.get_txid()});
  const absl::Cleanup release_receiver = [this, floor_txid = minimum_txid_] {
    receiver_.reset();
    // The only node that had reached an abandoned target may be gone.
    minimum_txid_ = floor_txid;
  };
  ResyncSources sources(runtime_, network_, nodes);
  if (is_damaged_) sources.add_local_node(*damaged_node);
  co_return co_await run_passes(sources);
}

void Resync::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("resyncs_total", switch_count_);
  metrics.emplace_back("resync_pages_total", progress_.totals.page_count);
  metrics.emplace_back("resync_records_total", progress_.totals.record_count);
  metrics.emplace_back("resync_record_bytes_total", progress_.totals.record_byte_count);
  metrics.emplace_back("resync_bytes_total", progress_.totals.byte_count);
  if (!receiver_) return;
  const double ratio = progress_.finished_ratio;
  metrics.emplace_back("resync_progress_ratio", ratio);
  if (ratio == 0) return;
  const double elapsed_seconds = to_seconds(runtime_.get_time() - stage_start_time_);
  metrics.emplace_back("resync_remaining_seconds", elapsed_seconds * (1 - ratio) / ratio);
}

// Each pass transfers what changed during the previous one, until they are short or stop shrinking.
Task<Status> Resync::run_passes(ResyncSources& sources) {
  const MonotonicTime start_time = progress_time_ = runtime_.get_time();
  previous_pass_duration_ = Duration::max();
  for (int failed_count = 0;;) {
    const MonotonicTime previous_progress_time = progress_time_;
    const Result<bool> is_finished = co_await run_next_pass(sources);
    if (is_finished.value_or(false)) co_return {};
    if (progress_time_ != previous_progress_time) failed_count = 0;
    if (is_finished) continue;
    if (is_finished.has_error(ErrorCode::corruption)) co_return is_finished.error();
    if (!receiver_ && is_finished.has_error(ErrorCode::unavailable)) co_return is_finished.error();

    const Duration max_stall_duration = std::min(progress_time_ - start_time, kMaxStallDuration);
    if (++failed_count < kMaxFailedPassCount) continue;
    if (runtime_.get_time() >= progress_time_ + max_stall_duration) co_return is_finished.error();
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

// Returns whether the tree has reached the sources.
Task<Result<bool>> Resync::run_next_pass(ResyncSources& sources) {
  sources.select_all_nodes();
  // A tree that cannot tell its history is too damaged to be a last copy.
  const Result<HistoryId> history_id = co_await read_history_id(tree_, tree_.get_txid());
  if (!is_damaged_ || !history_id.has_error(ErrorCode::corruption)) {
    QFS_CO_TRY(co_await sources.require_history({tree_.get_txid(), minimum_txid_},
                                                QFS_CO_TRY(history_id)));
  }
  const RootSummary newest_root =
      QFS_CO_TRY(co_await sources.select_nodes(minimum_txid_, failed_source_names_));
  if (!is_damaged_ && newest_root == RootSummary{tree_.get_txid(), tree_.get_digest()}) {
    co_return true;
  }
  const ResyncTarget target = QFS_CO_TRY(co_await sources.pin_target(newest_root.txid));
  minimum_txid_ = target.tree.root.txid;

  const MonotonicTime start_time = runtime_.get_time();
  failed_source_names_.clear();
  if (const Status status = co_await run_pass(target); !status) {
    for (const RpcChannel* channel : target.channels) {
      failed_source_names_.push_back(channel->get_node().name);
    }
    QFS_LOG(warning, "resync pass failed: target_txid={}: {}", minimum_txid_, status.error());
    co_return status.error();
  }
  const Duration duration = runtime_.get_time() - start_time;
  const bool is_shorter = duration < std::exchange(previous_pass_duration_, duration);
  if (duration > kFinalPassDuration && is_shorter) co_return false;
  commit_target(target.tree);
  co_return true;
}

Task<Status> Resync::run_pass(const ResyncTarget& target) {
  if (!receiver_) create_receiver(target.tree);
  std::erase_if(snapshots_, [&](Txid txid) {
    if (std::ranges::binary_search(target.tree.snapshots, txid, {}, &RootSummary::txid))
      return false;
    receiver_->drop_snapshot(txid);
    return true;
  });
  TaskScope renewals;
  for (RpcChannel* channel : target.channels) {
    renewals.spawn(renew_pin(runtime_, *channel, target.tree.root.txid));
  }
  if (target.older_channel != nullptr) {
    renewals.spawn(renew_pin(runtime_, *target.older_channel, target.older_txid));
  }
  for (const RootSummary& snapshot : target.tree.snapshots) {
    if (snapshot.txid <= receiver_->get_txid()) continue;
    QFS_CO_TRY(co_await run_stage(target, snapshot));
    receiver_->retain_snapshot();
    snapshots_.push_back(snapshot.txid);
  }
  co_return co_await run_stage(target, target.tree.root);
}

void Resync::create_receiver(const TreeSummary& target) {
  using enum btree::DiffBase;
  if (is_damaged_ || has_diverged_ || !has_equal_snapshots(target)) {
    receiver_.emplace(tree_, is_damaged_ ? damaged_tree : empty_tree);
    snapshots_.clear();
  } else {
    receiver_.emplace(tree_, current_root);
    snapshots_ = tree_.list_snapshots();
  }
}

bool Resync::has_equal_snapshots(const TreeSummary& target) const {
  return std::ranges::all_of(target.snapshots, [this](const RootSummary& snapshot) {
    if (snapshot.txid > tree_.get_txid()) return true;
    const btree::PinnedRoot root = tree_.pin_snapshot(snapshot.txid);
    return root != nullptr && root->get_digest() == snapshot.digest;
  });
}

Task<Status> Resync::run_stage(const ResyncTarget& target, RootSummary root) {
  stage_start_time_ = runtime_.get_time();
  DiffTransfer transfer(runtime_, *receiver_, target.channels, root, progress_);
  transfer.set_older_source(target.older_channel, std::min(target.older_txid, root.txid));
  const Result<bool> has_equal_digest = co_await transfer.run_stage();
  if (has_equal_digest.has_error(ErrorCode::corruption)) is_damaged_ = true;
  if (QFS_CO_TRY(has_equal_digest)) {
    progress_time_ = runtime_.get_time();
    co_return {};
  }
  has_diverged_ = true;
  receiver_.reset();
  co_return make_error(ErrorCode::retry, "digest differs after repair: txid={}", root.txid);
}

void Resync::commit_target(const TreeSummary& target) {
  QFS_LOG(info, "resynced: base_txid={} txid={}", tree_.get_txid(), target.root.txid);
  receiver_->commit();
  has_diverged_ = false;
  ++switch_count_;
  on_switch_();
}

}  // namespace quorumfs::replication
