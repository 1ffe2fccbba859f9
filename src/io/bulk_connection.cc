#include "io/bulk_connection.h"

#include <pthread.h>

#include <algorithm>

#include "io/tls_connection.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxThreadCount = 8;

// The I/O thread stops reading while this much waits for the owner's loop.
constexpr size_t kMaxUndeliveredSize = 4 * kMiB;
constexpr size_t kFrameOverhead = 256;  // Bounds the number of tiny frames.

}  // namespace

struct BulkThreads::IoThread {
  ~IoThread() {
    loop->stop();
    thread.join();
  }

  std::unique_ptr<EventLoop> loop;
  size_t connection_count = 0;
  std::thread thread{[this] {
    pthread_setname_np(pthread_self(), "bulk-io");
    loop->disable_polling();
    loop->run();
  }};
};

// Relays calls from the owner's loop to a TlsConnection on an I/O thread, and its events back.
class BulkThreads::SharedState : public std::enable_shared_from_this<SharedState> {
 public:
  SharedState(EventLoop& owner_loop, EventLoop& io_loop)
      : owner_loop_(owner_loop), io_loop_(io_loop) {}

  void open(std::unique_ptr<TlsStream> stream) {
    post_to(io_loop_, [this, stream = std::move(stream)]() mutable {
      connection_.emplace(io_loop_, std::move(stream), [this] { publish_queued_size(); });
    });
  }

  void close() {
    handlers_ = {};
    post_to(io_loop_, [this] { connection_.reset(); });
  }

  void start_receiving(Connection::Handlers handlers) {
    handlers_ = std::move(handlers);
    post_to(io_loop_, [this] {
      connection_->start_receiving({[this](Buffer frame) { relay_frame(std::move(frame)); },
                                    [this](Error reason) { relay_close(std::move(reason)); }});
    });
  }

  void set_receiving_paused(bool is_paused) {
    if (is_paused_.exchange(is_paused) != is_paused) post_to(io_loop_, [this] { update_pause(); });
  }

  void send_frame(BufferChain frame) {
    const size_t size = get_total_size(frame);
    queued_size_ += size;
    post_to(io_loop_, [this, size, frame = std::move(frame)]() mutable {
      connection_->send_frame(std::move(frame));
      published_size_ += size;
      publish_queued_size();
    });
  }

  size_t get_queued_size() const { return queued_size_; }

 private:
  template <typename Function>
  void post_to(EventLoop& loop, Function function) {
    loop.post(
        [self = shared_from_this(), function = std::move(function)]() mutable { function(); });
  }

  // The functions below run on the I/O thread.

  void publish_queued_size() {
    const size_t size = connection_->get_queued_size();
    queued_size_ += size - std::exchange(published_size_, size);
  }

  void update_pause() {
    connection_->set_receiving_paused(is_paused_ || undelivered_size_ >= kMaxUndeliveredSize);
  }

  void relay_frame(Buffer frame) {
    const size_t size = frame.size() + kFrameOverhead;
    if (undelivered_size_.fetch_add(size) + size >= kMaxUndeliveredSize) update_pause();
    post_to(owner_loop_, [this, size, frame = std::move(frame)]() mutable {
      if (handlers_.on_frame) handlers_.on_frame(std::move(frame));
      if (undelivered_size_.fetch_sub(size) >= kMaxUndeliveredSize) {
        post_to(io_loop_, [this] { update_pause(); });
      }
    });
  }

  void relay_close(Error reason) {
    publish_queued_size();
    post_to(owner_loop_, [this, reason = std::move(reason)] {
      if (handlers_.on_close) handlers_.on_close(reason);
    });
  }

  EventLoop& owner_loop_;
  EventLoop& io_loop_;
  std::atomic<size_t> queued_size_ = 0;
  std::atomic<size_t> undelivered_size_ = 0;
  std::atomic<bool> is_paused_ = false;

  Connection::Handlers handlers_;  // Belongs to the owner's loop.

  // These belong to the I/O thread.
  std::optional<TlsConnection> connection_;
  size_t published_size_ = 0;  // The part of queued_size_ that stands for connection_'s queue.
};

class BulkThreads::BulkConnection final : public Connection {
 public:
  BulkConnection(EventLoop& loop, IoThread& thread, std::unique_ptr<TlsStream> stream)
      : thread_(thread),
        peer_(stream->get_peer()),
        state_(std::make_shared<SharedState>(loop, *thread.loop)) {
    ++thread_.connection_count;
    state_->open(std::move(stream));
  }

  ~BulkConnection() override {
    --thread_.connection_count;
    state_->close();
  }

  void start_receiving(Handlers handlers) override { state_->start_receiving(std::move(handlers)); }
  void set_receiving_paused(bool is_paused) override { state_->set_receiving_paused(is_paused); }
  void send_frame(BufferChain frame) override { state_->send_frame(std::move(frame)); }
  size_t get_queued_size() const override { return state_->get_queued_size(); }
  const PeerIdentity& get_peer() const override { return peer_; }

 private:
  IoThread& thread_;
  const PeerIdentity peer_;
  const std::shared_ptr<SharedState> state_;
};

BulkThreads::BulkThreads(EventLoop& loop) : loop_(loop) {}

BulkThreads::~BulkThreads() = default;

Result<std::unique_ptr<Connection>> BulkThreads::create_connection(
    std::unique_ptr<TlsStream> stream) {
  IoThread* thread = QFS_TRY(select_thread());
  return std::make_unique<BulkConnection>(loop_, *thread, std::move(stream));
}

Result<BulkThreads::IoThread*> BulkThreads::select_thread() {
  const auto best = std::ranges::min_element(
      threads_, {}, [](const auto& thread) { return thread->connection_count; });
  const bool is_at_limit = threads_.size() >= std::min(get_core_count(), kMaxThreadCount);
  if (best != threads_.end() && ((*best)->connection_count == 0 || is_at_limit)) {
    return best->get();
  }
  auto loop = EventLoop::create();
  if (loop) return threads_.emplace_back(std::make_unique<IoThread>(loop.take_value())).get();
  // At the descriptor limit, the connection shares a thread if there is one.
  if (best == threads_.end()) return loop.error();
  return best->get();
}

}  // namespace quorumfs
