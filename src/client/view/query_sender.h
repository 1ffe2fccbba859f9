#pragma once

#include <functional>

#include "client/routing/call_window.h"
#include "client/routing/router.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

// Sends queries within the windows that congested nodes allow.
class QuerySender {
 public:
  explicit QuerySender(Router& router) : router_(router) {}

  Task<Result<QueryResponse>> send_query(QueryRequest request, Destination destination);

  // Later queries name the session, whose descriptors outlast a change of a file's permissions.
  void set_session_source(std::function<SessionId()> source) {
    get_session_id_ = std::move(source);
  }

 private:
  Router& router_;
  CallWindow master_window_{router_.get_runtime()};
  CallWindow reader_window_{router_.get_runtime()};
  std::function<SessionId()> get_session_id_;
};

}  // namespace quorumfs::client
