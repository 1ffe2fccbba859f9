#include "replication/resync/diff_transfer.h"

#include "base/log.h"
#include "replication/pins/pin_service.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryInterval = 100ms;
constexpr size_t kWorkerCount = 8;
// Ranges are split down to this weight even when every worker is busy, to measure progress.
constexpr double kProgressResolution = 1.0 / 256;
// A tree that differs in more ranges is copied anew.
constexpr size_t kMaxComparedRangeCount = 10'000;

Error make_source_error(const RpcChannel& channel, const Error& error) {
  return make_error(ErrorCode::unavailable, "source failed: node={}: {}", channel.get_node().name,
                    error);
}

bool answers_request(const DiffResponse& response, const DiffRequest& request) {
  const btree::DiffBatch& batch = response.batch;
  const btree::KeyRange rest{batch.covered_range.end, request.range.end};
  if (batch.base_txid != request.base_txid || batch.target_txid != request.root_txid) return false;
  if (batch.is_last) return batch.covered_range == request.range;
  return batch.covered_range.begin == request.range.begin && rest.begin > request.range.begin &&
         request.range.contains(rest.begin);
}

}  // namespace

template <typename Request>
Task<Result<typename Request::Response>> DiffTransfer::call_source(RpcChannel& channel,
                                                                   const Request& request) {
  auto response = co_await channel.call(request, kCallTimeout);
  if (response) co_return response;
  if (response.has_error(ErrorCode::txid_not_covered)) std::erase(channels_, &channel);
  co_return make_source_error(channel, response.error());
}

Task<Result<bool>> DiffTransfer::run_stage() {
  progress_.finished_ratio = 0;
  pending_ranges_ = {{.weight = 1}};
  QFS_CO_TRY(co_await transfer_pending_ranges(receiver_.get_txid()));
  const Status status = receiver_.finish_stage(target_.txid, target_.digest);
  if (status) co_return true;

  QFS_LOG(warning, "repairing the tree by range digests: {}", status.error());
  older_channel_ = nullptr;
  QFS_CO_TRY(co_await queue_differing_ranges());
  QFS_CO_TRY(co_await transfer_pending_ranges(0));
  co_return receiver_.finish_stage(target_.txid, target_.digest).has_value();
}

// Another target would start the stage again. So when all sources fail, this waits for one of them
// as long as it has worked, or until their pins have ended.
Task<Status> DiffTransfer::transfer_pending_ranges(Txid base_txid) {
  const MonotonicTime start_time = batch_time_ = runtime_.get_time();
  while (true) {
    TaskScope workers;
    for (size_t index = 0; index < kWorkerCount && !channels_.empty(); ++index) {
      workers.spawn(run_worker(*channels_[index % channels_.size()], base_txid));
    }
    co_await workers.join_all();
    if (local_error_) co_return *local_error_;
    if (pending_ranges_.empty()) co_return {};
    if (older_channel_ != nullptr && !channels_.empty()) {
      const Status status = co_await transfer_older_batch();
      if (status) continue;
      if (!status.has_error(ErrorCode::unavailable)) co_return status;
    }
    const Duration timeout = std::min(batch_time_ - start_time, kResyncPinTerm);
    if (channels_.empty() || runtime_.get_time() >= batch_time_ + timeout) co_return source_error_;
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<> DiffTransfer::run_worker(RpcChannel& channel, Txid base_txid) {
  while (!local_error_) {
    while (pending_ranges_.empty() && active_range_count_ > 0) co_await state_changed_.wait();
    if (pending_ranges_.empty()) co_return;
    PendingRange range = std::move(pending_ranges_.back());
    pending_ranges_.pop_back();
    ++active_range_count_;
    const Status status = co_await transfer_batch(channel, base_txid, range);
    --active_range_count_;
    state_changed_.notify_all();
    if (status.has_error(ErrorCode::unavailable)) {
      pending_ranges_.push_back(std::move(range));
      source_error_ = status.error();
      co_return;
    }
    if (!status) local_error_ = status.error();
  }
}

Task<Status> DiffTransfer::transfer_batch(RpcChannel& channel, Txid base_txid,
                                          const PendingRange& range) {
  const DiffRequest request{
      .root_txid = target_.txid,
      .base_txid = base_txid,
      .range = range.keys,
      .includes_split_key = range.weight > kProgressResolution || pending_ranges_.empty()};
  const DiffResponse response = QFS_CO_TRY(co_await fetch_batch(channel, request));
  co_return co_await apply_batch(channel, response, range);
}

// Transfers one batch of the range at which the sources have failed.
Task<Status> DiffTransfer::transfer_older_batch() {
  // A source that answers a diff without pages has failed because of that range.
  const DiffRequest empty_diff{.root_txid = target_.txid, .base_txid = target_.txid};
  QFS_CO_TRY(co_await call_source(*channels_.front(), empty_diff));
  const PendingRange range = pending_ranges_.back();
  const DiffRequest request{.root_txid = older_txid_, .range = range.keys};
  DiffResponse response = QFS_CO_TRY(co_await fetch_batch(*older_channel_, request));
  // Equal digests do not exclude a record that was created and deleted after `older_txid_`.
  response.batch.target_txid = target_.txid;
  for (btree::DiffRange& leaf : response.batch.ranges) {
    leaf.max_txid = leaf.deletion_txid = target_.txid;
  }
  pending_ranges_.pop_back();
  const Status status = co_await apply_batch(*older_channel_, response, range);
  if (!status) pending_ranges_.push_back(range);
  co_return status;
}

Task<Result<DiffResponse>> DiffTransfer::fetch_batch(RpcChannel& channel,
                                                     const DiffRequest& request) {
  DiffResponse response = QFS_CO_TRY(co_await call_source(channel, request));
  if (!answers_request(response, request)) {
    co_return make_source_error(channel, {ErrorCode::corruption, "batch differs from the request"});
  }
  co_return response;
}

Task<Status> DiffTransfer::apply_batch(const RpcChannel& channel, const DiffResponse& response,
                                       const PendingRange& range) {
  Status status = co_await receiver_.apply_batch(response.batch);
  if (status.has_error(ErrorCode::invalid_argument)) {
    co_return make_source_error(channel, status.error());
  }
  if (status) record_batch(response, range);
  co_return status;
}

void DiffTransfer::record_batch(const DiffResponse& response, const PendingRange& range) {
  batch_time_ = runtime_.get_time();
  progress_.totals.page_count += response.statistics.page_count;
  progress_.totals.record_count += response.statistics.record_count;
  progress_.totals.record_byte_count += response.statistics.record_byte_count;
  progress_.totals.surviving_key_count += response.statistics.surviving_key_count;
  progress_.totals.byte_count += response.statistics.byte_count;

  const btree::KeyRange rest{response.batch.covered_range.end, range.keys.end};
  if (response.batch.is_last) {
    progress_.finished_ratio += range.weight;
  } else if (response.split_key > rest.begin && rest.contains(response.split_key)) {
    pending_ranges_.push_back({{response.split_key, rest.end}, range.weight / 2});
    pending_ranges_.push_back({{rest.begin, response.split_key}, range.weight / 2});
  } else {
    pending_ranges_.push_back({rest, range.weight});
  }
}

Task<Status> DiffTransfer::queue_differing_ranges() {
  if (channels_.empty()) co_return source_error_;
  std::vector<btree::KeyRange> ranges(1);
  for (size_t count = 0; !ranges.empty() && count < kMaxComparedRangeCount; ++count) {
    const SplitRangeRequest request{target_.txid, std::move(ranges.back())};
    ranges.pop_back();
    const auto parts = QFS_CO_TRY(co_await call_source(*channels_.front(), request));
    if (parts.size() == 1) {
      pending_ranges_.push_back({request.range});
      continue;
    }
    for (const btree::RangeDigest& part : parts) {
      const Digest digest = QFS_CO_TRY(co_await receiver_.compute_range_digest(part.range));
      if (digest != part.digest) ranges.push_back(part.range);
    }
  }
  co_return {};
}

}  // namespace quorumfs::replication
