#include "protocol/rpc_channel.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "io/process_identity.h"
#include "protocol/history_message.h"

namespace quorumfs {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 300ms;
// TCP's exponential back-off can keep a connection silent after a partition for as long as the
// partition lasted. So a call that times out after this much silence replaces the connection.
constexpr Duration kMaxSilence = 1s;

Status check_peer_identity(const NodeDescriptor& node, const PeerIdentity& peer) {
  const CredentialRole expected_role =
      node.role == NodeRole::master ? CredentialRole::master : CredentialRole::read_node;
  if (peer.name == node.name && peer.role == expected_role) return {};
  // Another node may have taken the address, which says nothing about this process's credential.
  return make_error(ErrorCode::unreachable,
                    "certificate has another name or role: certificate_name={}", peer.name);
}

}  // namespace

struct RpcChannel::PendingCall {
  BufferChain unsent_frame;
  PartialHandler partial_handler;
  std::optional<Result<Buffer>> response;
  Notifier completed;
};

RpcChannel::RpcChannel(Runtime& runtime, Network& network, NodeDescriptor node,
                       TrafficClass traffic_class)
    : runtime_(runtime), network_(network), node_(std::move(node)), traffic_class_(traffic_class) {}

RpcChannel::~RpcChannel() {
  close_connection(make_error(ErrorCode::disconnected, "channel closed"));
}

bool RpcChannel::send_frame(BufferChain frame) {
  start_connecting();
  if (!is_connected() || get_queued_size() >= kMaxQueuedSize) return false;
  connection_->send_frame(std::move(frame));
  return true;
}

// A process has several channels to each node. Once one of them, or the node itself, has connected,
// the others need not wait out the back-off of the outage.
bool RpcChannel::is_backing_off() const {
  const MonotonicTime now = runtime_.get_time();
  return now < next_connect_time_ &&
         (now < close_time_ + kMinBackoff ||
          network_.get_process_identity().get_handshake_time(node_.name) <= close_time_);
}

void RpcChannel::start_connecting() {
  if (state_ != State::disconnected || is_backing_off()) return;
  state_ = State::connecting;
  tasks_.cancel_all();
  connection_.reset();
  tasks_.spawn(run_connection());
}

Task<> RpcChannel::wait_for_connection() {
  start_connecting();
  while (state_ == State::connecting) co_await state_changed_.wait();
}

void RpcChannel::reset_connection() {
  if (!is_connected()) return;
  close_connection(make_error(ErrorCode::disconnected, "connection reset after no response"));
  next_connect_time_ = {};
}

Task<Result<Buffer>> RpcChannel::exchange_frames(uint64_t call_id, BufferChain frame,
                                                 Duration timeout, PartialHandler partial_handler) {
  if (const size_t size = get_total_size(frame); size > kMaxFrameSize) {
    co_return make_error(ErrorCode::value_too_large, "request too large: size={} max_size={}", size,
                         kMaxFrameSize);
  }
  start_connecting();
  if (state_ == State::disconnected) co_return connect_error_;
  if (get_queued_size() >= kMaxQueuedSize) {
    co_return make_error(ErrorCode::unreachable, "send queue is full: node={}", node_.name);
  }

  PendingCall call{.unsent_frame = std::move(frame), .partial_handler = std::move(partial_handler)};
  pending_calls_.emplace_hint(pending_calls_.end(), call_id, &call);
  // A completed call is already erased, and its channel may no longer exist.
  const absl::Cleanup erase_call = [&] {
    if (!call.response) pending_calls_.erase(call_id);
  };
  if (is_connected()) send_call(call);

  const uint64_t frame_count = received_frame_count_;
  co_await runtime_.wait_for(call.completed, timeout);
  while (!call.response && runtime_.get_time() < progress_.get_progress_time() + timeout) {
    co_await runtime_.wait_until(call.completed, progress_.get_progress_time() + timeout);
  }
  if (call.response) co_return std::move(*call.response);
  if (timeout >= kMaxSilence && frame_count == received_frame_count_) reset_connection();
  co_return make_error(call.unsent_frame.empty() ? ErrorCode::timeout : ErrorCode::unreachable,
                       "no response from {} at {}: timeout_ms={:.0f}", node_.name, node_.address,
                       to_milliseconds(timeout));
}

void RpcChannel::send_call(PendingCall& call) {
  ProcessIdentity& identity = network_.get_process_identity();
  const HistoryPosition position = identity.get_history().get_position();
  if (!identity.is_master() && position.txid != 0 &&
      std::exchange(sent_term_start_, position.term_start) != position.term_start) {
    connection_->send_frame(
        encode_frame(network_, HistoryMessage::kType, 0, HistoryMessage{position}));
  }
  connection_->send_frame(std::exchange(call.unsent_frame, {}));
}

Task<> RpcChannel::run_connection() {
  auto connection = co_await network_.connect(node_.address, traffic_class_, kConnectTimeout);
  const Status status =
      connection ? check_peer_identity(node_, (*connection)->get_peer()) : connection.error();
  if (!status) co_return close_connection(status.error());

  connection_ = std::move(*connection);
  state_ = State::connected;
  state_changed_.notify_all();
  progress_ = ProgressTracker(connection_->get_initial_round_trip());
  connection_->start_receiving({
      .on_frame =
          [this, is_first = true](Buffer frame) mutable {
            if (!is_connected()) return;
            ++received_frame_count_;
            if (!std::exchange(is_first, false)) return handle_frame(std::move(frame));
            const Status versions =
                check_peer_versions(runtime_, network_, connection_->get_peer(), frame);
            if (!versions) return close_connection(versions.error());
            peer_version_ = decode<VersionRange>(frame)->maximum;
            backoff_ = {};
          },
      .on_close = [this](const Error& reason) { close_connection(reason); },
      .on_partial_frame =
          [this](Duration time_per_mebibyte) {
            if (!is_connected()) return;
            progress_.record_progress(runtime_.get_time(),
                                      {ProgressKind::transfer, time_per_mebibyte});
          },
  });
  connection_->send_frame({encode_to_buffer(kWireVersions)});
  for (const auto& [call_id, call] : pending_calls_) send_call(*call);

  // A handler must not destroy its own connection, so this task does.
  while (is_connected()) co_await state_changed_.wait();
  connection_.reset();
}

void RpcChannel::handle_frame(Buffer frame) {
  Decoder decoder(frame);
  const auto header = decoder.read_value<FrameHeader>();
  if (header.type == HistoryMessage::kType) return handle_history_message(header, decoder);
  if (header.type == ProgressMessage::kType) return handle_progress_message(decoder);
  const auto iterator = pending_calls_.find(header.call_id);
  if (iterator == pending_calls_.end()) return;
  const size_t body_size = decoder.get_remaining_size();
  Result<Buffer> body = frame.slice(frame.size() - body_size, body_size);
  if (const Status status = check_sender(runtime_, network_, connection_->get_peer(), header);
      !status) {
    body = make_error(status.error().code, "refused the response of {}: {}", node_.name,
                      status.error().message);
  }
  if (Status status = network_.check_not_revoked(connection_->get_peer()); !status) {
    body = Error{ErrorCode::disconnected, std::move(status.error().message)};
  }
  PendingCall& call = *iterator->second;
  if (header.type != MessageType{}) {
    if (body && call.partial_handler) call.partial_handler(*body);
    return;
  }
  call.response = std::move(body);
  call.completed.notify_all();
  pending_calls_.erase(iterator);
}

void RpcChannel::handle_history_message(const FrameHeader& header, Decoder& decoder) {
  const auto message = decoder.read_value<HistoryMessage>();
  ProcessIdentity& identity = network_.get_process_identity();
  const PeerIdentity& peer = connection_->get_peer();
  if (!decoder.check_complete() || !network_.check_not_revoked(peer) ||
      !identity.check_sender(peer, header.sender) ||
      identity.get_volume() != header.sender.volume ||
      identity.get_history().adopt_position(message.position)) {
    return;
  }
  // On the next connection the node compares the histories before it runs a request.
  close_connection(make_error(ErrorCode::disconnected, "it has another history of the volume"));
}

void RpcChannel::handle_progress_message(Decoder& decoder) {
  const auto message = decoder.read_value<ProgressMessage>();
  if (decoder.check_complete()) progress_.record_progress(runtime_.get_time(), message);
}

void RpcChannel::close_connection(const Error& reason) {
  if (state_ == State::disconnected) return;
  ++close_count_;
  peer_version_ = 0;
  progress_ = ProgressTracker();
  sent_term_start_.reset();
  const bool is_refusal =
      reason.code == ErrorCode::unauthorized || reason.code == ErrorCode::version_mismatch;
  connect_error_ =
      make_error(is_refusal ? reason.code : ErrorCode::unreachable,
                 "connection to {} at {} failed: {}", node_.name, node_.address, reason);

  // A server with no common version runs no request. Otherwise a sent request may have run.
  Error call_error = connect_error_;
  if (is_connected() && reason.code != ErrorCode::version_mismatch) {
    call_error.code = ErrorCode::disconnected;
  }
  for (const auto& [call_id, call] : std::exchange(pending_calls_, {})) {
    call->response = Result<Buffer>(call_error);
    call->completed.notify_all();
  }

  backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  close_time_ = runtime_.get_time();
  next_connect_time_ = close_time_ + runtime_.get_random().draw_duration(backoff_ / 2, backoff_);
  state_ = State::disconnected;
  state_changed_.notify_all();
}

}  // namespace quorumfs
