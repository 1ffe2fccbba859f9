#include "io/tls_network.h"

#include <map>

#include "base/log.h"
#include "base/semaphore.h"
#include "base/text.h"
#include "io/descriptor_table.h"
#include "io/io_threads.h"
#include "io/movable_connection.h"
#include "io/revocation_list.h"
#include "io/tcp_socket.h"
#include "io/tls_connection.h"

namespace quorumfs {
namespace {

using ConnectionResult = Result<std::unique_ptr<Connection>>;

constexpr Duration kHandshakeTimeout = 5s;
// At the limit of sockets, an incoming handshake waits only this long for each message of its peer.
constexpr Duration kSaturatedInputTimeout = 500ms;
constexpr Duration kNameRefreshTimeout = 100ms;  // Then the previous result is used.
constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kConnectionCheckInterval = 500ms;
constexpr Duration kCredentialPollInterval = 2s;
constexpr size_t kMaxIncomingHandshakeCount = 1024;  // That have received a message.
constexpr size_t kMaxHandshakeThreadCount = 4;
constexpr size_t kMaxResolverThreadCount = 8;
constexpr size_t kMaxBulkThreadCount = 8;

Task<Status> wait_until_ready(EventLoop& loop, int descriptor, uint32_t events,
                              MonotonicTime deadline) {
  Notifier became_ready;
  const DescriptorWatch watch(loop, descriptor, events,
                              [&](uint32_t) { became_ready.notify_all(); });
  if (loop.get_time() < deadline && co_await loop.wait_until(became_ready, deadline)) co_return {};
  co_return make_error(ErrorCode::timeout, "the peer did not answer within the timeout");
}

struct TlsIdentity {
  Credential credential;
  CertificateInfo certificate;
  OpenSslPointer<SSL_CTX> context;
};

Result<TlsIdentity> create_identity(const Credential& credential) {
  return TlsIdentity{credential, QFS_TRY(inspect_credential(credential)),
                     QFS_TRY(create_tls_context(credential))};
}

struct NameLookup {
  // The last success, if there was one.
  Result<std::vector<SocketAddress>> result =
      make_error(ErrorCode::timeout, "the name lookup timed out");
  bool is_running = false;
  MonotonicTime start_time;
  Notifier finished;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, TlsIdentity identity) : loop_(loop), identity_(std::move(identity)) {
    tasks_.spawn(check_connections_periodically());
    if (!identity_.credential.directory.empty()) tasks_.spawn(reload_credential_periodically());
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;

  Future<ConnectionResult> connect(std::string address, TrafficClass traffic_class,
                                   Duration timeout) override {
    Future<ConnectionResult> future;
    auto attempt = open_connection(std::move(address), traffic_class, loop_.get_time() + timeout);
    tasks_.spawn(report_attempt(std::move(attempt), future));
    return future;
  }

  NetworkStatistics get_statistics() const override {
    NetworkStatistics statistics = sockets_->get_statistics();
    statistics.credential_expiry_time = identity_.certificate.expiry_time;
    return statistics;
  }

  Task<> resolve_addresses(std::vector<std::string> addresses) {
    for (const std::string& address : addresses) start_lookup(address);
    for (auto& [address, lookup] : lookups_) {
      if (lookup.is_running) co_await lookup.finished.wait();
    }
  }

  bool can_accept() const { return sockets_->can_accept(); }

  std::unique_ptr<TlsStream> create_stream(FileDescriptor socket,
                                           std::optional<TrafficClass> requested_class) {
    return std::make_unique<TlsStream>(*identity_.context, std::move(socket), requested_class,
                                       sockets_);
  }

  // Sockets that send nothing must not keep others waiting in the kernel's backlog.
  Task<Status> wait_for_input(const TlsStream& stream, bool is_accepted, MonotonicTime deadline) {
    while (true) {
      const MonotonicTime time = std::min(deadline, loop_.get_time() + kSaturatedInputTimeout);
      Status status = co_await wait_until_ready(loop_, stream.get_descriptor(), EPOLLIN, time);
      if (status || time == deadline) co_return status;
      if (is_accepted && time < saturation_time_ + kSaturatedInputTimeout) co_return status;
    }
  }

  void record_saturation() { saturation_time_ = loop_.get_time(); }

  // The public-key operations run on threads, so that a reconnection storm cannot stall the loop.
  Task<ConnectionResult> run_handshake(std::unique_ptr<TlsStream> stream, bool is_accepted,
                                       MonotonicTime deadline) {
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
      QFS_CO_TRY(co_await wait_for_input(*stream, is_accepted, deadline));
    }
    co_return create_connection(std::move(stream), is_accepted);
  }

 private:
  Task<> check_connections_periodically() {
    while (true) {
      co_await loop_.sleep_for(kConnectionCheckInterval);
      sockets_->end_excess_connections();
      sockets_->end_invalid_connections(loop_.get_wall_time(), [this](const PeerIdentity& peer) {
        return !check_not_revoked(peer);
      });
    }
  }

  Task<> reload_credential_periodically() {
    for (std::string logged_message;;) {
      co_await loop_.sleep_for(kCredentialPollInterval);
      if (const Status list_status = co_await reload_revocation_list(); !list_status) {
        QFS_LOG(error, "cannot reload the revocation list: {}", list_status.error());
      }
      const Status status = co_await reload_credential();
      const std::string message = status ? "" : to_string(status.error());
      if (std::exchange(logged_message, message) == message || status) continue;
      QFS_LOG(warning, "keeping the current credential: directory={}: {}",
              escape_bytes(identity_.credential.directory.native()), message);
    }
  }

  Task<Status> reload_revocation_list() {
    const auto serial_numbers = loop_.offload_to(
        resolver_pool_,
        [directory = identity_.credential.directory] { return read_revocation_list(directory); });
    for (const uint64_t serial_number : QFS_CO_TRY(co_await serial_numbers))
      revoke_credential(serial_number);
    co_return {};
  }

  // While the files are being replaced, the key does not match the certificate, and this fails.
  Task<Status> reload_credential() {
    const Credential credential = QFS_CO_TRY(co_await loop_.offload_to(
        resolver_pool_,
        [directory = identity_.credential.directory] { return load_credential(directory); }));
    const auto get_files = [](const Credential& files) {
      return std::tie(files.authority_certificate, files.certificate, files.private_key);
    };
    if (get_files(credential) == get_files(identity_.credential)) co_return {};
    TlsIdentity identity = QFS_CO_TRY(create_identity(credential));
    const PeerIdentity& subject = identity.certificate.identity;
    const PeerIdentity& current_subject = identity_.certificate.identity;
    if (subject.name != current_subject.name || subject.role != current_subject.role ||
        subject.confinement != current_subject.confinement) {
      co_return make_error(ErrorCode::unauthorized,
                           "the new certificate has another name or role, or other limits: name={}",
                           escape_bytes(subject.name));
    }
    QFS_LOG(info, "loaded a new credential: serial_number={:016x} expiry_time={}",
            subject.serial_number, format_time(identity.certificate.expiry_time));
    identity_ = std::move(identity);
    co_return {};
  }

  ConnectionResult create_connection(std::unique_ptr<TlsStream> stream, bool is_accepted) {
    // A revoked server must receive no request. A revoked client gets an error for each of its own.
    if (const Status status = check_not_revoked(stream->get_peer()); !status && !is_accepted) {
      return make_error(ErrorCode::unreachable, "{}", status.error().message);
    }
    if (stream->get_traffic_class() == TrafficClass::bulk) {
      return create_movable_connection(loop_, QFS_TRY(bulk_threads_.acquire_loop()),
                                       std::move(stream), [] { return true; });
    }
    // A master's messages are few, and must not wait behind those of many clients.
    if (!is_accepted || stream->get_peer().role == CredentialRole::master ||
        get_core_count() < EventLoop::kMinOffloadCoreCount) {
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
      if (!socket) continue;
      co_return co_await run_handshake(create_stream(socket.take_value(), traffic_class),
                                       /*is_accepted=*/false, deadline);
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

  // A lookup outlives the connection attempt that started it, so a late result serves the next one.
  Task<Result<std::vector<SocketAddress>>> resolve_until(std::string address,
                                                         MonotonicTime deadline) {
    NameLookup& lookup = start_lookup(address);
    if (lookup.result) deadline = std::min(deadline, lookup.start_time + kNameRefreshTimeout);
    if (lookup.is_running) co_await loop_.wait_until(lookup.finished, deadline);
    co_return lookup.result;
  }

  NameLookup& start_lookup(const std::string& address) {
    NameLookup& lookup = lookups_[address];
    if (!std::exchange(lookup.is_running, true)) {
      lookup.start_time = loop_.get_time();
      tasks_.spawn(run_lookup(address, lookup));
    }
    return lookup;
  }

  Task<> run_lookup(std::string address, NameLookup& lookup) {
    auto result =
        co_await loop_.offload_to(resolver_pool_, [address] { return resolve_address(address); });
    // An outdated address is harmless, because the certificate identifies the peer.
    if (result || !lookup.result) lookup.result = std::move(result);
    lookup.is_running = false;
    lookup.finished.notify_all();
  }

  Task<Result<FileDescriptor>> connect_socket(SocketAddress address, MonotonicTime deadline) {
    FileDescriptor socket = QFS_CO_TRY(start_connecting(address));
    QFS_CO_TRY(co_await wait_until_ready(loop_, socket.get(), EPOLLOUT, deadline));
    QFS_CO_TRY(get_socket_status(socket));
    co_return socket;
  }

  EventLoop& loop_;
  TlsIdentity identity_;
  const std::shared_ptr<SocketTable> sockets_ = std::make_shared<SocketTable>();
  MonotonicTime saturation_time_;  // When a connection last waited for a descriptor.
  WorkerPool handshake_pool_{"tls-handshake", kMaxHandshakeThreadCount};
  WorkerPool resolver_pool_{"resolver", kMaxResolverThreadCount};
  std::map<std::string, NameLookup> lookups_;  // By address.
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
      std::ignore = co_await wait_until_ready(loop_, socket_.get(), EPOLLIN, MonotonicTime::max());
      Result<FileDescriptor> socket;
      while (network_.can_accept() && (socket = accept_socket(socket_))) {
        tasks_.spawn(authenticate_peer(network_.create_stream(socket.take_value(), std::nullopt)));
        co_await loop_.yield();
      }
      if (socket.has_error(ErrorCode::would_block)) continue;
      // The socket stays readable, so waiting for it would spin.
      if (!socket) QFS_LOG(debug, "{}", socket.error());
      network_.record_saturation();
      co_await loop_.sleep_for(kAcceptRetryDelay);
    }
  }

  Task<ConnectionResult> run_handshake(std::unique_ptr<TlsStream> stream) {
    QFS_CO_TRY(co_await network_.wait_for_input(*stream, /*is_accepted=*/true,
                                                loop_.get_time() + kHandshakeTimeout));
    const Semaphore::Permit permit = co_await handshake_slots_.acquire();
    co_return co_await network_.run_handshake(std::move(stream), /*is_accepted=*/true,
                                              loop_.get_time() + kHandshakeTimeout);
  }

  Task<> authenticate_peer(std::unique_ptr<TlsStream> stream) {
    ConnectionResult connection = co_await run_handshake(std::move(stream));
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

Task<> resolve_addresses(Network& network, std::vector<std::string> addresses) {
  return dynamic_cast<TlsNetwork&>(network).resolve_addresses(std::move(addresses));
}

Result<std::unique_ptr<Network>> create_tls_network(EventLoop& loop, const Credential& credential) {
  raise_descriptor_limit();
  std::unique_ptr<Network> network =
      std::make_unique<TlsNetwork>(loop, QFS_TRY(create_identity(credential)));
  if (credential.directory.empty()) return network;
  for (const uint64_t serial_number : QFS_TRY(read_revocation_list(credential.directory))) {
    network->revoke_credential(serial_number);
  }
  return network;
}

}  // namespace quorumfs
