#include "client/leases/lease_check.h"

#include "client/routing/peer_version.h"

namespace quorumfs::client {
namespace {

Task<Result<LeaseCheck>> request_check(RpcChannel& channel, SessionId session) {
  if (QFS_CO_TRY(co_await fetch_peer_version(channel)) < kBarrierWireVersion)
    co_return LeaseCheck();
  co_return co_await channel.call(CheckLeasesRequest{session}, RoutedCall::kCopyTimeout);
}

}  // namespace

Task<Result<LeaseCheck>> check_leases(Router& router, SessionId session) {
  return route_call<LeaseCheck>(
      router,
      {.destination = Destination::strict_reader, .request_class = RequestClass::barrier_query},
      [session](RpcChannel& channel) { return request_check(channel, session); });
}

}  // namespace quorumfs::client
