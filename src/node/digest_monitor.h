#pragma once

#include <deque>

#include "node/peer_channels.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Compares this master's root digest with the other masters' at the same txid, once a second, so
// that a fork cannot stay unnoticed.
class DigestMonitor {
 public:
  // Calls `report_fork` if a majority of the masters agrees on another digest.
  DigestMonitor(Runtime& runtime, RpcServer& server, PeerChannels& peers,
                std::function<void(const Error&)> report_fork);

  // Call it whenever the tree has changed.
  void record_digest(Txid txid, Digest digest);

  // Fails unless a majority, this master included, confirms the newest digest within a few
  // attempts.
  Task<Status> confirm_digest();

 private:
  Task<Status> compare_digests();
  Task<Result<Digest>> wait_for_digest(Txid txid);
  Task<> compare_periodically();

  Runtime& runtime_;
  PeerChannels& peers_;
  const std::function<void(const Error&)> report_fork_;
  std::deque<Digest> digests_;  // Of consecutive transactions, up to `last_txid_`.
  Txid last_txid_ = 0;
  Notifier digest_recorded_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
