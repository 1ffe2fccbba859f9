#include "client/view/query_sender.h"

#include "client/routing/routed_call.h"

namespace quorumfs::client {

Task<Result<QueryResponse>> QuerySender::send_query(QueryRequest request, Destination destination) {
  CallWindow::Slot slot(destination == Destination::master ? master_window_ : reader_window_);
  co_await slot;
  request.minimum_txid = std::max({request.minimum_txid, request.view_txid, observed_txid_});
  request.is_offline = router_.is_offline();
  request.summary_after_txid = get_summary_after_txid();
  if (get_session_id_) request.claim.session = get_session_id_();
  if (request.view_txid == 0 && request.change_check.inodes.empty() &&
      watched_files_.get_file_count() <= kMaxCheckedInodeCount) {
    std::vector<ChangeCheck> checks = watched_files_.make_checks();
    if (!checks.empty()) request.change_check = std::move(checks.front());
  }
  // A retained view exists on one node only.
  auto response = co_await call_cluster(
      router_, request,
      {.destination = destination, .is_balanced = !request.retains_view, .slot = &slot});
  slot.record_result(response);
  if (response) {
    observe_txid(response->txid);
    record_summary(response->change_summary);
    watched_files_.record_response(request.change_check, *response);
  }
  co_return response;
}

void QuerySender::record_summary(const std::optional<ChangeSummary>& summary) {
  if (!summary) return;
  recent_changes_.add_summary(*summary);
  watched_files_.advance_unchanged_files();
}

Task<Status> QuerySender::check_watched_files() {
  const Txid txid = observed_txid_;
  while (!watched_files_.are_all_checked(txid)) {
    if (!std::exchange(is_checking_, true)) tasks_.spawn(send_all_checks());
    co_await check_finished_.wait();
    if (!check_status_) co_return check_status_;
  }
  co_return {};
}

Task<> QuerySender::send_all_checks() {
  std::vector<Task<Status>> calls;
  for (ChangeCheck& check : watched_files_.make_checks()) {
    calls.push_back(send_check(std::move(check)));
  }
  check_status_ = co_await run_concurrently(std::move(calls));
  is_checking_ = false;
  check_finished_.notify_all();
}

Task<Status> QuerySender::send_check(ChangeCheck check) {
  QFS_CO_TRY(
      co_await send_query({.query = query::GetAttributes{}, .change_check = std::move(check)}));
  co_return {};
}

}  // namespace quorumfs::client
