// The calls of Client that compare a file with a local copy.
#include "chunk/chunk_codec.h"
#include "client/client.h"
#include "client/client_components.h"
#include "client/routing/peer_version.h"

namespace quorumfs::client {
namespace {

// Returns nullopt if the node cannot decode the request.
template <typename Request>
Task<Result<std::optional<typename Request::Response>>> send_if_supported(RpcChannel& channel,
                                                                          const Request& request) {
  std::optional<typename Request::Response> response;
  if (QFS_CO_TRY(co_await fetch_peer_version(channel)) >= kPieceWireVersion)
    response = QFS_CO_TRY(co_await channel.call(request, RoutedCall::kCopyTimeout));
  co_return response;
}

template <typename Request>
Task<Result<typename Request::Response>> call_chunk_holder(Router& router, const Request& request) {
  using Response = typename Request::Response;
  std::optional<Response> response = QFS_CO_TRY(co_await route_call<std::optional<Response>>(
      router, {Destination::chunk_holder, RequestClass::bulk_read},
      [&request](RpcChannel& channel) { return send_if_supported(channel, request); }));
  if (!response) co_return ErrorCode::not_supported;
  co_return std::move(*response);
}

}  // namespace

Task<Result<std::vector<Piece>>> Client::hash_pieces(HashPiecesRequest request) {
  request.file.minimum_txid = get_observed_txid();
  co_return co_await call_chunk_holder(components_->router, request);
}

Task<Result<Buffer>> Client::read_ranges(ReadRangesRequest request) {
  request.file.minimum_txid = get_observed_txid();
  const Buffer encoded = QFS_CO_TRY(co_await call_chunk_holder(components_->router, request));
  Buffer bytes = QFS_CO_TRY(chunk::decode_chunk(encoded));
  uint64_t expected_size = 0;
  for (const FileRange& range : request.ranges) expected_size += range.size;
  QFS_CO_TRY(chunk::check_size(expected_size, bytes.size()));
  co_return bytes;
}

}  // namespace quorumfs::client
