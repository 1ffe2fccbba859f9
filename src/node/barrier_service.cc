#include "node/barrier_service.h"

namespace quorumfs::node {

BarrierService::BarrierService(RpcServer& server, const replication::ChangeFeed& feed,
                               std::function<Task<Status>()> pass_barrier,
                               std::function<void(ReadBarrierRequest)> propose)
    : feed_(feed), pass_barrier_(std::move(pass_barrier)), propose_(std::move(propose)) {
  server.add_request_handler<ReadBarrierRequest>(
      kNodeRoles, std::bind_front(&BarrierService::handle_request, this));
}

void BarrierService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("read_barriers_total", request_count_);
}

Task<Result<BarrierPosition>> BarrierService::handle_request(const PeerIdentity& peer,
                                                             ReadBarrierRequest request) {
  ++request_count_;
  if (const std::optional<WindowNode>& node = request.registration) {
    if (node->node.name != peer.name || node->window_length <= 0s ||
        node->window_length > kMaxWindowLength) {
      co_return make_error(ErrorCode::invalid_argument,
                           "invalid registration: peer={} window_length={}s", peer.name,
                           to_seconds(node->window_length));
    }
  }
  if (request.contended_inodes.size() > kMaxReleasedClaimCount) {
    co_return make_error(ErrorCode::invalid_argument,
                         "too many contended inodes: count={} limit={}",
                         request.contended_inodes.size(), kMaxReleasedClaimCount);
  }
  propose_(std::move(request));
  QFS_CO_TRY(co_await pass_barrier_());
  co_return BarrierPosition{feed_.get_txid(), feed_.get_root_digest()};
}

}  // namespace quorumfs::node
