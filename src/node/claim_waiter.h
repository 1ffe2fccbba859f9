#pragma once

#include <map>

#include "base/task_scope.h"
#include "fs/schema/claims.h"
#include "fs/schema/source_opener.h"
#include "protocol/rpc_channel.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Tells a master when claims are ready: when each node that grants windows has confirmed them, or
// its windows have ended. All requests that wait share the next round of confirmations.
class ClaimWaiter {
 public:
  ClaimWaiter(Runtime& runtime, Network& network, fs::SourceOpener open_source,
              replication::ChangeFeed& feed);

  // The claims up to this txid are ready.
  Txid get_ready_txid() const { return ready_txid_; }

  // `txid` is committed. Returns false at `deadline`.
  Task<bool> wait_until_ready(Txid txid, MonotonicTime deadline);

  // Returns the nodes of the newest applied transaction.
  Task<Result<std::vector<fs::WindowNodeRecord>>> list_nodes();

  Task<Result<ClaimConfirmation>> ask_node(WindowNode node, Txid txid, Duration timeout);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<> start_rounds();
  Task<> run_round(Txid txid);
  Task<> wait_for_node(WindowNode node, Txid txid);

  Runtime& runtime_;
  Network& network_;
  const fs::SourceOpener open_source_;
  replication::ChangeFeed& feed_;
  std::map<uint64_t, std::shared_ptr<RpcChannel>> channels_;  // By instance.
  Txid requested_txid_ = 0;
  Txid ready_txid_ = 0;
  uint64_t wait_count_ = 0;
  uint64_t full_wait_count_ = 0;
  Notifier round_requested_;
  Notifier round_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
