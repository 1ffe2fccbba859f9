#include "replication/resync/tree_service.h"

#include <absl/cleanup/cleanup.h>

#include "btree/diff_producer.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kMaxPinDelay = 30ms;

RecordRange to_record_range(btree::DiffBatch batch) {
  RecordRange range{batch.covered_range, btree::get_range_stamp(batch), batch.target_txid};
  for (btree::DiffRange& leaf : batch.ranges) {
    std::ranges::move(leaf.records, std::back_inserter(range.records));
  }
  return range;
}

}  // namespace

template <typename Request>
void TreeService::add_handler(RpcServer& server, RoleSet roles) {
  using Response = Result<typename Request::Response>;
  server.add_data_handler<Request>(
      roles, [this](const PeerIdentity&, Request request) -> Task<Response> {
        Response response = co_await handle_request(std::move(request));
        if (!response.has_error(ErrorCode::corruption)) co_return response;
        co_return make_error(ErrorCode::unavailable, "tree is damaged: {}", response.error());
      });
}

TreeService::TreeService(Runtime& runtime, RpcServer& server, btree::Tree& tree, ChangeFeed& feed,
                         PinService& pins)
    : runtime_(runtime), tree_(tree), feed_(feed), pins_(pins) {
  feed.set_publish_observer([this] { complete_pending_pins(); });
  add_handler<PinRootRequest>(server, kNodeAndAdminRoles);
  add_handler<DiffRequest>(server, kNodeAndAdminRoles);
  add_handler<SplitRangeRequest>(server, kNodeAndAdminRoles);
  add_handler<GetHistoryIdRequest>(server, kNodeRoles);
  add_handler<FillRequest>(server, kNodeAndAdminRoles);
  server.add_data_handler<FetchRangeRequest>(
      kNodeRoles, [this](const PeerIdentity&, FetchRangeRequest request) {
        return btree::read_range_version(tree_, std::move(request.version));
      });
}

void TreeService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("served_diff_bytes_total", diff_bytes_);
  metrics.emplace_back("served_fills_total", fill_count_);
}

Task<Result<TreeSummary>> TreeService::handle_request(PinRootRequest request) {
  const Txid preferred_txid = std::max(request.preferred_txid, request.minimum_txid);
  if (tree_.get_txid() < preferred_txid) {
    const Future<Result<TreeSummary>> summary;
    const auto pin = pending_pins_.emplace(preferred_txid, summary);
    const absl::Cleanup remove_pin = [&] { pending_pins_.erase(pin); };
    co_await runtime_.wait_for(summary.get_notifier(), kMaxPinDelay);
    if (summary.is_ready()) co_return co_await summary;
  }
  QFS_CO_TRY(co_await feed_.wait_for_txid(request.minimum_txid));
  co_return pin_newest_root();
}

Task<Result<HistoryId>> TreeService::handle_request(GetHistoryIdRequest request) {
  const Txid minimum_txid = std::max(request.txid, request.minimum_txid);
  if (tree_.get_txid() >= minimum_txid) co_return co_await read_history_id(tree_, request.txid);
  co_return make_error(ErrorCode::unavailable, "the tree is behind: txid={} minimum_txid={}",
                       tree_.get_txid(), minimum_txid);
}

Task<Result<DiffResponse>> TreeService::handle_request(DiffRequest request) {
  const btree::PinnedRoot root = QFS_CO_TRY(pins_.find_resync_root(request.root_txid));
  if (request.base_txid > request.root_txid) {
    co_return make_error(ErrorCode::invalid_argument,
                         "base follows root: base_txid={} root_txid={}", request.base_txid,
                         request.root_txid);
  }
  {
    // One batch starts per loop iteration, so the share of diffs falls as client traffic rises.
    const Semaphore::Permit turn = co_await diff_turn_.acquire();
    co_await runtime_.yield();
  }
  btree::DiffProducer producer(tree_, root, {request.base_txid, request.range});
  DiffResponse response;
  response.batch = QFS_CO_TRY(co_await producer.produce_batch());
  response.statistics = producer.get_statistics();
  diff_bytes_ += response.statistics.byte_count;
  if (request.includes_split_key && !response.batch.is_last) {
    const auto parts = co_await btree::split_range(
        tree_, root, {response.batch.covered_range.end, request.range.end});
    if (parts && parts->size() > 1) response.split_key = (*parts)[parts->size() / 2].range.begin;
  }
  co_return response;
}

Task<Result<std::vector<btree::RangeDigest>>> TreeService::handle_request(
    SplitRangeRequest request) {
  const btree::PinnedRoot root = QFS_CO_TRY(pins_.find_resync_root(request.root_txid));
  co_return co_await btree::split_range(tree_, root, request.range);
}

Task<Result<FillResponse>> TreeService::handle_request(FillRequest request) {
  const std::optional<StaleRange>& stale = request.stale_range;
  QFS_CO_TRY(co_await feed_.wait_for_txid(request.minimum_txid));
  const btree::PinnedRoot root =
      request.snapshot_txid == 0 ? tree_.pin_root() : tree_.pin_snapshot(request.snapshot_txid);
  if (!root) {
    co_return make_error(ErrorCode::txid_not_covered, "there is no such snapshot: txid={}",
                         request.snapshot_txid);
  }
  ++fill_count_;
  if (stale && stale->txid <= root->get_txid()) {
    btree::DiffProducer producer(tree_, root, {stale->txid, stale->keys, /*max_batch_size=*/1});
    const btree::DiffBatch changes = QFS_CO_TRY(co_await producer.produce_batch());
    if (changes.is_last && changes.ranges.empty()) {
      const Digest digest =
          QFS_CO_TRY(co_await btree::compute_range_digest(tree_, root, stale->keys));
      if (digest == stale->digest) co_return FillResponse{root->get_txid(), {}, root->get_digest()};
    }
  }
  btree::DiffProducer producer(
      tree_, root, {.range = {request.key, request.key + '\0'}, .widens_to_leaves = true});
  btree::DiffBatch leaf = QFS_CO_TRY(co_await producer.produce_batch());
  co_return FillResponse{root->get_txid(), to_record_range(std::move(leaf)), root->get_digest()};
}

Result<TreeSummary> TreeService::pin_newest_root() {
  QFS_TRY(pins_.pin_resync_roots());
  TreeSummary summary{{tree_.get_txid(), tree_.get_digest()}};
  for (const Txid txid : tree_.list_snapshots()) {
    summary.snapshots.push_back({txid, tree_.pin_snapshot(txid)->get_digest()});
  }
  return summary;
}

void TreeService::complete_pending_pins() {
  const auto [begin, end] = pending_pins_.equal_range(tree_.get_txid());
  for (auto pin = begin; pin != end; ++pin) pin->second.set_value(pin_newest_root());
}

}  // namespace quorumfs::replication
