#pragma once

#include "base/semaphore.h"
#include "client/router.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

// Sends queries so that the client's view never goes backward, whichever node answers.
class QuerySender {
 public:
  explicit QuerySender(Router& router) : router_(router) {}

  Task<Result<QueryResponse>> send_query(QueryRequest request,
                                         Destination destination = Destination::reader);

  // Makes later queries show `txid` or a newer transaction.
  void observe_txid(Txid txid) { observed_txid_ = std::max(observed_txid_, txid); }
  Txid get_observed_txid() const { return observed_txid_; }

 private:
  Router& router_;
  Semaphore call_slots_{kMaxConcurrentCallCount};
  Txid observed_txid_ = 0;
};

}  // namespace quorumfs::client
