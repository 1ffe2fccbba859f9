#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <mutex>
#include <optional>

#include "io/network.h"

namespace quorumfs {

// How many accepted sockets fit the process's limit on open files. Half of that limit, but at most
// 1,024 descriptors, is left for files and outgoing connections. See journal/connection-limits.md.
struct SocketLimits {
  static SocketLimits compute(uint64_t descriptor_limit);
  static SocketLimits read_current();

  // A peer with `role` is refused if this many peers are connected.
  uint64_t get_peer_limit(CredentialRole role) const;

  uint64_t max_socket_count = 0;  // Includes those in their handshake.
  uint64_t reserved_count = 0;    // The part of it that ordinary clients cannot use.
};

// The open sockets of one Network. It limits the accepted ones, and ends those whose certificates
// are no longer valid. Thread-safe, because sockets move between threads.
class SocketTable {
  struct Entry {
    int descriptor = -1;
    bool is_accepted = false;
    std::optional<PeerIdentity> peer;  // Set once it is admitted.
    WallTime expiry_time;
    bool is_counted = false;   // In `client_counts_`.
    bool was_revoked = false;  // At the last call of end_invalid_connections.
  };

 public:
  // Lists one socket. Destroy it before the socket is closed.
  class Registration {
   public:
    Registration(std::shared_ptr<SocketTable> table, int descriptor, bool is_accepted);
    Registration(Registration&&) = delete;
    ~Registration();

    // Returns false if the socket was accepted, and `peer` is beyond its limit. A client there
    // takes the newest connection of a credential that has more. `expiry_time` is the earlier one
    // of the two certificates.
    bool admit_peer(const PeerIdentity& peer, WallTime expiry_time);

   private:
    const std::shared_ptr<SocketTable> table_;
    std::list<Entry>::iterator entry_;
  };

  // False while accepting another socket would exceed SocketLimits::max_socket_count.
  bool can_accept() const;

  // Shuts down the sockets that have expired. A revoked peer lasts until the next call, so that its
  // requests get an error that says why.
  void end_invalid_connections(WallTime now,
                               absl::FunctionRef<bool(const PeerIdentity&)> is_revoked);

  // Shuts down the newest connections of clients if the limit has been lowered below their number.
  void end_excess_connections();

  NetworkStatistics get_statistics() const;

 private:
  // These need the mutex.
  bool evict_for_client(const PeerIdentity& client);
  void remove_from_count(Entry& entry);

  mutable std::mutex mutex_;
  // The accepted connections of ordinary clients, by the name of their credential.
  absl::flat_hash_map<std::string, uint64_t> client_counts_;
  std::list<Entry> entries_;
  uint64_t accepted_count_ = 0;
  uint64_t admitted_count_ = 0;  // Of the accepted sockets.
  uint64_t refused_count_ = 0;
};

}  // namespace quorumfs
