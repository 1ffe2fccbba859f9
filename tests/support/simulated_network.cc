#include "support/simulated_network.h"

#include <deque>

#include "support/simulation.h"

namespace quorumfs {
namespace {

constexpr size_t kSocketBufferSize = 256 * kKiB;
constexpr size_t kMaxOvertakingFrameSize = 16 * kKiB;
constexpr Duration kConnectRetryInterval = 200ms;

}  // namespace

// One end of a connection. It holds the frames that are on their way to it.
class SimulatedNetwork::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(SimulatedMachine& machine, SimulatedMachine& remote_machine, TrafficClass traffic_class)
      : machine_(machine), remote_machine_(remote_machine), traffic_class_(traffic_class) {}

  void set_remote(const std::shared_ptr<Socket>& remote) { remote_ = remote; }
  const PeerIdentity& get_peer() const { return remote_machine_.get_identity(); }
  size_t get_undelivered_size() const { return undelivered_size_; }

  void set_handlers(Connection::Handlers handlers) {
    handlers_ = std::move(handlers);
    schedule_delivery();
  }

  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    schedule_delivery();
  }

  void send_frame(Buffer frame) {
    QFS_ASSERT(frame.size() <= kMaxFrameSize, "frame_size={}", frame.size());
    if (!can_send_) return;
    machine_.get_network().sent_bytes_ += frame.size();
    ++machine_.get_network().sent_frame_count_;
    undelivered_size_ += frame.size();
    const std::shared_ptr<Socket> remote = remote_.lock();
    if (remote == nullptr || !remote->is_open_) return enqueue_packet(std::nullopt);
    remote->enqueue_packet(std::move(frame));
  }

  void close(bool notifies_remote) {
    if (!std::exchange(is_open_, false)) return;
    can_send_ = false;
    packets_.clear();
    if (const auto remote = remote_.lock(); remote && notifies_remote) {
      remote->enqueue_packet(std::nullopt);
    }
  }

  void reset_both_ends() {
    for (const std::shared_ptr<Socket>& socket : {shared_from_this(), remote_.lock()}) {
      if (socket == nullptr) continue;
      socket->can_send_ = false;
      socket->packets_.clear();
      socket->enqueue_packet(std::nullopt);
    }
  }

  void expedite_packets() {
    for (Packet& packet : packets_) packet.arrival_time = machine_.get_time();
    is_delivery_scheduled_ = false;
    schedule_delivery();
  }

  void schedule_delivery() {
    if (is_delivery_scheduled_ || !can_deliver()) return;
    is_delivery_scheduled_ = true;
    const Duration delay =
        std::max(packets_.front().arrival_time - machine_.get_time(), Duration());
    machine_.post_event(delay, [self = shared_from_this()] { self->deliver_packets(); });
  }

 private:
  struct Packet {
    MonotonicTime arrival_time;
    std::optional<Buffer> frame;  // nullopt ends the stream.
  };

  bool can_deliver() const {
    return is_open_ && !is_paused_ && handlers_.on_frame && !packets_.empty() &&
           !machine_.get_simulation().is_link_blocked(remote_machine_, machine_);
  }

  void enqueue_packet(std::optional<Buffer> frame) {
    if (!is_open_) return;
    const Duration latency = machine_.get_simulation().draw_network_latency();
    const MonotonicTime link_time =
        machine_.get_network().reserve_link(frame ? frame->size() : 0, traffic_class_);
    packets_.push_back({link_time + latency, std::move(frame)});
    schedule_delivery();
  }

  void deliver_packets() {
    while (can_deliver() && packets_.front().arrival_time <= machine_.get_time()) {
      std::optional<Buffer> frame = std::move(packets_.front().frame);
      packets_.pop_front();
      if (!frame) {
        close(false);
        return handlers_.on_close(make_error(ErrorCode::disconnected, "connection closed by peer"));
      }
      if (const auto remote = remote_.lock()) remote->undelivered_size_ -= frame->size();
      handlers_.on_frame(std::move(*frame));
    }
    is_delivery_scheduled_ = false;
    schedule_delivery();
  }

  SimulatedMachine& machine_;
  SimulatedMachine& remote_machine_;
  const TrafficClass traffic_class_;
  std::weak_ptr<Socket> remote_;
  Connection::Handlers handlers_;
  std::deque<Packet> packets_;
  size_t undelivered_size_ = 0;
  bool is_open_ = true;
  bool can_send_ = true;
  bool is_paused_ = false;
  bool is_delivery_scheduled_ = false;
};

class SimulatedNetwork::SocketConnection : public Connection {
 public:
  explicit SocketConnection(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~SocketConnection() override {
    socket_->close(true);
    socket_->set_handlers({});
  }

  void start_receiving(Handlers handlers) override { socket_->set_handlers(std::move(handlers)); }
  void set_receiving_paused(bool is_paused) override { socket_->set_paused(is_paused); }
  void send_frame(BufferChain frame) override { socket_->send_frame(flatten_chain(frame)); }
  size_t get_queued_size() const override {
    return std::max(socket_->get_undelivered_size(), kSocketBufferSize) - kSocketBufferSize;
  }
  const PeerIdentity& get_peer() const override { return socket_->get_peer(); }

 private:
  std::shared_ptr<Socket> socket_;
};

struct SimulatedNetwork::SocketListener : Listener {
  std::shared_ptr<AcceptHandler> on_accept;
};

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address,
                                                           AcceptHandler on_accept) {
  if (!listeners_[address].expired()) {
    return make_error(ErrorCode::busy, "address is in use: address={}", address);
  }
  auto listener = std::make_unique<SocketListener>();
  listener->on_accept = std::make_shared<AcceptHandler>(std::move(on_accept));
  listeners_[address] = listener->on_accept;
  return listener;
}

Future<Result<std::unique_ptr<Connection>>> SimulatedNetwork::connect(std::string address,
                                                                      TrafficClass traffic_class,
                                                                      Duration timeout) {
  ConnectFuture future;
  const Duration round_trip = 2 * machine_.get_simulation().draw_network_latency();
  machine_.post_event(round_trip, [this, address = std::move(address), traffic_class, future,
                                   deadline = machine_.get_time() + timeout] {
    attempt_connection(address, traffic_class, deadline, future);
  });
  return future;
}

void SimulatedNetwork::attempt_connection(const std::string& address, TrafficClass traffic_class,
                                          MonotonicTime deadline, const ConnectFuture& future) {
  const Simulation& simulation = machine_.get_simulation();
  bool has_silent_server = false;
  for (size_t index = simulation.get_machines().size(); index-- > 0;) {
    const auto& server = simulation.get_machines()[index];
    SimulatedNetwork& network = server->get_network();
    if (!network.listeners_.contains(address)) continue;

    // A paused server cannot complete the TLS handshake.
    if (server->is_paused() || simulation.is_link_blocked(machine_, *server) ||
        simulation.is_link_blocked(*server, machine_)) {
      has_silent_server = true;
      continue;
    }
    const std::weak_ptr<AcceptHandler> listener = network.listeners_[address];
    if (listener.expired()) continue;

    const std::shared_ptr<Socket> client_socket = create_socket(*server, traffic_class);
    const std::shared_ptr<Socket> server_socket = network.create_socket(machine_, traffic_class);
    client_socket->set_remote(server_socket);
    server_socket->set_remote(client_socket);
    server->post_event(
        {}, [listener, connection = std::make_unique<SocketConnection>(server_socket)]() mutable {
          if (const auto on_accept = listener.lock()) (*on_accept)(std::move(connection));
        });
    return future.set_value(std::make_unique<SocketConnection>(client_socket));
  }
  const Duration remaining = deadline - machine_.get_time();
  if (!has_silent_server || remaining <= Duration()) {
    return future.set_value(make_error(ErrorCode::unreachable, "connection {}",
                                       has_silent_server ? "timed out" : "refused"));
  }
  machine_.post_event(std::min(remaining, kConnectRetryInterval),
                      [=, this] { attempt_connection(address, traffic_class, deadline, future); });
}

std::shared_ptr<SimulatedNetwork::Socket> SimulatedNetwork::create_socket(
    SimulatedMachine& remote_machine, TrafficClass traffic_class) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  auto socket = std::make_shared<Socket>(machine_, remote_machine, traffic_class);
  sockets_.push_back(socket);
  return socket;
}

std::vector<std::shared_ptr<SimulatedNetwork::Socket>> SimulatedNetwork::list_sockets() {
  std::vector<std::shared_ptr<Socket>> sockets;
  for (const auto& socket : sockets_) {
    if (!socket.expired()) sockets.push_back(socket.lock());
  }
  return sockets;
}

void SimulatedNetwork::set_receive_rate(uint64_t bytes_per_second, bool limits_only_bulk) {
  receive_rate_ = bytes_per_second;
  limits_only_bulk_ = limits_only_bulk;
  if (bytes_per_second > 0) return;
  link_idle_time_ = {};
  for (const auto& socket : list_sockets()) socket->expedite_packets();
}

MonotonicTime SimulatedNetwork::reserve_link(size_t size, TrafficClass traffic_class) {
  const MonotonicTime now = machine_.get_time();
  received_bytes_ += size;
  if (receive_rate_ == 0 || (limits_only_bulk_ && traffic_class != TrafficClass::bulk)) return now;
  const Duration duration =
      Duration(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(receive_rate_);
  link_idle_time_ = std::max(link_idle_time_, now) + duration;
  return size <= kMaxOvertakingFrameSize ? now + duration : link_idle_time_;
}

void SimulatedNetwork::reset_connections() {
  for (const auto& socket : list_sockets()) socket->reset_both_ends();
}

void SimulatedNetwork::resume_deliveries() {
  for (const auto& socket : list_sockets()) socket->schedule_delivery();
}

void SimulatedNetwork::close_all_sockets() {
  for (auto& [address, listener] : listeners_) listener.reset();
  for (const auto& socket : list_sockets()) socket->close(true);
}

void SimulatedNetwork::forget_connections() {
  for (const auto& socket : list_sockets()) socket->close(false);
}

}  // namespace quorumfs
