#include "client/routing/mutation_sender.h"

#include <absl/cleanup/cleanup.h>

#include "chunk/chunk_codec.h"
#include "chunk/part_sender.h"
#include "client/routing/peer_version.h"
#include "protocol/case_folding.h"

namespace quorumfs::client {
namespace {

// After a longer pause a partition may hide the sequencer. A request to it would then have an
// unknown outcome, whereas a reachable master refuses it.
constexpr Duration kMaxReplyAge = 250ms;
// A client with more calls in flight is limited by throughput, so it spreads them over the masters.
constexpr size_t kMaxDirectCallCount = 32;
// More large writes than this keep the links and disks busy without a pipeline.
constexpr size_t kMaxSplitCallCount = 2;
constexpr size_t kMaxBulkFileCount = 256;
constexpr Duration kSubscriptionTimeout = SubscribeAcknowledgementsRequest::kLifetime + 2s;
constexpr Duration kSubscriptionRetryDelay = 500ms;

// A master with an older wire version cannot decode `operation`, and would close the connection.
uint32_t get_min_wire_version(const Operation& operation) {
  if (uses_exclusive_lease(operation)) return kExclusiveLeaseWireVersion;
  return sets_case_folding(operation) ? kCaseFoldingWireVersion : 0;
}

}  // namespace

Task<Result<StagingTicket>> stage_chunk(Router& router, StageChunkRequest request) {
  co_return co_await route_call<StagingTicket>(
      router, {.request_class = RequestClass::bulk_write, .is_balanced = true},
      [&request](RpcChannel& channel) -> Task<Result<StagingTicket>> {
        if (QFS_CO_TRY(co_await fetch_peer_version(channel)) < kStagingWireVersion) {
          co_return ErrorCode::not_supported;
        }
        const uint64_t id = QFS_CO_TRY(co_await channel.call(request, RoutedCall::kCopyTimeout));
        co_return StagingTicket{channel.get_node().name, id};
      });
}

MutationSender::MutationSender(Router& router)
    : router_(router), runtime_(router.get_runtime()), subscriber_{runtime_.get_random()() | 1} {}

Task<Result<MutationResult>> MutationSender::send_mutation(MutateRequest& request, Route route) {
  if (std::holds_alternative<operation::RenewSession>(request.operation)) {
    co_return co_await call_cluster(router_, request, route);  // No caller waits for it.
  }
  const MonotonicTime start_time = runtime_.get_time();
  const bool is_bulk = route.request_class == RequestClass::bulk_write;
  const uint64_t ticket_id = request.ticket ? request.ticket->id : 0;
  const absl::Cleanup forget_ticket = [&] { unused_ticket_ids_.erase(ticket_id); };
  if (request.ticket) {
    unused_ticket_ids_.insert(ticket_id);
    // On a bulk connection, it would wait behind the chunks that are being staged.
    route.request_class = RequestClass::mutation;
    route.minimum_hedge_delay = router_.get_hedge_delay(RequestClass::bulk_write);
    for (NodeLink* link : router_.get_links(Destination::master)) {
      if (link->get_node().name == request.ticket->master_name) route.first_link = link;
    }
  }
  NodeLink* sequencer = find_sequencer(start_time);
  // Bulk data must not pass through the sequencer, so the usual master sends its result. Only that
  // master can match the tail of such a write.
  const bool uses_usual_master = is_tail_write(request, is_bulk) || is_bulk;
  bool is_measured = sequencer != nullptr && !uses_usual_master;
  CommitPath path = is_measured ? policy_.select_path() : policy_.get_preferred_path();
  if (path == CommitPath::direct && sequencer != nullptr) subscribe_to_masters(start_time);
  if (path == CommitPath::direct && (sequencer == nullptr || !sequencer->is_connected())) {
    path = CommitPath::ordinary;
    is_measured = false;
  }

  Result<MutationResult> result;
  if (path == CommitPath::direct) {
    request.subscriber = subscriber_;
    if (!uses_usual_master) route.first_link = sequencer;
    result = co_await route_call<MutationResult>(
        router_, route, [&](RpcChannel& channel) { return exchange_directly(channel, request); });
  } else {
    result = co_await route_call<MutationResult>(router_, route, [&](RpcChannel& channel) {
      return call_master(channel, request, [](const TentativeResult&) {});
    });
  }
  if (result) {
    sequencer_ = result->sequencer;
    reply_time_ = runtime_.get_time();
    if (is_measured) policy_.record_latency(path, reply_time_ - start_time);
  }
  co_return result;
}

// A write of kMaxChunkSize from an unaligned buffer reaches a mount in two, of which the second has
// less than a page.
bool MutationSender::is_tail_write(const MutateRequest& request, bool is_bulk) {
  const auto* write = std::get_if<operation::Write>(&request.operation);
  if (write == nullptr) return false;
  if (!is_bulk) return bulk_files_.erase(write->location.base) > 0;
  if (bulk_files_.size() == kMaxBulkFileCount) bulk_files_.clear();
  bulk_files_.insert(write->location.base);
  return false;
}

// Returns null if the direct path is unavailable.
NodeLink* MutationSender::find_sequencer(MonotonicTime now) const {
  if (sequencer_ == NodeId{} || now - reply_time_ > kMaxReplyAge ||
      direct_call_count_ >= kMaxDirectCallCount) {
    return nullptr;
  }
  for (NodeLink* link : router_.get_links(Destination::master)) {
    if (link->get_node_id() != sequencer_) continue;
    // Nothing else would end its silence, unless it is the preferred master.
    if (link->is_silent()) router_.start_probe(*link, now);
    if (!link->is_silent() && !link->is_demoted(now)) return link;
  }
  return nullptr;
}

void MutationSender::subscribe_to_masters(MonotonicTime now) {
  for (NodeLink* link : router_.get_links(Destination::master)) {
    Subscription& subscription = subscriptions_[link];
    if (subscription.is_active || now < subscription.retry_time) continue;
    subscription.is_active = true;
    tasks_.spawn(run_subscription(*link, subscription));
  }
}

// The next direct mutation renews it, so an idle client has none.
Task<> MutationSender::run_subscription(NodeLink& link, Subscription& subscription) {
  const auto record_acknowledgement = [this](const DirectAcknowledgement& acknowledgement) {
    acknowledgements_.record_acknowledgement(acknowledgement);
    message_received_.notify_all();
  };
  const auto result = co_await link.get_control_channel().rpc.call(
      SubscribeAcknowledgementsRequest{subscriber_}, kSubscriptionTimeout, record_acknowledgement);
  subscription = {.retry_time = runtime_.get_time() + (result ? 0s : kSubscriptionRetryDelay)};
}

Task<Result<MutationResult>> MutationSender::call_master(RpcChannel& channel,
                                                         const MutateRequest& request,
                                                         const TentativeHandler& handler) {
  if ((!request.preconditions.empty() && channel.get_peer_version() < kPreconditionWireVersion) ||
      channel.get_peer_version() < get_min_wire_version(request.operation)) {
    return send_compatible_request(channel, request, handler);
  }
  return send_request(channel, request, handler);
}

// Omits the preconditions if the master cannot decode them. Its upgrade is then not finalized.
Task<Result<MutationResult>> MutationSender::send_compatible_request(RpcChannel& channel,
                                                                     MutateRequest request,
                                                                     TentativeHandler handler) {
  const uint32_t version = QFS_CO_TRY(co_await fetch_peer_version(channel));
  if (version < get_min_wire_version(request.operation)) {
    co_return make_error(ErrorCode::not_supported,
                         "the master runs an older release: wire_version={}", version);
  }
  if (version < kPreconditionWireVersion) request.preconditions.clear();
  co_return co_await send_request(channel, request, handler);
}

Task<Result<MutationResult>> MutationSender::send_request(RpcChannel& channel,
                                                          const MutateRequest& request,
                                                          const TentativeHandler& handler) {
  if (request.ticket) return send_staged_write(channel, request, handler);
  const size_t size = request.encoded_chunk.size();
  if (chunk::get_part_size(size, 0) < size) return send_large_write(channel, request, handler);
  return channel.call(request, RoutedCall::kCopyTimeout, handler);
}

Task<Result<MutationResult>> MutationSender::send_staged_write(RpcChannel& channel,
                                                               MutateRequest request,
                                                               TentativeHandler handler) {
  if (channel.get_node().name == request.ticket->master_name &&
      unused_ticket_ids_.erase(request.ticket->id) > 0) {
    request.encoded_chunk = {};
  } else {
    request.ticket.reset();
  }
  co_return co_await channel.call(request, RoutedCall::kCopyTimeout, std::move(handler));
}

Task<Result<MutationResult>> MutationSender::send_large_write(RpcChannel& channel,
                                                              MutateRequest request,
                                                              TentativeHandler handler) {
  ++large_write_count_;
  const absl::Cleanup end_write = [this] { --large_write_count_; };
  chunk::ArrivingChunk data(runtime_, request.encoded_chunk);
  Result<MutationResult> result;
  const auto send_call = [&]() -> Task<> {
    result = co_await channel.call(request, RoutedCall::kCopyTimeout, std::move(handler));
  };
  const ChunkReference chunk = QFS_CO_TRY(chunk::describe_chunk(request.encoded_chunk.view()));
  // The two tasks run in sequence, so that no other write comes between the parts.
  TaskScope senders;
  senders.spawn(send_call());
  // A new connection is in TCP's slow start, so its parts would be too late to forward.
  if (channel.get_peer_version() != 0 && large_write_count_ <= kMaxSplitCallCount) {
    request.encoded_chunk = request.encoded_chunk.slice(0, chunk::kPartSize);
    senders.spawn(chunk::send_remaining_parts(channel, chunk, data));
  }
  co_await senders.join_all();
  co_return result;
}

Task<Result<MutationResult>> MutationSender::exchange_directly(RpcChannel& channel,
                                                               const MutateRequest& request) {
  ++direct_call_count_;
  const absl::Cleanup end_call = [this] { --direct_call_count_; };
  std::optional<TentativeResult> tentative;
  std::optional<Result<MutationResult>> reply;
  const auto record_tentative_result = [&](TentativeResult result) {
    tentative = std::move(result);
    message_received_.notify_all();
  };
  const auto wait_for_reply = [&]() -> Task<> {
    reply = co_await call_master(channel, request, record_tentative_result);
    message_received_.notify_all();
  };
  TaskScope scope;
  scope.spawn(wait_for_reply());
  while (!tentative || !acknowledgements_.proves_commit(*tentative)) {
    if (reply) co_return std::move(*reply);
    co_await message_received_.wait();
  }
  co_return std::move(tentative->result);
}

}  // namespace quorumfs::client
