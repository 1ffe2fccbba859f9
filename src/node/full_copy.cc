#include "node/full_copy.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "btree/tree_reader.h"
#include "btree/verify.h"
#include "fs/maintenance/invariant_checker.h"
#include "io/process_identity.h"

namespace quorumfs::node {

FullCopy::FullCopy(Environment environment, Parts parts, Duration checkpoint_interval,
                   Callbacks callbacks)
    : runtime_(environment.runtime),
      parts_(parts),
      callbacks_(std::move(callbacks)),
      history_(runtime_, parts.tree, environment.network.get_process_identity().get_history()),
      resync_(runtime_, environment.network, parts.tree, [this] { record_resync(); }),
      pins_(runtime_, parts.tree, parts.feed,
            [this](Txid txid) { parts_.chunks.retain_chunks(txid); }),
      tree_service_(runtime_, parts.server, parts.tree, parts.feed, pins_),
      executor_(runtime_, parts.tree, pins_, parts.path_cache),
      checkpointer_(runtime_, parts.tree, parts.chunks, checkpoint_interval,
                    std::bind_front(&FullCopy::record_checkpoint, this)),
      reserve_(runtime_, environment.data_disk, parts.tree, parts.chunks, checkpointer_,
               std::bind_front(&FullCopy::record_measurement, this)),
      page_repairer_(runtime_, environment.network, parts.tree,
                     {.list_sources = std::bind_front(&FullCopy::list_repair_sources, this),
                      .request_copy = [this] {
                        if (!is_resyncing_) callbacks_.request_resync();
                      }}) {
  parts_.feed.reset_position(parts_.tree.get_txid(), parts_.tree.get_digest());
}

Task<Status> FullCopy::apply_transaction(const btree::ChangeSet& changes,
                                         std::span<const fs::EmbeddedChunk> embedded_chunks) {
  QFS_ASSERT(changes.txid == parts_.feed.get_txid() + 1, "txid={} feed_txid={}", changes.txid,
             parts_.feed.get_txid());
  if (!reserve_.admit_transaction()) co_await reserve_.wait_for_checkpoint_start();
  if (!embedded_chunks.empty()) co_await parts_.chunks.wait_for_buffer_space();
  if (const Status status = co_await parts_.tree.apply(changes); !status) {
    if (status.has_error(ErrorCode::corruption)) report_apply_failure();
    co_return status;
  }
  history_.record_transaction(changes);
  parts_.chunks.record_transaction(changes, embedded_chunks);
  co_return {};
}

Task<Status> FullCopy::run_resync(std::vector<NodeDescriptor> sources, Txid minimum_txid,
                                  bool may_keep_state) {
  using enum replication::PageRepairer::Outcome;
  const auto outcome = co_await page_repairer_.repair_pages();
  const bool is_damaged = outcome == needs_copy || has_malformed_records_;
  const Txid txid = parts_.tree.get_txid();
  const bool is_blocked =
      apply_failure_ && apply_failure_->txid == txid && (outcome != intact || is_damaged);
  if (is_blocked && !is_damaged) {
    co_return make_error(ErrorCode::unavailable, "no node can repair a damaged tree page now");
  }
  may_keep_state &= txid >= minimum_txid && !is_blocked;
  if (may_keep_state && !is_damaged) co_return {};

  if (is_damaged) {
    QFS_LOG(error, "the tree is damaged and will be copied from other nodes: txid={}", txid);
    parts_.feed.report_damage();
  }
  is_resyncing_ = true;
  const absl::Cleanup finish_resync = [this] { is_resyncing_ = false; };
  const Status status =
      co_await resync_.run(std::move(sources), minimum_txid, is_damaged ? &parts_.self : nullptr);
  if (!status) co_return may_keep_state ? Status() : status;
  QFS_ASSERT(parts_.tree.get_txid() >= minimum_txid, "txid={} minimum_txid={}",
             parts_.tree.get_txid(), minimum_txid);
  apply_failure_.reset();
  has_malformed_records_ = false;
  co_return {};
}

Task<bool> FullCopy::is_page_repair_postponed() {
  const auto outcome = co_await page_repairer_.repair_pages();
  co_return outcome == replication::PageRepairer::Outcome::postponed && !is_resyncing_;
}

void FullCopy::report_apply_failure() {
  const ApplyFailure failure{parts_.tree.get_txid(), btree::count_page_failures(parts_.tree)};
  // A failure that repeats although every page was readable comes from the records themselves.
  has_malformed_records_ = std::exchange(apply_failure_, failure) == failure;
}

std::vector<NodeDescriptor> FullCopy::list_repair_sources() const {
  std::vector<NodeDescriptor> nodes = callbacks_.list_nodes();
  std::erase_if(nodes, [this](const NodeDescriptor& node) {
    return node.id == parts_.self.id || node.role == NodeRole::cache;
  });
  return nodes;
}

Task<> FullCopy::verify_opened_tree() {
  constexpr Duration kRetryInterval = 1s;
  const auto lock = co_await verification_mutex_.acquire();
  while (!is_opened_tree_verified_) {
    const Result<btree::VerifyReport> report = co_await btree::verify_tree(parts_.tree);
    is_opened_tree_verified_ = report.has_value();
    if (!report) {
      co_await runtime_.sleep_for(kRetryInterval);
    } else if (report->damaged_page_count > 0) {
      callbacks_.request_resync();
    }
  }
}

Task<Status> FullCopy::run_scrub(ScrubProgress& progress) {
  QFS_CO_TRY(co_await scrub_pages(progress));
  QFS_CO_TRY(co_await scrub_records(progress));
  co_await parts_.chunks.scrub_chunks(progress);
  co_return {};
}

void FullCopy::append_metrics(std::vector<Metric>& metrics) const {
  const btree::TreeStatistics tree = parts_.tree.get_statistics();
  metrics.emplace_back("tree_bytes", tree.used_bytes);
  if (tree.live_bytes) metrics.emplace_back("tree_live_bytes", *tree.live_bytes);
  metrics.emplace_back("page_cache_bytes", tree.cached_bytes);
  metrics.emplace_back("page_reads_total", tree.page_read_count);
  metrics.emplace_back("page_writes_total", tree.page_write_count);
  metrics.emplace_back("damaged_pages", btree::count_failed_pages(parts_.tree));
  metrics.emplace_back("restored_pages_total", page_repairer_.get_restored_count());
  metrics.emplace_back("checkpoints_total", tree.checkpoint_count);
  metrics.emplace_back("checkpoint_txid", parts_.tree.get_checkpoint_txid());
  reserve_.append_metrics(metrics);
  resync_.append_metrics(metrics);
  pins_.append_metrics(metrics);
  tree_service_.append_metrics(metrics);
  parts_.chunks.append_metrics(metrics);
}

void FullCopy::record_measurement() {
  pins_.record_available_bytes(reserve_.get_space()->available_bytes);
  parts_.chunks.set_reserved_sizes(reserve_.get_chunk_levels());
}

void FullCopy::record_resync() {
  history_.reload_history();
  parts_.chunks.record_resync();
  parts_.feed.reset_position(parts_.tree.get_txid(), parts_.tree.get_digest());
  pins_.reset_history();
  checkpointer_.request_checkpoint();
}

void FullCopy::record_checkpoint(Txid txid) {
  QFS_ASSERT(txid <= parts_.tree.get_txid(), "checkpoint_txid={} txid={}", txid,
             parts_.tree.get_txid());
  pins_.record_checkpoint();
  if (callbacks_.on_checkpoint) callbacks_.on_checkpoint(txid);
}

// A pass that finds damage is repeated, since it skips the pages below a damaged one.
Task<Status> FullCopy::scrub_pages(ScrubProgress& progress) {
  constexpr int kMaxPassCount = 8;
  for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    const Result<btree::VerifyReport> report = co_await btree::verify_tree(parts_.tree);
    if (report.has_error(ErrorCode::txid_not_covered)) {
      ++progress.repaired_count;  // The damaged tree was replaced meanwhile.
      continue;
    }
    QFS_CO_TRY(report);
    progress.page_count = report->page_count;
    progress.repaired_count += report->repaired_page_count;
    QFS_CO_TRY(co_await wait_for_page_repairs());
    progress.repaired_count += report->damaged_page_count;
    if (report->damaged_page_count == 0) co_return {};
  }
  co_return make_error(ErrorCode::corruption, "each pass finds damaged tree pages: pass_count={}",
                       kMaxPassCount);
}

// The time of a resync does not count toward the timeout.
Task<Status> FullCopy::wait_for_page_repairs() {
  constexpr Duration kPollInterval = 20ms;
  for (Duration timeout = 10s; btree::count_failed_pages(parts_.tree) > 0;) {
    if (timeout <= 0s) {
      co_return make_error(ErrorCode::corruption,
                           "no reachable node has a good copy of some tree pages: page_count={}",
                           btree::count_failed_pages(parts_.tree));
    }
    co_await runtime_.sleep_for(kPollInterval);
    if (!is_resyncing_) timeout -= kPollInterval;
  }
  co_return {};
}

Task<Status> FullCopy::scrub_records(ScrubProgress& progress) {
  const btree::PinnedRoot root = parts_.tree.pin_root();
  fs::InvariantReport report;
  QFS_CO_TRY(co_await fs::check_invariants(
      runtime_, [&] { return std::make_unique<btree::TreeReader>(parts_.tree, root); }, report));
  progress.record_count = report.record_count;
  progress.problems = std::move(report.problems);
  co_return {};
}

}  // namespace quorumfs::node
