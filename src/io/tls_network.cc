#include "io/tls_network.h"

#include <sys/resource.h>

#include "base/log.h"
#include "base/semaphore.h"
#include "io/io_threads.h"
#include "io/movable_connection.h"
#include "io/tcp_socket.h"
#include "io/tls_connection.h"

namespace quorumfs {
namespace {

using ConnectionResult = Result<std::unique_ptr<Connection>>;

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxIncomingHandshakeCount = 1024;  // Others wait in the kernel's backlog.
constexpr size_t kMaxHandshakeThreadCount = 4;
constexpr size_t kMaxResolverThreadCount = 8;
constexpr size_t kMaxBulkThreadCount = 8;
// With fewer cores, a thread for control connections would compete with the loop that it relieves.
constexpr size_t kMinOffloadCoreCount = 4;

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Task<Status> wait_until_ready(EventLoop& loop, int descriptor, uint32_t events,
                              MonotonicTime deadline) {
  Notifier became_ready;
  const DescriptorWatch watch(loop, descriptor, events,
                              [&](uint32_t) { became_ready.notify_all(); });
  if (loop.get_time() < deadline && co_await loop.wait_until(became_ready, deadline)) co_return {};
  co_return make_error(ErrorCode::timeout, "the peer did not answer within the timeout");
}

class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, OpenSslPointer<SSL_CTX> context)
      : loop_(loop), context_(std::move(context)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;

  Future<ConnectionResult> connect(std::string address, TrafficClass traffic_class,
                                   Duration timeout) override {
    Future<ConnectionResult> future;
    auto attempt = open_connection(std::move(address), traffic_class, loop_.get_time() + timeout);
    tasks_.spawn(report_attempt(std::move(attempt), future));
    return future;
  }

  // The public-key operations run on threads, so that a reconnection storm cannot stall the loop.
  Task<ConnectionResult> run_handshake(FileDescriptor socket,
                                       std::optional<TrafficClass> requested_class,
                                       MonotonicTime deadline) {
    auto stream = std::make_unique<TlsStream>(*context_, std::move(socket), requested_class);
    while (true) {
      auto step =
          loop_.offload_to(handshake_pool_, [this, deadline, input = std::move(stream)]() mutable {
            // Otherwise a long queue would spend all CPU time on handshakes that have timed out.
            Result<bool> is_complete =
                loop_.get_time() < deadline ? input->continue_handshake() : ErrorCode::timeout;
            return std::pair(std::move(input), std::move(is_complete));
          });
      Result<bool> is_complete;
      std::tie(stream, is_complete) = QFS_CO_TRY(co_await await_until(step, deadline, "handshake"));
      if (QFS_CO_TRY(is_complete)) break;
      QFS_CO_TRY(co_await wait_until_ready(loop_, stream->get_descriptor(), EPOLLIN, deadline));
    }
    co_return create_connection(std::move(stream), /*is_accepted=*/!requested_class);
  }

 private:
  ConnectionResult create_connection(std::unique_ptr<TlsStream> stream, bool is_accepted) {
    if (stream->get_traffic_class() == TrafficClass::bulk) {
      return create_movable_connection(loop_, QFS_TRY(bulk_threads_.acquire_loop()),
                                       std::move(stream), [] { return true; });
    }
    // A master's messages are few, and must not wait behind those of many clients.
    if (!is_accepted || stream->get_peer().role == CredentialRole::master ||
        get_core_count() < kMinOffloadCoreCount) {
      return std::make_unique<TlsConnection>(loop_, std::move(stream));
    }
    return create_movable_connection(loop_, QFS_TRY(control_thread_.acquire_loop()),
                                     std::move(stream), [this] { return loop_.is_busy(); });
  }

  template <typename T>
  Task<Result<T>> await_until(Future<T> future, MonotonicTime deadline, std::string_view step) {
    if (!future.is_ready() && !co_await loop_.wait_until(future.get_notifier(), deadline)) {
      co_return make_error(ErrorCode::timeout, "the {} timed out", step);
    }
    co_return co_await future;
  }

  static Task<> report_attempt(Task<ConnectionResult> attempt, Future<ConnectionResult> future) {
    ConnectionResult result = co_await attempt;
    if (!result && !result.has_error(ErrorCode::unauthorized)) {
      result = make_error(ErrorCode::unreachable, "{}", result.error());
    }
    future.set_value(std::move(result));
  }

  Task<ConnectionResult> open_connection(std::string address, TrafficClass traffic_class,
                                         MonotonicTime deadline) {
    const auto candidates = QFS_CO_TRY(co_await resolve_until(std::move(address), deadline));
    QFS_CO_TRY(co_await wait_for_handshake_threads(deadline));
    Result<FileDescriptor> socket;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const MonotonicTime now = loop_.get_time();
      const Duration timeout = (deadline - now) / static_cast<int>(candidates.size() - index);
      socket = co_await connect_socket(candidates[index], now + timeout);
      if (socket) co_return co_await run_handshake(socket.take_value(), traffic_class, deadline);
    }
    co_return socket.error();
  }

  // New connections pass through the pool's queue one at a time, so that it stays short and the
  // handshakes that have started can finish. One that would start too late is not started.
  Task<Status> wait_for_handshake_threads(MonotonicTime deadline) {
    const MonotonicTime last_start_time = deadline - (deadline - loop_.get_time()) / 2;
    const Semaphore::Permit permit = co_await connect_mutex_.acquire();
    if (loop_.get_time() > last_start_time) {
      co_return make_error(ErrorCode::timeout, "too many handshakes are in progress");
    }
    co_return co_await loop_.offload_to(handshake_pool_, [] { return Status(); });
  }

  Task<Result<std::vector<SocketAddress>>> resolve_until(std::string address,
                                                         MonotonicTime deadline) {
    auto lookup = loop_.offload_to(
        resolver_pool_, [this, address, deadline]() -> Result<std::vector<SocketAddress>> {
          // Skipping expired lookups bounds the queue while the name server is silent.
          if (loop_.get_time() >= deadline) return ErrorCode::timeout;
          return resolve_address(address);
        });
    co_return QFS_CO_TRY(co_await await_until(lookup, deadline, "name lookup"));
  }

  Task<Result<FileDescriptor>> connect_socket(SocketAddress address, MonotonicTime deadline) {
    FileDescriptor socket = QFS_CO_TRY(start_connecting(address));
    QFS_CO_TRY(co_await wait_until_ready(loop_, socket.get(), EPOLLOUT, deadline));
    QFS_CO_TRY(get_socket_status(socket));
    co_return socket;
  }

  EventLoop& loop_;
  const OpenSslPointer<SSL_CTX> context_;
  WorkerPool handshake_pool_{"tls-handshake", kMaxHandshakeThreadCount};
  WorkerPool resolver_pool_{"resolver", kMaxResolverThreadCount};
  Semaphore connect_mutex_{1};
  IoThreads bulk_threads_{{.thread_name = "bulk-io",
                           .max_thread_count = std::min(get_core_count(), kMaxBulkThreadCount)}};
  IoThreads control_thread_{{.thread_name = "control-io", .allows_polling = true}};
  TaskScope tasks_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(EventLoop& loop, TlsNetwork& network, FileDescriptor socket,
              Network::AcceptHandler on_accept)
      : loop_(loop),
        network_(network),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)) {
    tasks_.spawn(accept_connections());
  }

 private:
  Task<> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await handshake_slots_.acquire();
      Result<FileDescriptor> socket = accept_socket(socket_);
      if (socket) {
        tasks_.spawn(authenticate_peer(socket.take_value(), std::move(permit)));
        co_await loop_.yield();
      } else if (socket.has_error(ErrorCode::would_block)) {
        std::ignore =
            co_await wait_until_ready(loop_, socket_.get(), EPOLLIN, MonotonicTime::max());
      } else {
        // After EMFILE the socket stays readable, so waiting for it would spin.
        QFS_LOG(warning, "{}", socket.error());
        co_await loop_.sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Task<> authenticate_peer(FileDescriptor socket, Semaphore::Permit /*permit*/) {
    ConnectionResult connection = co_await network_.run_handshake(
        std::move(socket), std::nullopt, loop_.get_time() + kHandshakeTimeout);
    if (connection) {
      on_accept_(connection.take_value());
    } else {
      QFS_LOG(debug, "refused a connection: {}", connection.error());
    }
  }

  EventLoop& loop_;
  TlsNetwork& network_;
  const FileDescriptor socket_;
  Network::AcceptHandler on_accept_;
  Semaphore handshake_slots_{kMaxIncomingHandshakeCount};
  TaskScope tasks_;
};

Result<std::unique_ptr<Listener>> TlsNetwork::listen(const std::string& address,
                                                     AcceptHandler on_accept) {
  const auto candidates = resolve_address(address);
  Result<FileDescriptor> socket =
      candidates ? open_listening_socket(candidates->front()) : candidates.error();
  if (!socket) {
    return make_error(socket.error().code, "cannot listen on {}: {}", address, socket.error());
  }
  return std::make_unique<TlsListener>(loop_, *this, socket.take_value(), std::move(on_accept));
}

}  // namespace

Result<std::unique_ptr<Network>> create_tls_network(EventLoop& loop, const Credential& credential) {
  raise_open_file_limit();
  auto context = QFS_TRY(create_tls_context(credential));
  return std::make_unique<TlsNetwork>(loop, std::move(context));
}

}  // namespace quorumfs
