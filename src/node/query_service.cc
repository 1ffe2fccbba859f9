#include "node/query_service.h"

#include "fs/operations/mutation_checks.h"
#include "io/process_identity.h"
#include "protocol/barrier_messages.h"
#include "protocol/permissions.h"

namespace quorumfs::node {
namespace {

Status authorize_query(const PeerIdentity& peer, const QueryRequest& request) {
  if (std::holds_alternative<query::GetSealKey>(request.query)) {
    return make_error(ErrorCode::unauthorized, "the seal key does not leave a node");
  }
  if (request.caller.confinement && !fs::is_confined_query(request.query)) {
    return make_error(ErrorCode::unauthorized,
                      "a confined credential cannot examine the whole volume: credential={}",
                      peer.name);
  }
  if (!is_admin_query(request.query)) return {};
  if (kNodeAndAdminRoles.contains(peer.role) && request.caller.uid == 0) return {};
  return make_error(ErrorCode::unauthorized,
                    "examining all files needs an admin credential that allows root");
}

Task<Status> refuse_new_client() {
  co_return make_error(ErrorCode::unavailable, "the masters serve another volume than this node's");
}

}  // namespace

QueryService::QueryService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
                           replication::ChunkService& chunks, replication::ChangeFeed& feed,
                           WaitUntilReadable wait_until_readable)
    : runtime_(runtime),
      executor_(executor),
      chunks_(chunks),
      extents_(runtime, server, executor, chunks),
      wait_until_readable_([&identity = server.get_network().get_process_identity(),
                            wait = std::move(wait_until_readable)](const QueryRequest& request) {
        const bool is_new_client = request.minimum_txid == 0 && !request.is_offline;
        return is_new_client && identity.is_volume_replaced() ? refuse_new_client() : wait(request);
      }),
      revocations_(runtime, server.get_network(), executor, feed),
      subscriptions_(runtime, server, executor, feed, wait_until_readable_),
      pieces_(runtime, server, chunks,
              [this](const PeerIdentity& peer, QueryRequest request) {
                return handle_request(peer, std::move(request), QueryKind::internal);
              }),
      load_sampler_(runtime, server) {
  server.add_request_handler<QueryRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, QueryRequest request) {
        return handle_request(peer, std::move(request), QueryKind::ordinary);
      });
  server.add_request_handler<WatchedQueryRequest>(
      kAllCredentials, std::bind_front(&QueryService::handle_watched_query, this));
  server.add_request_handler<GetReadLoadRequest>(
      kAllCredentials, [this](const PeerIdentity&, GetReadLoadRequest) -> Task<Result<ReadLoad>> {
        if (!has_caught_up_) co_return make_error(ErrorCode::unavailable, "node has not caught up");
        co_return ReadLoad{clients_.count_clients(runtime_.get_time())};
      });
  server.set_recipient_check(std::bind_front(&QueryService::check_recipient, this));
  tasks_.spawn(wait_until_caught_up());
}

void QueryService::serve_strict_queries(RpcServer& server,
                                        std::function<Task<Status>()> pass_barrier) {
  pass_barrier_ = std::move(pass_barrier);
  server.add_request_handler<StrictQueryRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, StrictQueryRequest strict) {
        return handle_request(peer, std::move(strict.request), QueryKind::strict);
      });
}

Task<Status> QueryService::confirm_catch_up() {
  if (has_caught_up_) co_return {};
  const QueryRequest strict_request;
  if (const Status status = co_await wait_until_readable_(strict_request); !status) {
    co_return make_error(ErrorCode::unavailable, "node has not caught up: {}", status.error());
  }
  has_caught_up_ = true;
  co_return {};
}

// The first request may arrive only after the quorum is lost, when a master cannot confirm it.
Task<> QueryService::wait_until_caught_up() {
  constexpr Duration kRetryInterval = 50ms;
  while (!has_caught_up_) {
    co_await runtime_.sleep_for(kRetryInterval);
    std::ignore = co_await confirm_catch_up();
  }
}

// A node that has been away does not know the revocations until it has caught up. Masters are
// exempt, because they catch up from each other.
Task<Status> QueryService::check_recipient(const PeerIdentity& peer, bool is_offline) {
  if (peer.role == CredentialRole::master) co_return {};
  if (!is_offline) QFS_CO_TRY(co_await confirm_catch_up());
  co_return co_await revocations_.check_peer(peer);
}

void QueryService::append_metrics(std::vector<Metric>& metrics) const {
  metrics_.append_metrics(metrics);
  metrics.emplace_back("batched_queries_total", executor_.get_batched_count());
  metrics.emplace_back("pending_queries", admission_.get_request_count());
  metrics.emplace_back("query_congestion_seconds",
                       to_seconds(admission_.get_congestion_duration()));
  subscriptions_.append_metrics(metrics);
  pieces_.append_metrics(metrics);
}

Task<Result<QueryResponse>> QueryService::handle_request(const PeerIdentity& peer,
                                                         QueryRequest request, QueryKind kind) {
  const MonotonicTime start_time = runtime_.get_time();
  metrics_.record_arrival(request.query);
  clients_.record_request(peer, start_time);
  load_sampler_.record_query(peer, request);
  const uint64_t fork_count = fork_count_;
  Result<QueryResponse> response = co_await answer_request(peer, request, kind);
  if (fork_count_ != fork_count) {
    response = make_error(ErrorCode::unavailable, "a fork was detected during the query");
  }
  metrics_.record_request(start_time, response);
  if (response) chunks_.record_client_latency(runtime_.get_time() - start_time);
  co_return response;
}

Task<Result<WatchedQueryResponse>> QueryService::handle_watched_query(const PeerIdentity& peer,
                                                                      WatchedQueryRequest watched) {
  const QueryKind kind =
      watched.needs_barrier && pass_barrier_ != nullptr ? QueryKind::strict : QueryKind::ordinary;
  WatchedQueryResponse answer{
      QFS_CO_TRY(co_await handle_request(peer, std::move(watched.request), kind))};
  answer.watches = subscriptions_.watch_response(peer, watched.subscription, answer.response);
  co_return answer;
}

Task<Result<QueryResponse>> QueryService::answer_request(const PeerIdentity& peer,
                                                         QueryRequest& request, QueryKind kind) {
  QFS_CO_TRY(admission_.check_capacity(peer));
  AdmissionQueue::Ticket ticket(admission_, peer);
  co_await ticket;
  // A node forwards a request to which it has already applied the client's credential.
  if (!kNodeRoles.contains(peer.role)) {
    apply_credential(peer, request.caller);
    request.claim.owner = fs::compute_owner(peer);
  }
  request.caller.is_old_release |= peer.wire_version < kCaseFoldingWireVersion;
  QFS_CO_TRY(authorize_query(peer, request));
  if (kind == QueryKind::strict) QFS_CO_TRY(co_await pass_barrier_());
  QFS_CO_TRY(co_await wait_until_readable_(request));
  has_caught_up_ |= !request.is_offline;
  QFS_CO_TRY(co_await revocations_.check_peer(peer));
  if (peer.confinement) QFS_CO_TRY(co_await extents_.check_confinement_support(peer));
  Result<QueryResponse> response = co_await executor_.run_query(request);

  if (response) {
    if (kind != QueryKind::internal && has_extents(*response)) {
      QFS_CO_TRY(co_await extents_.prepare_extents(peer, request.query, *response));
    }
    response->is_congested = ticket.is_congested();
    response->is_root_allowed = !request.caller.is_squashed;
  }
  co_return response;
}

}  // namespace quorumfs::node
