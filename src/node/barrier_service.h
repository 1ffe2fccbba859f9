#pragma once

#include "protocol/barrier_messages.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Serves ReadBarrierRequest on a master. A read node has at most one in flight there, so it needs
// no admission.
class BarrierService {
 public:
  BarrierService(RpcServer& server, const replication::ChangeFeed& feed,
                 std::function<Task<Status>()> pass_barrier,
                 std::function<void(ReadBarrierRequest)> propose);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Result<BarrierPosition>> handle_request(const PeerIdentity& peer,
                                               ReadBarrierRequest request);

  const replication::ChangeFeed& feed_;
  const std::function<Task<Status>()> pass_barrier_;
  const std::function<void(ReadBarrierRequest)> propose_;
  uint64_t request_count_ = 0;
};

}  // namespace quorumfs::node
