#pragma once

#include <map>
#include <set>

#include "client/routing/acknowledgement_table.h"
#include "client/routing/commit_path_policy.h"
#include "client/routing/routed_call.h"

namespace quorumfs::client {

// Stores `encoded_chunk` on a majority. Fails with not_supported if the master is too old for that.
Task<Result<StagingTicket>> stage_chunk(Router& router, StageChunkRequest request);

// Sends mutations along the faster CommitPath. The direct one is only a shortcut: the master's
// reply still follows, and completes the call if acknowledgements are missing.
class MutationSender {
 public:
  explicit MutationSender(Router& router);

  // As call_cluster. Sets the subscriber of `request`. One with a ticket also holds its data,
  // which each copy but the first carries instead.
  Task<Result<MutationResult>> send_mutation(MutateRequest& request, Route route);

 private:
  using TentativeHandler = std::function<void(TentativeResult)>;

  struct Subscription {
    bool is_active = false;
    MonotonicTime retry_time;
  };

  bool is_tail_write(const MutateRequest& request, bool is_bulk);
  NodeLink* find_sequencer(MonotonicTime now) const;
  void subscribe_to_masters(MonotonicTime now);
  Task<> run_subscription(NodeLink& link, Subscription& subscription);
  Task<Result<MutationResult>> call_master(RpcChannel& channel, const MutateRequest& request,
                                           const TentativeHandler& handler);
  Task<Result<MutationResult>> send_compatible_request(RpcChannel& channel, MutateRequest request,
                                                       TentativeHandler handler);
  Task<Result<MutationResult>> send_request(RpcChannel& channel, const MutateRequest& request,
                                            const TentativeHandler& handler);
  Task<Result<MutationResult>> send_staged_write(RpcChannel& channel, MutateRequest request,
                                                 TentativeHandler handler);
  Task<Result<MutationResult>> send_large_write(RpcChannel& channel, MutateRequest request,
                                                TentativeHandler handler);
  Task<Result<MutationResult>> exchange_directly(RpcChannel& channel, const MutateRequest& request);

  Router& router_;
  Runtime& runtime_;
  const SubscriberId subscriber_;
  CommitPathPolicy policy_;
  NodeId sequencer_{};  // From the newest reply.
  MonotonicTime reply_time_;
  size_t direct_call_count_ = 0;
  size_t large_write_count_ = 0;
  std::map<const NodeLink*, Subscription> subscriptions_;
  std::set<uint64_t> unused_ticket_ids_;
  std::set<InodeId> bulk_files_;  // Those whose last write was a bulk one.
  AcknowledgementTable acknowledgements_;
  Notifier message_received_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
