#include "node/barrier_service.h"

namespace quorumfs::node {

BarrierService::BarrierService(RpcServer& server, const replication::ChangeFeed& feed,
                               std::function<Task<Status>()> pass_barrier)
    : feed_(feed), pass_barrier_(std::move(pass_barrier)) {
  server.add_request_handler<ReadBarrierRequest>(
      kNodeRoles, [this](const PeerIdentity&, ReadBarrierRequest) { return handle_request(); });
}

void BarrierService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("read_barriers_total", request_count_);
}

Task<Result<BarrierPosition>> BarrierService::handle_request() {
  ++request_count_;
  QFS_CO_TRY(co_await pass_barrier_());
  co_return BarrierPosition{feed_.get_txid(), feed_.get_root_digest()};
}

}  // namespace quorumfs::node
