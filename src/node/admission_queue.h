#pragma once

#include <absl/container/node_hash_map.h>

#include "base/notifier.h"
#include "io/network.h"

namespace quorumfs::node {

// Limits the requests that run at once, so that the backlog of an overload forms here, where the
// connections are served round-robin, and not in the log or the event loop, which are first-in,
// first-out. A connection with no running request never waits. See journal/admission-control.md.
class AdmissionQueue {
  struct ConnectionState;

 public:
  // Bounds the throughput of one queue to this many requests per request latency.
  static constexpr size_t kMaxRunningCount = 512;

  // Limits of the running and waiting requests together. Above half of either, only connections
  // with fewer than kFairRequestCount requests may add one.
  static constexpr size_t kMaxRequestCount = 65536;
  static constexpr size_t kMaxRequestBytes = 512 * kMiB;
  static constexpr size_t kFairRequestCount = 8;

  // One request, from its arrival until it is destroyed. Await it before running the request. The
  // address of `peer` identifies the connection.
  class Ticket : public AutoUnlinkHook {
   public:
    Ticket(AdmissionQueue& queue, const PeerIdentity& peer, size_t size = 0);
    Ticket(Ticket&&) = delete;
    ~Ticket();

    bool await_ready() const { return !is_linked(); }
    void await_suspend(std::coroutine_handle<> coroutine) { waiter_.coroutine = coroutine; }
    void await_resume() const {}

    // Lets the request run without waiting.
    void skip_queue();

   private:
    friend class AdmissionQueue;

    AdmissionQueue& queue_;
    const PeerIdentity& peer_;
    ConnectionState& connection_;
    const size_t size_;
    Waiter waiter_;
  };

  // Fails with `overloaded` if `peer` may not add a request of `size` bytes.
  Status check_capacity(const PeerIdentity& peer, size_t size = 0) const;

  size_t get_request_count() const { return request_count_; }

 private:
  struct ConnectionState : AutoUnlinkHook {
    size_t request_count = 0;
    size_t running_count = 0;
    AutoUnlinkList<Ticket> waiting_tickets;
  };

  void admit_ticket(Ticket& ticket);

  absl::node_hash_map<const PeerIdentity*, ConnectionState> connections_;  // Those with requests.
  AutoUnlinkList<ConnectionState> waiting_connections_;
  size_t request_count_ = 0;
  size_t request_bytes_ = 0;
  size_t running_count_ = 0;
};

}  // namespace quorumfs::node
