#include "client/view/query_sender.h"

#include "client/routing/peer_version.h"
#include "client/routing/query_answer.h"
#include "client/routing/query_copy.h"
#include "client/view/subscription.h"

namespace quorumfs::client {
namespace {

constexpr Duration kSearchTimeout = 1s;  // For each node. A retained view lasts 5 s.

// A master that cannot decode the query has recorded no Replacement.
Task<Result<QueryResponse>> request_replacements(RpcChannel& channel, const QueryRequest& request) {
  const uint32_t version = QFS_CO_TRY(co_await fetch_peer_version(channel));
  if (version < kReplacementWireVersion) {
    co_return QueryResponse{.answer = QueryAnswer(std::vector<Replacement>())};
  }
  co_return co_await channel.call(request, RoutedCall::kCopyTimeout);
}

Task<Result<QueryResponse>> request_answer_from_version(RpcChannel& channel,
                                                        const QueryRequest& request,
                                                        bool needs_barrier, uint32_t min_version) {
  const uint32_t version = QFS_CO_TRY(co_await fetch_peer_version(channel));
  if (version >= min_version) co_return co_await request_answer(channel, request, needs_barrier);
  co_return QueryResponse{
      .answer = make_error(ErrorCode::not_supported,
                           "the node runs an older release: wire_version={} required_version={}",
                           version, min_version)};
}

// Load makes a client change its node, and a cache its upstream, while the first still has the
// view.
Task<std::optional<QueryResponse>> search_retained_view(Router& router,
                                                        const QueryRequest& request) {
  // The ranking can change during a call.
  for (NodeLink* link : std::vector(router.get_links(Destination::reader))) {
    if (link->is_silent() || link->get_node().role == NodeRole::cache) continue;
    const NodeLink::ChannelUse channel(link->get_control_channel());
    auto response = co_await channel.get_rpc().call(request, kSearchTimeout);
    if (response) co_return std::move(*response);
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<QueryResponse>> QuerySender::send_query(QueryRequest request, Destination destination,
                                                    Subscription* subscription) {
  CallWindow::Slot slot(destination == Destination::master ? master_window_ : reader_window_);
  co_await slot;
  request.is_offline = router_.is_offline();
  // Nothing invalidates what an offline client has read, and its node may apply more transactions.
  if (request.view_txid == 0) request.view_txid = offline_txid_;
  if (get_session_id_) request.claim.session = get_session_id_();
  const auto* batch = std::get_if<query::FetchInodes>(&request.query);
  const bool is_bulk = batch != nullptr && (batch->includes_data || !batch->files.empty());
  const bool needs_barrier = !request.is_lagging && !request.is_leased && !request.is_offline;
  RequestClass request_class = is_bulk ? RequestClass::bulk_read : RequestClass::query;
  if (needs_barrier && !is_bulk && !router_.get_links(destination)[0]->is_master()) {
    request_class = RequestClass::barrier_query;
  }
  // A retained view exists on one node only.
  auto response = co_await route_call<QueryResponse>(
      router_,
      {.destination = destination,
       .request_class = request_class,
       .is_balanced = !request.retains_view,
       .slot = &slot},
      [&, min_version = get_min_wire_version(request.query)](RpcChannel& channel) {
        if (subscription != nullptr && subscription->has_reports_on(channel)) {
          return subscription->send_watched_query(channel, request, needs_barrier);
        }
        if (min_version == 0) return request_answer(channel, request, needs_barrier);
        return request_answer_from_version(channel, request, needs_barrier, min_version);
      });
  slot.record_result(response);
  if (response) router_.enable_read_nodes();
  if (request.is_lagging && request.retains_view && request.view_txid != 0 &&
      response.has_error(ErrorCode::txid_not_covered)) {
    if (auto answer = co_await search_retained_view(router_, request))
      response = std::move(*answer);
  }
  if (request.is_offline && request.view_txid == 0 && response) {
    if (offline_txid_ == 0) offline_txid_ = response->txid;
    if (offline_txid_ != response->txid) co_return ErrorCode::txid_not_covered;
  }
  co_return response;
}

Task<Result<ReplacementList>> QuerySender::list_replacements(query::ListReplacements query) {
  QueryRequest request{.query = query};
  if (get_session_id_) request.claim.session = get_session_id_();
  auto response = co_await route_call<QueryResponse>(
      router_, {.is_balanced = true},
      [&request](RpcChannel& channel) { return request_replacements(channel, request); });
  ReplacementList list{.txid = response ? response->txid : 0};
  list.replacements = QFS_CO_TRY(take_answer<std::vector<Replacement>>(std::move(response)));
  std::erase_if(list.replacements, [&](const Replacement& change) {
    return change.session != SessionId{} &&
           (change.session == request.claim.session ||
            std::ranges::count(ended_sessions_, change.session) > 0);
  });
  co_return list;
}

}  // namespace quorumfs::client
