#include "io/movable_connection.h"

#include "io/tcp_socket.h"
#include "io/tls_connection.h"

namespace quorumfs {
namespace {

// The I/O thread stops reading while this much waits for the owner's loop.
constexpr size_t kMaxUndeliveredSize = 4 * kMiB;
constexpr size_t kFrameOverhead = 256;  // Bounds the number of tiny frames.

class MovableConnection;

// The part of a connection that moves between two threads. Only the thread that it is attached to,
// its holder, calls the member functions.
class Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  Endpoint(MovableConnection& connection, EventLoop& owner_loop, std::unique_ptr<TlsStream> stream)
      : owner(&connection),
        owner_loop_(owner_loop),
        connection_(std::in_place, owner_loop, std::move(stream),
                    [this] { publish_queued_size(); }) {}

  void detach_loop() {
    relay_frames();
    relay_.reset();
    connection_->detach_loop();
  }

  void attach_loop(EventLoop& loop) {
    if (&loop != &owner_loop_) relay_.emplace(loop, [this] { relay_frames(); });
    connection_->attach_loop(loop);
  }

  void close_socket() {
    relay_.reset();
    connection_.reset();
  }

  // Sends `frames`, and acts on the current values of the flags below.
  void apply_requests(std::vector<BufferChain>& frames);

  MovableConnection* owner;  // Belongs to the owner's loop. Null once it was destroyed.

  std::atomic<bool> is_receiving = false;
  std::atomic<bool> is_paused = false;
  std::atomic<size_t> queued_size = 0;
  std::atomic<size_t> undelivered_size = 0;

 private:
  void publish_queued_size() {
    const size_t size = connection_->get_queued_size();
    queued_size += size - std::exchange(published_size_, size);
  }

  void update_pause() {
    connection_->set_receiving_paused(is_paused || undelivered_size >= kMaxUndeliveredSize);
  }

  template <typename Function>
  void call_owner(Function function);
  void receive_frame(Buffer frame);
  void relay_frames();
  void relay_partial_frame(Duration time_per_mebibyte);
  void relay_close(Error reason);

  EventLoop& owner_loop_;
  std::optional<TlsConnection> connection_;
  std::optional<DeferredCall> relay_;  // Exists while the I/O thread is the holder.
  std::vector<Buffer> received_frames_;
  bool has_handlers_ = false;
  size_t published_size_ = 0;  // The part of queued_size that stands for connection_'s queue.
};

class MovableConnection final : public Connection {
 public:
  MovableConnection(EventLoop& owner_loop, std::shared_ptr<EventLoop> io_loop,
                    std::unique_ptr<TlsStream> stream, absl::AnyInvocable<bool()> should_offload)
      : owner_loop_(owner_loop),
        io_loop_(std::move(io_loop)),
        should_offload_(std::move(should_offload)),
        peer_(stream->get_peer()),
        initial_round_trip_(get_min_round_trip(stream->get_descriptor())),
        endpoint_(std::make_shared<Endpoint>(*this, owner_loop, std::move(stream))),
        flush_(owner_loop, [this] { flush_requests(); }) {}

  ~MovableConnection() override {
    endpoint_->owner = nullptr;
    if (holder_ == Holder::owner_loop) endpoint_->close_socket();
    if (holder_ == Holder::io_loop) {
      io_loop_->post([endpoint = endpoint_] { endpoint->close_socket(); });
    }
  }

  void start_receiving(Handlers handlers) override {
    handlers_ = std::move(handlers);
    endpoint_->is_receiving = true;
    flush_.schedule();
  }

  void set_receiving_paused(bool is_paused) override {
    if (endpoint_->is_paused.exchange(is_paused) != is_paused) flush_.schedule();
  }

  void send_frame(BufferChain frame) override {
    unflushed_size_ += get_total_size(frame);
    unflushed_frames_.push_back(std::move(frame));
    flush_.schedule();
  }

  size_t get_queued_size() const override { return unflushed_size_ + endpoint_->queued_size; }
  const PeerIdentity& get_peer() const override { return peer_; }
  Duration get_initial_round_trip() const override { return initial_round_trip_; }

  void deliver_frames(std::span<Buffer> frames) {
    size_t counted_size = 0;
    for (Buffer& frame : frames) {
      counted_size += frame.size() + kFrameOverhead;
      handlers_.on_frame(std::move(frame));
    }
    if (endpoint_->undelivered_size.fetch_sub(counted_size) >= kMaxUndeliveredSize) {
      flush_.schedule();
    }
  }

  void deliver_partial_frame(Duration time_per_mebibyte) {
    if (handlers_.on_partial_frame) handlers_.on_partial_frame(time_per_mebibyte);
  }

  void deliver_close(Error reason) { handlers_.on_close(std::move(reason)); }

 private:
  enum class Holder : uint8_t { owner_loop, io_loop, none };  // `none` while it moves back.

  void flush_requests() {
    if (holder_ == Holder::none) return;
    const bool offloads = should_offload_();
    if (offloads && holder_ == Holder::owner_loop) move_to_io_loop();
    endpoint_->queued_size += std::exchange(unflushed_size_, 0);
    if (holder_ == Holder::owner_loop) return endpoint_->apply_requests(unflushed_frames_);
    io_loop_->post([endpoint = endpoint_, frames = std::exchange(unflushed_frames_, {})]() mutable {
      endpoint->apply_requests(frames);
    });
    if (!offloads) move_to_owner_loop();
  }

  void move_to_io_loop() {
    holder_ = Holder::io_loop;
    endpoint_->detach_loop();
    io_loop_->post([endpoint = endpoint_, &loop = *io_loop_] { endpoint->attach_loop(loop); });
  }

  // The endpoint returns through the same queue as its frames, and therefore after them.
  void move_to_owner_loop() {
    holder_ = Holder::none;
    io_loop_->post([endpoint = endpoint_, &loop = owner_loop_] {
      endpoint->detach_loop();
      loop.post([endpoint] {
        if (endpoint->owner != nullptr) endpoint->owner->finish_move();
      });
    });
  }

  void finish_move() {
    holder_ = Holder::owner_loop;
    endpoint_->attach_loop(owner_loop_);
    flush_.schedule();
  }

  EventLoop& owner_loop_;
  const std::shared_ptr<EventLoop> io_loop_;
  absl::AnyInvocable<bool()> should_offload_;
  const PeerIdentity peer_;
  const Duration initial_round_trip_;
  const std::shared_ptr<Endpoint> endpoint_;
  Holder holder_ = Holder::owner_loop;
  Handlers handlers_;
  std::vector<BufferChain> unflushed_frames_;
  size_t unflushed_size_ = 0;
  DeferredCall flush_;
};

void Endpoint::apply_requests(std::vector<BufferChain>& frames) {
  update_pause();
  if (is_receiving && !std::exchange(has_handlers_, true)) {
    connection_->start_receiving({[this](Buffer frame) { receive_frame(std::move(frame)); },
                                  [this](Error reason) { relay_close(std::move(reason)); },
                                  [this](Duration time) { relay_partial_frame(time); }});
  }
  for (BufferChain& frame : frames) {
    published_size_ += get_total_size(frame);
    connection_->send_frame(std::move(frame));
  }
  frames.clear();
  publish_queued_size();
}

template <typename Function>
void Endpoint::call_owner(Function function) {
  if (!relay_) return function(*owner);
  owner_loop_.post([self = shared_from_this(), function = std::move(function)]() mutable {
    if (self->owner != nullptr) function(*self->owner);
  });
}

void Endpoint::receive_frame(Buffer frame) {
  const size_t size = frame.size() + kFrameOverhead;
  if (undelivered_size.fetch_add(size) + size >= kMaxUndeliveredSize) update_pause();
  if (!relay_) return owner->deliver_frames({&frame, 1});
  received_frames_.push_back(std::move(frame));
  relay_->schedule();
}

// The frames of one iteration of the I/O thread cross to the owner's loop together.
void Endpoint::relay_frames() {
  if (received_frames_.empty()) return;
  call_owner([frames = std::exchange(received_frames_, {})](MovableConnection& connection) mutable {
    connection.deliver_frames(frames);
  });
}

void Endpoint::relay_partial_frame(Duration time_per_mebibyte) {
  call_owner([time_per_mebibyte](MovableConnection& connection) {
    connection.deliver_partial_frame(time_per_mebibyte);
  });
}

void Endpoint::relay_close(Error reason) {
  relay_frames();
  publish_queued_size();
  call_owner([reason = std::move(reason)](MovableConnection& connection) mutable {
    connection.deliver_close(std::move(reason));
  });
}

}  // namespace

std::unique_ptr<Connection> create_movable_connection(EventLoop& owner_loop,
                                                      std::shared_ptr<EventLoop> io_loop,
                                                      std::unique_ptr<TlsStream> stream,
                                                      absl::AnyInvocable<bool()> should_offload) {
  return std::make_unique<MovableConnection>(owner_loop, std::move(io_loop), std::move(stream),
                                             std::move(should_offload));
}

}  // namespace quorumfs
