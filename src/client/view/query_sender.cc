#include "client/view/query_sender.h"

#include "client/routing/routed_call.h"

namespace quorumfs::client {

Task<Result<QueryResponse>> QuerySender::send_query(QueryRequest request, Destination destination) {
  CallWindow::Slot slot(destination == Destination::master ? master_window_ : reader_window_);
  co_await slot;
  request.is_offline = router_.is_offline();
  if (get_session_id_) request.claim.session = get_session_id_();
  // A retained view exists on one node only.
  auto response = co_await call_cluster(
      router_, request,
      {.destination = destination, .is_balanced = !request.retains_view, .slot = &slot});
  slot.record_result(response);
  co_return response;
}

}  // namespace quorumfs::client
