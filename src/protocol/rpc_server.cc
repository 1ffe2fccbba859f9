#include "protocol/rpc_server.h"

#include "base/log.h"
#include "io/process_identity.h"
#include "protocol/client_messages.h"
#include "protocol/history_message.h"
#include "protocol/progress_message.h"
#include "protocol/subscription_messages.h"

namespace quorumfs {
namespace {

// Limits of one connection.
constexpr size_t kMaxCallCount = 4096;
constexpr size_t kMaxRequestBytes = 64 * kMiB;
constexpr size_t kMaxUnsentBytes = 64 * kMiB;

constexpr Duration kDrainPollInterval = 1ms;
constexpr Duration kHistoryMessageInterval = 100ms;

// The interval is a fraction of the request's wait, so it adds little to the latency after a stall.
constexpr int kReportsPerWait = 8;
constexpr Duration kMinReportInterval = 15ms;
constexpr Duration kMaxReportInterval = 500ms;

// An operator must reach every node, whichever history it has.
bool is_independent_of_history(MessageType type) {
  return type == PingRequest::kType || type == GetStatusRequest::kType ||
         type == GetTopologyRequest::kType;
}

bool names_inodes(MessageType type) {
  return type == MutateRequest::kType || type == QueryRequest::kType ||
         type == UpdateSubscriptionRequest::kType;
}

}  // namespace

struct RpcServer::ServerConnection {
  bool is_over_limit() const {
    return call_count >= kMaxCallCount || request_bytes >= kMaxRequestBytes ||
           transport->get_queued_size() >= kMaxUnsentBytes;
  }

  void send_error(uint64_t call_id, Error error) const {
    if (call_id == 0) return;
    transport->send_frame(encode_frame(network, {}, call_id, Status(std::move(error))));
  }

  // Fails if the peer has seen transactions that are not in this node's history, or if a master
  // cannot tell that yet.
  Status check_history(MessageType type) {
    if (shares_history || is_independent_of_history(type)) return {};
    ProcessIdentity& identity = network.get_process_identity();
    const VolumeHistory& history = identity.get_history();
    const HistoryMatch match = history.match_position(peer_position);
    if (match == HistoryMatch::different) {
      const Error error = make_error(
          ErrorCode::volume_mismatch,
          "it has another history of the volume, as after the masters were restored from "
          "backups: its_txid={}",
          peer_position.txid);
      identity.record_refusal(peer, error, runtime.get_time());
      return make_error(error.code, "the node refuses {}: {}", peer.name, error.message);
    }
    if (match == HistoryMatch::unknown_term && identity.is_master() && history.is_complete() &&
        names_inodes(type)) {
      return make_error(ErrorCode::unavailable, "the master is behind: txid={} minimum_txid={}",
                        history.get_position().txid, peer_position.term_start.txid);
    }
    shares_history = match == HistoryMatch::same;
    return {};
  }

  void send_history_position() {
    if (!shares_history || peer.role == CredentialRole::master) return;
    const HistoryPosition position = network.get_process_identity().get_history().get_position();
    if (position.txid == sent_position.txid || (position.term_start == sent_position.term_start &&
                                                runtime.get_time() < next_position_time)) {
      return;
    }
    sent_position = position;
    next_position_time = runtime.get_time() + kHistoryMessageInterval;
    transport->send_frame(
        encode_frame(network, HistoryMessage::kType, 0, HistoryMessage{position}));
  }

  void send_progress(const ProgressMessage& progress) const {
    if (is_closed || peer.wire_version < kProgressWireVersion) return;
    transport->send_frame(encode_frame(network, ProgressMessage::kType, 0, progress));
  }

  void mark_closed() {
    is_closed = true;
    state_changed.notify_all();
  }

  Runtime& runtime;
  const Network& network;
  PeerIdentity peer;
  std::unique_ptr<Connection> transport;
  PeerActivity& activity;
  bool has_versions = false;
  MonotonicTime next_report_time;  // The last report of a queue covers the time until then.
  bool is_closed = false;
  HistoryPosition peer_position;
  bool shares_history = false;  // This node's history includes `peer_position`.
  HistoryPosition sent_position;
  MonotonicTime next_position_time;
  size_t call_count = 0;
  size_t request_bytes = 0;
  Notifier state_changed;
};

RpcServer::RpcServer(Runtime& runtime, Network& network) : runtime_(runtime), network_(network) {
  add_request_handler<GetPeerActivityRequest>(
      kAdminRoles,
      [this](const PeerIdentity&, GetPeerActivityRequest) { return list_peer_activity(); });
  add_request_handler<PingRequest>(
      kAllCredentials, [](const PeerIdentity&, PingRequest) -> Task<Result<EmptyResponse>> {
        co_return EmptyResponse{};
      });
}

RpcServer::~RpcServer() = default;

Status RpcServer::listen(const std::string& address) {
  listener_ = QFS_TRY(network_.listen(address, [this](std::unique_ptr<Connection> transport) {
    tasks_.spawn(serve_connection(std::move(transport)));
  }));
  return {};
}

void RpcServer::stop() {
  listener_.reset();
  tasks_.cancel_all();
  peer_activity_.clear();
  open_connections_.clear();
}

Task<> RpcServer::report_queue_progress(const PeerIdentity& peer,
                                        std::function<MonotonicTime()> get_stall_time) {
  const MonotonicTime start_time = runtime_.get_time();
  for (Duration interval = kMinReportInterval;;) {
    const MonotonicTime previous_time = runtime_.get_time();
    co_await runtime_.sleep_for(interval);
    const auto entry = open_connections_.find(&peer);
    if (entry == open_connections_.end()) co_return;
    ServerConnection& connection = *entry->second;
    const MonotonicTime now = runtime_.get_time();
    interval =
        std::clamp((now - start_time) / kReportsPerWait, kMinReportInterval, kMaxReportInterval);
    if (now + interval / 2 < connection.next_report_time || get_stall_time() <= previous_time)
      continue;
    connection.next_report_time = now + interval;
    connection.send_progress({ProgressKind::queue, 3 * interval});
  }
}

const PeerIdentity& RpcServer::get_peer(const ServerConnection& connection) {
  return connection.peer;
}

const PeerIdentity& RpcServer::begin_call(ServerConnection& connection, size_t request_size) {
  ++connection.call_count;
  connection.request_bytes += request_size;
  return connection.peer;
}

void RpcServer::send_partial_response(ServerConnection& connection, BufferChain response) {
  if (connection.is_closed || connection.transport->get_queued_size() >= kMaxUnsentBytes) return;
  connection.activity.response_bytes += get_total_size(response);
  connection.transport->send_frame(std::move(response));
}

void RpcServer::finish_call(ServerConnection& connection, uint64_t call_id, size_t request_size,
                            BufferChain response) {
  --connection.call_count;
  connection.request_bytes -= request_size;
  if (connection.is_closed) return connection.state_changed.notify_all();
  const size_t size = get_total_size(response);
  connection.activity.response_bytes += size;
  if (size > kMaxFrameSize) {
    return connection.send_error(
        call_id, make_error(ErrorCode::value_too_large, "response too large: size={} max_size={}",
                            size, kMaxFrameSize));
  }
  if (call_id == 0) return;
  connection.send_history_position();
  connection.transport->send_frame(std::move(response));
}

void RpcServer::add_route(MessageType type, const std::type_info& cpp_type, RoleSet roles,
                          Dispatcher dispatch) {
  const bool is_new =
      routes_.emplace(type, std::make_unique<Route>(cpp_type, roles, std::move(dispatch))).second;
  QFS_ASSERT(is_new, "duplicate handler: message_type={}", type);
}

Task<> RpcServer::serve_connection(std::unique_ptr<Connection> transport) {
  PeerIdentity peer = transport->get_peer();
  peer.connection_number = ++last_connection_number_;
  const auto activity =
      peer_activity_.try_emplace({peer.name, peer.host}, peer.name, peer.host, peer.role).first;
  ServerConnection connection{.runtime = runtime_,
                              .network = network_,
                              .peer = peer,
                              .transport = std::move(transport),
                              .activity = activity->second};
  ++connection.activity.connection_count;
  open_connections_.emplace(&connection.peer, &connection);
  connection.transport->start_receiving({
      .on_frame =
          [this, &connection](const Buffer& frame) {
            if (connection.is_closed) return;
            if (const Status status = dispatch_frame(connection, frame); !status) {
              QFS_LOG(warning, "closing connection: peer={}: {}", connection.peer.name,
                      status.error());
              connection.mark_closed();
            } else if (connection.is_over_limit()) {
              connection.state_changed.notify_all();
            }
          },
      .on_close = [&connection](const Error&) { connection.mark_closed(); },
      .on_partial_frame =
          [&connection](Duration time_per_mebibyte) {
            connection.send_progress({ProgressKind::transfer, time_per_mebibyte});
          },
  });
  connection.transport->send_frame({encode_to_buffer(kWireVersions)});

  while (!connection.is_closed) {
    const bool is_paused = connection.is_over_limit();
    connection.transport->set_receiving_paused(is_paused);
    if (is_paused) {
      co_await runtime_.sleep_for(kDrainPollInterval);
    } else {
      co_await connection.state_changed.wait();
    }
  }
  open_connections_.erase(&connection.peer);
  connection.transport.reset();
  while (connection.call_count > 0) co_await connection.state_changed.wait();
  if (--connection.activity.connection_count == 0) peer_activity_.erase(activity);
}

Status RpcServer::dispatch_frame(ServerConnection& connection, const Buffer& frame) {
  if (!std::exchange(connection.has_versions, true)) {
    // check_peer_versions has logged a mismatch, and the peer repeats its attempt.
    Status status = check_peer_versions(runtime_, network_, connection.peer, frame);
    if (status) connection.peer.wire_version = decode<VersionRange>(frame)->maximum;
    if (!status.has_error(ErrorCode::version_mismatch)) return status;
    connection.mark_closed();
    return {};
  }

  Decoder decoder(frame);
  const auto header = decoder.read_value<FrameHeader>();
  if (decoder.has_failed()) return decoder.check_complete();

  if (header.type == HistoryMessage::kType) {
    connection.peer_position = decoder.read_value<HistoryMessage>().position;
    connection.shares_history = false;
    return decoder.check_complete();
  }

  ++connection.activity.request_count;
  connection.activity.request_bytes += frame.size();
  if (Status status = network_.check_not_revoked(connection.peer); !status) {
    connection.send_error(header.call_id, std::move(status.error()));
    return {};
  }

  if (const Status status = check_sender(runtime_, network_, connection.peer, header); !status) {
    connection.send_error(header.call_id, make_error(status.error().code, "the node refuses {}: {}",
                                                     connection.peer.name, status.error().message));
    return {};
  }

  if (Status status = connection.check_history(header.type); !status) {
    connection.send_error(header.call_id, std::move(status.error()));
    return {};
  }

  const auto route = routes_.find(header.type);
  if (route == routes_.end()) {
    connection.send_error(
        header.call_id,
        make_error(ErrorCode::unavailable, "this node does not serve the request: message_type={}",
                   header.type));
    return {};
  }
  if (!route->second->roles.admits_peer(connection.peer)) {
    connection.send_error(
        header.call_id,
        make_error(
            ErrorCode::unauthorized,
            "the credential's role does not allow the request: credential={} message_type={}",
            connection.peer.name, header.type));
    return {};
  }
  message_counts_.count_type(route->second->cpp_type);
  return route->second->dispatch(connection, header.call_id, decoder);
}

Task<Result<std::vector<PeerActivity>>> RpcServer::list_peer_activity() const {
  std::vector<PeerActivity> peers;
  peers.reserve(peer_activity_.size());
  for (const auto& [key, activity] : peer_activity_) peers.push_back(activity);
  co_return peers;
}

}  // namespace quorumfs
