#include "support/simulated_network.h"

#include <deque>

#include "io/arrival_meter.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

constexpr size_t kSocketBufferSize = 256 * kKiB;
constexpr size_t kMaxOvertakingFrameSize = 16 * kKiB;
constexpr Duration kConnectRetryInterval = 200ms;
constexpr size_t kSegmentSize = 8 * kKiB;
constexpr int kHandshakeRoundTripCount = 3;

}  // namespace

// One direction of a link.
class SimulatedNetwork::AccessLink : public std::enable_shared_from_this<AccessLink> {
 public:
  AccessLink(Simulation& simulation, uint64_t rate, Duration delay)
      : simulation_(simulation), rate_(rate), delay_(delay) {}

  Duration get_delay() const { return delay_; }

  // `receiver` has got a frame, and had none that waited for this link.
  void add_receiver(std::shared_ptr<Socket> receiver) {
    receivers_.push_back(std::move(receiver));
    if (!std::exchange(is_busy_, true)) send_segment();
  }

 private:
  void send_segment();

  Simulation& simulation_;
  const uint64_t rate_;
  const Duration delay_;
  std::deque<std::shared_ptr<Socket>> receivers_;
  bool is_busy_ = false;
};

// One end of a connection. It holds the frames that are on their way to it.
class SimulatedNetwork::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(SimulatedMachine& machine, SimulatedMachine& remote_machine, TrafficClass traffic_class,
         Duration round_trip)
      : machine_(machine),
        remote_machine_(remote_machine),
        traffic_class_(traffic_class),
        round_trip_(round_trip) {}

  Duration get_round_trip() const { return round_trip_; }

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
    drop_packets();
    if (const auto remote = remote_.lock(); remote && notifies_remote) {
      remote->enqueue_packet(std::nullopt);
    }
  }

  void reset_both_ends() {
    for (const std::shared_ptr<Socket>& socket : {shared_from_this(), remote_.lock()}) {
      if (socket == nullptr) continue;
      socket->can_send_ = false;
      socket->drop_packets();
      socket->enqueue_packet(std::nullopt);
    }
  }

  bool has_untransmitted_frames() const { return !untransmitted_frames_.empty(); }

  size_t get_segment_size() const {
    if (untransmitted_frames_.empty() || !untransmitted_frames_.front()) return 0;
    return std::min(untransmitted_frames_.front()->size() - transmitted_size_, kSegmentSize);
  }

  // Takes the next segment off the AccessLink. It arrives at `arrival_time`.
  void transmit_segment(MonotonicTime arrival_time) {
    if (untransmitted_frames_.empty()) return;
    const size_t size = get_segment_size();
    std::optional<Buffer>& frame = untransmitted_frames_.front();
    transmitted_size_ += size;
    if (frame && transmitted_size_ < frame->size()) {
      packets_.push_back({.arrival_time = arrival_time, .partial_size = size});
    } else {
      // A sender with a backlog fills its packets with the start of the next frame.
      const bool has_backlog = untransmitted_frames_.size() > 1;
      packets_.push_back({arrival_time, std::move(frame), has_backlog ? size : 0});
      untransmitted_frames_.pop_front();
      transmitted_size_ = 0;
    }
    schedule_delivery();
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

  bool is_on_link = false;  // It waits for its turn on an AccessLink, or has it.

 private:
  struct Packet {
    MonotonicTime arrival_time;
    std::optional<Buffer> frame;  // nullopt ends the stream, unless it has a `partial_size`.
    size_t partial_size = 0;      // Set if a frame remains incomplete after this packet.
  };

  void drop_packets() {
    packets_.clear();
    untransmitted_frames_.clear();
    transmitted_size_ = 0;
  }

  void report_arrival(size_t partial_size) {
    if (partial_size == 0) return arrival_meter_.record_complete_read();
    const auto time = arrival_meter_.record_partial_read(machine_.get_time(), partial_size);
    if (time && handlers_.on_partial_frame) handlers_.on_partial_frame(*time);
  }

  bool can_deliver() const {
    return is_open_ && !is_paused_ && handlers_.on_frame && !packets_.empty() &&
           !machine_.get_simulation().is_link_blocked(remote_machine_, machine_);
  }

  void enqueue_packet(std::optional<Buffer> frame) {
    if (!is_open_) return;
    SimulatedNetwork& network = machine_.get_network();
    if (const auto& link =
            network.downlink_ ? network.downlink_ : remote_machine_.get_network().uplink_) {
      network.received_bytes_ += frame ? frame->size() : 0;
      untransmitted_frames_.push_back(std::move(frame));
      if (!std::exchange(is_on_link, true)) link->add_receiver(shared_from_this());
      return;
    }
    const Duration latency =
        machine_.get_simulation().draw_network_latency() + network.reserve_frame(remote_machine_);
    const MonotonicTime link_time =
        machine_.get_network().reserve_link(frame ? frame->size() : 0, traffic_class_);
    packets_.push_back({link_time + latency, std::move(frame)});
    schedule_delivery();
  }

  void deliver_packets() {
    while (can_deliver() && packets_.front().arrival_time <= machine_.get_time()) {
      std::optional<Buffer> frame = std::move(packets_.front().frame);
      const size_t partial_size = packets_.front().partial_size;
      packets_.pop_front();
      report_arrival(partial_size);
      if (!frame && partial_size > 0) continue;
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
  const Duration round_trip_;
  std::weak_ptr<Socket> remote_;
  Connection::Handlers handlers_;
  std::deque<std::optional<Buffer>> untransmitted_frames_;
  size_t transmitted_size_ = 0;  // Of the first of them.
  ArrivalMeter arrival_meter_;
  std::deque<Packet> packets_;
  size_t undelivered_size_ = 0;
  bool is_open_ = true;
  bool can_send_ = true;
  bool is_paused_ = false;
  bool is_delivery_scheduled_ = false;
};

void SimulatedNetwork::AccessLink::send_segment() {
  is_busy_ = !receivers_.empty();
  if (!is_busy_) return;
  const Duration duration = Duration(1s) *
                            static_cast<int64_t>(receivers_.front()->get_segment_size()) /
                            static_cast<int64_t>(rate_);
  simulation_.schedule_event(duration, [this, self = shared_from_this()] {
    std::shared_ptr<Socket> receiver = std::move(receivers_.front());
    receivers_.pop_front();
    receiver->transmit_segment(simulation_.get_time() + delay_);
    receiver->is_on_link = receiver->has_untransmitted_frames();
    if (receiver->is_on_link) receivers_.push_back(std::move(receiver));
    send_segment();
  });
}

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
  Duration get_initial_round_trip() const override { return socket_->get_round_trip(); }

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
  const Duration link_round_trip = uplink_ ? 2 * uplink_->get_delay() : Duration();
  machine_.post_event(
      round_trip + kHandshakeRoundTripCount * link_round_trip,
      [this, address = std::move(address), traffic_class, future,
       round_trip = round_trip + link_round_trip, deadline = machine_.get_time() + timeout] {
        attempt_connection(address, traffic_class, round_trip, deadline, future);
      });
  return future;
}

void SimulatedNetwork::attempt_connection(const std::string& address, TrafficClass traffic_class,
                                          Duration round_trip, MonotonicTime deadline,
                                          const ConnectFuture& future) {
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

    const std::shared_ptr<Socket> client_socket = create_socket(*server, traffic_class, round_trip);
    const std::shared_ptr<Socket> server_socket =
        network.create_socket(machine_, traffic_class, round_trip);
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
  machine_.post_event(std::min(remaining, kConnectRetryInterval), [=, this] {
    attempt_connection(address, traffic_class, round_trip, deadline, future);
  });
}

std::shared_ptr<SimulatedNetwork::Socket> SimulatedNetwork::create_socket(
    SimulatedMachine& remote_machine, TrafficClass traffic_class, Duration round_trip) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  auto socket = std::make_shared<Socket>(machine_, remote_machine, traffic_class, round_trip);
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

void SimulatedNetwork::set_access_link(uint64_t bytes_per_second, Duration round_trip) {
  for (std::shared_ptr<AccessLink>* link : {&uplink_, &downlink_}) {
    *link =
        std::make_shared<AccessLink>(machine_.get_simulation(), bytes_per_second, round_trip / 2);
  }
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

Duration SimulatedNetwork::reserve_frame(const SimulatedMachine& sender) {
  if (frame_rate_ == 0 || sender.get_identity().role == CredentialRole::master) return {};
  const MonotonicTime now = machine_.get_time();
  frame_queue_idle_time_ = std::max(frame_queue_idle_time_, now) + Duration(1s) / frame_rate_;
  return frame_queue_idle_time_ - now;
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
