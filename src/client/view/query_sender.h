#pragma once

#include <functional>

#include "client/routing/call_window.h"
#include "client/routing/router.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

struct ReplacementList {
  Txid txid = 0;  // Of the answer.
  std::vector<Replacement> replacements;
};

class Subscription;

// Sends queries within the windows that congested nodes allow.
class QuerySender {
 public:
  explicit QuerySender(Router& router) : router_(router) {}

  // With a `subscription`, its node also watches the inodes of the response.
  Task<Result<QueryResponse>> send_query(QueryRequest request, Destination destination,
                                         Subscription* subscription = nullptr);

  // Later queries name the session, whose descriptors outlast a change of a file's permissions.
  void set_session_source(std::function<SessionId()> source) {
    get_session_id_ = std::move(source);
  }

  void record_ended_session(SessionId session) { ended_sessions_.push_back(session); }

  // Asks a master for the Replacements of a file that no session of this client has made.
  Task<Result<ReplacementList>> list_replacements(query::ListReplacements query);

 private:
  Router& router_;
  CallWindow master_window_{router_.get_runtime()};
  CallWindow reader_window_{router_.get_runtime()};
  std::function<SessionId()> get_session_id_;
  std::vector<SessionId> ended_sessions_;
  Txid offline_txid_ = 0;  // The only one that an offline client shows: that of its first response.
};

}  // namespace quorumfs::client
