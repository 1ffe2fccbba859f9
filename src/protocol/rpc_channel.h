#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/task_scope.h"
#include "io/network.h"
#include "io/runtime.h"
#include "io/volume_history.h"
#include "protocol/progress_tracker.h"
#include "protocol/rpc_frame.h"
#include "protocol/topology.h"

namespace quorumfs {

// The client side of the connection to one node. It connects on first use, reconnects on later use
// with back-off, and accepts only a certificate with the node's name and role. It never resends a
// request. Destroying it fails the calls in progress with `disconnected`.
//
// A request is an aggregate with `static constexpr MessageType kType` and, unless it is one-way,
// `using Response`.
class RpcChannel {
 public:
  // No frame is queued while this many bytes are waiting to be sent.
  static constexpr size_t kMaxQueuedSize = 64 * kMiB;

  RpcChannel(Runtime& runtime, Network& network, NodeDescriptor node, TrafficClass traffic_class);
  ~RpcChannel();

  // Returns the handler's result, or fails with:
  // - unreachable, unauthorized or version_mismatch if the request was never sent;
  // - disconnected or timeout if it may have run;
  // - volume_mismatch or superseded if either process refuses the other (ProcessIdentity).
  // Waits for a connection attempt in progress, and fails at once during the back-off after one.
  // `timeout` restarts whenever the connection shows progress: see ProgressMessage.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Request& request, Duration timeout) {
    const uint64_t call_id = next_call_id_++;
    return decode_response<Result<typename Request::Response>>(exchange_frames(
        call_id, encode_frame(network_, Request::kType, call_id, request), timeout));
  }

  // Also calls `void handler(Request::PartialResponse)` as soon as each partial response is read.
  // It must not destroy the channel or the call.
  template <typename Request, typename Handler>
  Task<Result<typename Request::Response>> call(const Request& request, Duration timeout,
                                                Handler handler) {
    const uint64_t call_id = next_call_id_++;
    const auto handle_body = [handler = std::move(handler)](const Buffer& body) {
      auto response = decode<typename Request::PartialResponse>(body);
      if (response) handler(std::move(*response));
    };
    return decode_response<Result<typename Request::Response>>(exchange_frames(
        call_id, encode_frame(network_, Request::kType, call_id, request), timeout, handle_body));
  }

  // Sends a one-way message. Returns false if it was dropped, because the channel is not connected
  // yet or its queue is full. Messages arrive in order, but a reconnection may leave a gap.
  template <typename Message>
  bool send(const Message& message) {
    return send_frame(encode_frame(network_, Message::kType, 0, message));
  }

  // Starts to connect, unless the channel is connected, connecting or backing off.
  void start_connecting();
  // Also waits for the end of the attempt. The channel must outlive the call.
  Task<> wait_for_connection();

  // Closes the connection, which discards its queue and fails the calls in progress. For a peer
  // that has long been silent: after a partition a new connection recovers sooner than TCP's
  // retransmission back-off.
  void reset_connection();

  bool is_connected() const { return state_ == State::connected; }
  // While it stays the same, all responses come from one process.
  uint64_t get_close_count() const { return close_count_; }
  size_t get_queued_size() const { return is_connected() ? connection_->get_queued_size() : 0; }
  // Returns the peer's newest wire version, or zero until the current connection has shown it.
  uint32_t get_peer_version() const { return peer_version_; }
  const NodeDescriptor& get_node() const { return node_; }
  const ProgressTracker& get_progress() const { return progress_; }  // Of the current connection.

 private:
  enum class State : uint8_t { disconnected, connecting, connected };
  struct PendingCall;
  using PartialHandler = std::function<void(const Buffer& body)>;

  template <typename Response>
  static Task<Response> decode_response(Task<Result<Buffer>> exchange) {
    const Buffer body = QFS_CO_TRY(co_await exchange);
    Decoder decoder(body);
    auto response = decoder.read_value<Response>();
    QFS_CO_TRY(decoder.check_complete());
    co_return response;
  }

  bool is_backing_off() const;
  bool send_frame(BufferChain frame);
  Task<Result<Buffer>> exchange_frames(uint64_t call_id, BufferChain frame, Duration timeout,
                                       PartialHandler partial_handler = {});
  void send_call(PendingCall& call);
  Task<> run_connection();
  void handle_frame(Buffer frame);
  void handle_history_message(const FrameHeader& header, Decoder& decoder);
  void handle_progress_message(Decoder& decoder);
  void close_connection(const Error& reason);

  Runtime& runtime_;
  Network& network_;
  const NodeDescriptor node_;
  const TrafficClass traffic_class_;
  State state_ = State::disconnected;
  Notifier state_changed_;
  std::unique_ptr<Connection> connection_;
  Error connect_error_;
  uint32_t peer_version_ = 0;
  std::optional<TermStart> sent_term_start_;  // Of the connection's last HistoryMessage.
  ProgressTracker progress_;
  uint64_t close_count_ = 0;
  uint64_t received_frame_count_ = 0;
  Duration backoff_{};
  MonotonicTime close_time_;
  MonotonicTime next_connect_time_;
  uint64_t next_call_id_ = 1;
  absl::btree_map<uint64_t, PendingCall*> pending_calls_;
  TaskScope tasks_;
};

}  // namespace quorumfs
