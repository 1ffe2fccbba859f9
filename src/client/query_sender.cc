#include "client/query_sender.h"

#include "client/routed_call.h"

namespace quorumfs::client {

Task<Result<QueryResponse>> QuerySender::send_query(QueryRequest request, Destination destination) {
  const Semaphore::Permit permit = co_await call_slots_.acquire();
  request.minimum_txid = std::max({request.minimum_txid, request.view_txid, observed_txid_});
  // A retained view exists on one node only.
  auto response = co_await call_cluster(
      router_, request, {.destination = destination, .is_balanced = !request.retains_view});
  if (response) observe_txid(response->txid);
  co_return response;
}

}  // namespace quorumfs::client
