#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/future.h"
#include "base/result.h"
#include "base/units.h"
#include "io/peer_identity.h"

namespace quorumfs {

constexpr size_t kMaxFrameSize = 16 * kMiB;

class ProcessIdentity;

// Bulk connections do their socket I/O and TLS on I/O threads. Control connections do both on the
// event loop, with no thread hand-off, except that a busy server moves those of its clients to an
// I/O thread. Handlers always run on the event loop.
enum class TrafficClass : uint8_t { control, bulk };

// An ordered, reliable, mutually authenticated stream of frames. Destroying it closes it and stops
// its handlers; a handler must not destroy its own connection.
class Connection {
 public:
  struct Handlers {
    absl::AnyInvocable<void(Buffer frame)> on_frame;
    absl::AnyInvocable<void(Error reason)> on_close;  // Called at most once, and last.
    // Optional. Called every few milliseconds while bytes arrive and a frame remains incomplete,
    // with the time that 1 MiB takes at their rate.
    absl::AnyInvocable<void(Duration time_per_mebibyte)> on_partial_frame;
  };

  virtual ~Connection() = default;

  // Starts delivery. Handlers are called only by the event loop, never from inside another method.
  virtual void start_receiving(Handlers handlers) = 0;

  // Stops or resumes reading from the socket, which applies back-pressure to the peer. Frames that
  // were already read may still be delivered.
  virtual void set_receiving_paused(bool is_paused) = 0;

  // Queues a frame of at most kMaxFrameSize bytes, or drops it if the connection has closed. The
  // frames of one event loop iteration leave together. The caller bounds the queue.
  virtual void send_frame(BufferChain frame) = 0;

  // Returns the number of queued bytes that the kernel has not accepted yet.
  virtual size_t get_queued_size() const = 0;

  virtual const PeerIdentity& get_peer() const = 0;

  // Returns the network's shortest round trip during the handshake.
  virtual Duration get_initial_round_trip() const = 0;
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

struct NetworkStatistics {
  WallTime credential_expiry_time;  // Of the credential that new connections present.
  uint64_t connection_count = 0;    // Accepted ones, including those in their handshake.
  uint64_t max_client_connection_count = 0;
  uint64_t refused_connection_count = 0;  // For lack of file descriptors.
};

// Addresses have the form "host:port".
class Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  Network();
  virtual ~Network();

  // That of the one process that uses this network.
  ProcessIdentity& get_process_identity() const { return *process_identity_; }

  // Calls `on_accept` for each authenticated connection, which has the class that its client chose.
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;

  // Fails with `unreachable` within `timeout`, or with `unauthorized` if a certificate is refused.
  virtual Future<Result<std::unique_ptr<Connection>>> connect(std::string address,
                                                              TrafficClass traffic_class,
                                                              Duration timeout) = 0;

  virtual NetworkStatistics get_statistics() const { return {}; }

  // The RPC layer accepts no request or response from a revoked peer, and its connections end
  // within a second.
  void revoke_credential(uint64_t serial_number) { revoked_serial_numbers_.insert(serial_number); }
  Status check_not_revoked(const PeerIdentity& peer) const {
    if (!revoked_serial_numbers_.contains(peer.serial_number)) return {};
    return make_error(ErrorCode::unauthorized, "the credential was revoked: credential={}",
                      peer.name);
  }

 private:
  const std::unique_ptr<ProcessIdentity> process_identity_;
  absl::flat_hash_set<uint64_t> revoked_serial_numbers_;
};

}  // namespace quorumfs
