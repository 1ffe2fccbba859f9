#pragma once

#include "btree/diff_receiver.h"
#include "protocol/rpc_channel.h"
#include "replication/resync/diff_messages.h"

namespace quorumfs::replication {

struct TransferProgress {
  btree::DiffStatistics totals;
  double finished_ratio = 0;  // Of the key space of the current transfer, weighted by pages.
};

// Brings the hidden root of a DiffReceiver to a root that several nodes have pinned. It starts with
// one request for all keys and splits the ranges that need further batches, so a small diff takes
// one round trip and a large one keeps every source busy, wherever its changes cluster.
class DiffTransfer {
 public:
  DiffTransfer(Runtime& runtime, btree::DiffReceiver& receiver, std::vector<RpcChannel*> channels,
               RootSummary target, TransferProgress& progress)
      : runtime_(runtime),
        receiver_(receiver),
        channels_(std::move(channels)),
        target_(target),
        progress_(progress) {}

  // The root at `txid` behind `channel`, which may be null, supplies the ranges that are damaged on
  // all sources. The target's digest shows whether they have changed since.
  void set_older_source(RpcChannel* channel, Txid txid) {
    older_channel_ = channel;
    older_txid_ = txid;
  }

  // Transfers the diff, repairs the ranges whose digests still differ, and finishes the stage.
  // Returns false if the digest differs even then. Fails with `unavailable` if every source fails;
  // any other error comes from the local tree.
  Task<Result<bool>> run_stage();

 private:
  struct PendingRange {
    btree::KeyRange keys;
    double weight = 0;  // Its share of TransferProgress::finished_ratio.
  };

  template <typename Request>
  Task<Result<typename Request::Response>> call_source(RpcChannel& channel, const Request& request);
  Task<Status> transfer_pending_ranges(Txid base_txid);
  Task<> run_worker(RpcChannel& channel, Txid base_txid);
  Task<Status> transfer_batch(RpcChannel& channel, Txid base_txid, const PendingRange& range);
  Task<Status> transfer_older_batch();
  Task<Result<DiffResponse>> fetch_batch(RpcChannel& channel, const DiffRequest& request);
  Task<Status> apply_batch(const RpcChannel& channel, const DiffResponse& response,
                           const PendingRange& range);
  void record_batch(const DiffResponse& response, const PendingRange& range);
  Task<Status> queue_differing_ranges();

  Runtime& runtime_;
  btree::DiffReceiver& receiver_;
  std::vector<RpcChannel*> channels_;  // Without those whose nodes have lost the target.
  const RootSummary target_;
  RpcChannel* older_channel_ = nullptr;
  Txid older_txid_ = 0;
  TransferProgress& progress_;
  std::vector<PendingRange> pending_ranges_;
  size_t active_range_count_ = 0;
  std::optional<Error> local_error_;
  Error source_error_;
  MonotonicTime batch_time_;  // When the last batch arrived.
  Notifier state_changed_;
};

}  // namespace quorumfs::replication
