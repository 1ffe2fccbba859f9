#include "client/view/query_sender.h"

#include "client/routing/routed_call.h"

namespace quorumfs::client {

Task<Result<QueryResponse>> QuerySender::send_query(QueryRequest request, Destination destination) {
  CallWindow::Slot slot(destination == Destination::master ? master_window_ : reader_window_);
  co_await slot;
  request.is_offline = router_.is_offline();
  if (get_session_id_) request.claim.session = get_session_id_();
  const auto* batch = std::get_if<query::FetchInodes>(&request.query);
  const bool is_bulk = batch != nullptr && (batch->includes_data || !batch->files.empty());
  // A retained view exists on one node only.
  auto response = co_await call_cluster(
      router_, request,
      {.destination = destination,
       .request_class = is_bulk ? RequestClass::bulk_read : RequestClass::query,
       .is_balanced = !request.retains_view,
       .slot = &slot});
  slot.record_result(response);
  co_return response;
}

}  // namespace quorumfs::client
