#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <initializer_list>
#include <map>

#include "base/ids.h"
#include "base/task_scope.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/admin_messages.h"
#include "protocol/request_counts.h"
#include "protocol/rpc_frame.h"

namespace quorumfs {

// It admits no confined credential, unless it says so.
class RoleSet {
 public:
  constexpr RoleSet(std::initializer_list<CredentialRole> roles) {
    for (const CredentialRole role : roles) bits_ |= 1U << to_underlying(role);
  }
  constexpr bool contains(CredentialRole role) const {
    return ((bits_ >> to_underlying(role)) & 1) != 0;
  }
  constexpr RoleSet with_confined_credentials() const {
    RoleSet roles = *this;
    roles.admits_confined_credentials_ = true;
    return roles;
  }
  bool admits_peer(const PeerIdentity& peer) const {
    return contains(peer.role) && (admits_confined_credentials_ || !peer.confinement);
  }

 private:
  uint32_t bits_ = 0;
  bool admits_confined_credentials_ = false;
};

constexpr RoleSet kMasterRoles{CredentialRole::master};
constexpr RoleSet kNodeRoles{CredentialRole::master, CredentialRole::read_node};
constexpr RoleSet kAdminRoles{CredentialRole::admin};
constexpr RoleSet kNodeAndAdminRoles{CredentialRole::master, CredentialRole::read_node,
                                     CredentialRole::admin};
constexpr RoleSet kAllRoles{CredentialRole::master, CredentialRole::read_node,
                            CredentialRole::admin, CredentialRole::read_write,
                            CredentialRole::read_only};
// Only for a request that concerns no file, or whose handler enforces PeerIdentity::confinement.
constexpr RoleSet kAllCredentials = kAllRoles.with_confined_credentials();

// Dispatches the requests of all connections to handlers, after checking the peer's role and stamp.
// A malformed frame closes its connection. A connection with too many requests in progress or too
// many unsent response bytes is not read until it has drained.
class RpcServer {
  struct ServerConnection;

 public:
  // Sends the partial responses of one call, until its handler returns. They are dropped if the
  // connection has closed or is over its limit of unsent bytes.
  template <typename Request>
  class PartialResponder {
   public:
    PartialResponder(Network& network, ServerConnection& connection, uint64_t call_id)
        : network_(&network), connection_(&connection), call_id_(call_id) {}

    void send_response(const typename Request::PartialResponse& response) const {
      send_partial_response(*connection_,
                            encode_frame(*network_, Request::kType, call_id_, response));
    }

   private:
    Network* network_;
    ServerConnection* connection_;
    uint64_t call_id_;
  };

  RpcServer(Runtime& runtime, Network& network);
  ~RpcServer();

  // Registers `Task<Result<Request::Response>> handler(const PeerIdentity&, Request)`. Handlers
  // start in arrival order and run concurrently, to completion even if their connection closes.
  // Each connection has one PeerIdentity, which outlives its tasks. A handler may take a
  // PartialResponder<Request> as its third argument.
  template <typename Request, typename Handler>
  void add_request_handler(RoleSet roles, Handler handler) {
    add_route(
        Request::kType, typeid(Request), roles,
        [this, handler = std::move(handler)](ServerConnection& connection, uint64_t call_id,
                                             Decoder& decoder) -> Status {
          const size_t size = decoder.get_remaining_size();
          auto request = decoder.read_value<Request>();
          QFS_TRY(decoder.check_complete());
          const PeerIdentity& peer = begin_call(connection, size);
          if constexpr (std::is_invocable_v<const Handler&, const PeerIdentity&, Request>) {
            tasks_.spawn(run_handler(connection, call_id, size, handler(peer, std::move(request))));
          } else {
            const PartialResponder<Request> responder(network_, connection, call_id);
            tasks_.spawn(run_handler(connection, call_id, size,
                                     handler(peer, std::move(request), responder)));
          }
          return {};
        });
  }

  // Like add_request_handler, for a response with records or file data. An error of the function
  // that set_recipient_check has installed replaces it.
  template <typename Request, typename Handler>
  void add_data_handler(RoleSet roles, Handler handler) {
    add_request_handler<Request>(
        roles,
        [this, handler = std::move(handler)](
            const PeerIdentity& peer, Request request) -> Task<Result<typename Request::Response>> {
          bool is_offline = false;
          if constexpr (requires { request.is_offline; }) is_offline = request.is_offline;
          auto response = co_await handler(peer, std::move(request));
          if (response && check_recipient_) QFS_CO_TRY(co_await check_recipient_(peer, is_offline));
          co_return response;
        });
  }

  using RecipientCheck = std::function<Task<Status>(const PeerIdentity&, bool is_offline)>;
  void set_recipient_check(RecipientCheck check) { check_recipient_ = std::move(check); }

  // Registers `void handler(const PeerIdentity&, Message)` for a one-way message. It runs as soon
  // as the frame is read.
  template <typename Message, typename Handler>
  void add_message_handler(RoleSet roles, Handler handler) {
    add_route(Message::kType, typeid(Message), roles,
              [handler = std::move(handler)](ServerConnection& connection, uint64_t,
                                             Decoder& decoder) -> Status {
                auto message = decoder.read_value<Message>();
                QFS_TRY(decoder.check_complete());
                handler(get_peer(connection), std::move(message));
                return {};
              });
  }

  // Spawn it in the handler of a request from `peer`, and cancel it when that request leaves its
  // queue. It tells the client not to time out or resend for as long as the queue moves.
  // `get_stall_time` returns the time from which the queue counts as stalled.
  Task<> report_queue_progress(const PeerIdentity& peer,
                               std::function<MonotonicTime()> get_stall_time);

  Network& get_network() const { return network_; }

  // A request that has no handler yet fails with `unavailable`.
  Status listen(const std::string& address);

  // Appends messages_KIND_total for each kind of message that has reached its handler.
  void append_metrics(std::vector<Metric>& metrics) const {
    message_counts_.append_metrics("messages", metrics);
  }

  // Closes all connections and cancels all handlers. Call it before destroying what they use.
  void stop();

 private:
  using Dispatcher = std::function<Status(ServerConnection&, uint64_t call_id, Decoder&)>;
  struct Route {
    const std::type_info& cpp_type;
    RoleSet roles;
    Dispatcher dispatch;
  };

  template <typename Response>
  Task<> run_handler(ServerConnection& connection, uint64_t call_id, size_t request_size,
                     Task<Response> task) {
    const Response response = co_await task;
    finish_call(connection, call_id, request_size, encode_frame(network_, {}, call_id, response));
  }

  static const PeerIdentity& get_peer(const ServerConnection& connection);
  static const PeerIdentity& begin_call(ServerConnection& connection, size_t request_size);
  static void send_partial_response(ServerConnection& connection, BufferChain response);
  static void finish_call(ServerConnection& connection, uint64_t call_id, size_t request_size,
                          BufferChain response);
  void add_route(MessageType type, const std::type_info& cpp_type, RoleSet roles,
                 Dispatcher dispatch);
  Task<> serve_connection(std::unique_ptr<Connection> transport);
  Status dispatch_frame(ServerConnection& connection, const Buffer& frame);
  Task<Result<std::vector<PeerActivity>>> list_peer_activity() const;

  Runtime& runtime_;
  Network& network_;
  uint64_t last_connection_number_ = 0;
  // Routes keep their address, because a running handler refers to its captures.
  absl::flat_hash_map<MessageType, std::unique_ptr<Route>> routes_;
  // By credential and host, for the peers that have a connection.
  std::map<std::pair<std::string, std::string>, PeerActivity> peer_activity_;
  absl::flat_hash_map<const PeerIdentity*, ServerConnection*> open_connections_;
  RecipientCheck check_recipient_;
  RequestCounts message_counts_;
  std::unique_ptr<Listener> listener_;
  TaskScope tasks_;
};

}  // namespace quorumfs
