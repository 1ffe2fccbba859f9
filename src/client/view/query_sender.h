#pragma once

#include <functional>

#include "client/routing/call_window.h"
#include "client/routing/router.h"
#include "client/view/watched_files.h"

namespace quorumfs::client {

// Sends queries so that the client's view never goes backward, whichever node answers.
class QuerySender {
 public:
  explicit QuerySender(Router& router) : router_(router) {}

  Task<Result<QueryResponse>> send_query(QueryRequest request,
                                         Destination destination = Destination::reader);

  // Later queries name the session, whose descriptors outlast a change of a file's permissions.
  void set_session_source(std::function<SessionId()> source) {
    get_session_id_ = std::move(source);
  }

  // Makes later queries show `txid` or a newer transaction.
  void observe_txid(Txid txid) { observed_txid_ = std::max(observed_txid_, txid); }
  Txid get_observed_txid() const { return observed_txid_; }

  // From now on, requests ask for the changes after the observed txid.
  void enable_summaries() { requests_summaries_ = true; }
  Txid get_summary_after_txid() const { return requests_summaries_ ? observed_txid_ : 0; }
  void record_summary(const std::optional<ChangeSummary>& summary);
  const RecentChanges& get_recent_changes() const { return recent_changes_; }

  // Each query of the newest tree checks these files, if there are at most kMaxCheckedInodeCount.
  WatchedFiles& get_watched_files() { return watched_files_; }

  // Checks the watched files up to the observed txid. Sends nothing if queries have done so.
  Task<Status> check_watched_files();

 private:
  Task<> send_all_checks();
  Task<Status> send_check(ChangeCheck check);

  Router& router_;
  CallWindow master_window_{router_.get_runtime()};
  CallWindow reader_window_{router_.get_runtime()};
  std::function<SessionId()> get_session_id_;
  Txid observed_txid_ = 0;
  bool requests_summaries_ = false;
  RecentChanges recent_changes_;
  WatchedFiles watched_files_{recent_changes_};
  bool is_checking_ = false;
  Status check_status_;  // Of the last send_all_checks.
  Notifier check_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
