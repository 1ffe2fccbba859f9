#pragma once

#include <absl/container/node_hash_map.h>

#include "btree/tree.h"
#include "protocol/client_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Serves WaitForRecallsRequest on a master.
class RecallService {
 public:
  RecallService(Runtime& runtime, RpcServer& server, btree::Tree& tree);

  // Call it after the tree has applied a transaction that recalls leases of `sessions`.
  void notify_sessions(const std::vector<SessionId>& sessions);

 private:
  struct SessionWaiters {
    size_t request_count = 0;
    Txid last_recall_txid = 0;
    Notifier lease_recalled;
  };

  Task<Result<LeaseRecalls>> handle_request(WaitForRecallsRequest request, uint64_t owner);
  // Fails with `unauthorized` unless the session is that of the credential `owner`.
  Task<Result<LeaseRecalls>> read_recalls(SessionId session, uint64_t owner);

  Runtime& runtime_;
  btree::Tree& tree_;
  absl::node_hash_map<SessionId, SessionWaiters> waiters_;
};

}  // namespace quorumfs::node
