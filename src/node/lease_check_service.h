#pragma once

#include "btree/record_source.h"
#include "protocol/admin_messages.h"
#include "protocol/barrier_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Serves CheckLeasesRequest on a master, a slave or a cache. Like a renewal, it needs no admission.
class LeaseCheckService {
 public:
  using OpenSource = std::function<std::unique_ptr<btree::RecordSource>()>;

  LeaseCheckService(RpcServer& server, std::function<Task<Status>()> pass_barrier,
                    OpenSource open_source);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Result<LeaseCheck>> handle_request(SessionId session, std::optional<uint64_t> owner);

  const std::function<Task<Status>()> pass_barrier_;
  const OpenSource open_source_;
  uint64_t request_count_ = 0;
};

}  // namespace quorumfs::node
