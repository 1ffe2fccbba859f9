#pragma once

#include <absl/container/node_hash_map.h>

#include "io/network.h"
#include "io/runtime.h"

namespace quorumfs::node {

// Limits the requests that run at once, so that the backlog of an overload forms here, where the
// connections get equal shares, and not in the log or the event loop, which are first-in,
// first-out. The only request of a connection never waits, and does not count toward the limit.
// See journal/admission-control.md.
class AdmissionQueue {
  struct ConnectionState;

 public:
  // Bounds the throughput to about this many requests per request latency.
  static constexpr size_t kSlotCount = 512;

  // Limits of the running and waiting requests together. Above half of either, only connections
  // with fewer than kFairRequestCount requests may add one. Below that, each waiting connection may
  // have an equal part of that half, which bounds the wait of its last request.
  static constexpr size_t kMaxRequestCount = 65536;
  static constexpr size_t kMaxRequestBytes = 512 * kMiB;
  static constexpr size_t kFairRequestCount = 8;

  // A connection that has used less than its share may run this many requests ahead of the others.
  static constexpr uint64_t kBurstCount = 16;

  // A longer wait is reported to the client, which then keeps more of its backlog to itself.
  static constexpr Duration kCongestionDelay = 20ms;

  // A period of congestion ends after this long without a congested request.
  static constexpr Duration kMaxCongestionGap = 1s;

  // One request, from its arrival until it is destroyed. Await it before running the request.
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

    // True if the request waited for longer than kCongestionDelay.
    bool is_congested() const { return is_congested_; }

   private:
    friend class AdmissionQueue;

    AdmissionQueue& queue_;
    ConnectionState& connection_;
    const size_t size_;
    std::optional<MonotonicTime> wait_start_time_;
    bool holds_slot_ = false;
    bool is_congested_ = false;
    Waiter waiter_;
  };

  explicit AdmissionQueue(Runtime& runtime) : runtime_(runtime) {}

  // Fails with `overloaded` if `peer` may not add a request of `size` bytes.
  Status check_capacity(const PeerIdentity& peer, size_t size = 0) const;

  size_t get_request_count() const { return request_count_; }

  // The length of the current period of congestion, or zero if there is none.
  Duration get_congestion_duration() const;

 private:
  using SetHook = boost::intrusive::set_base_hook<>;

  struct ConnectionState : AutoUnlinkHook, SetHook {
    bool operator<(const ConnectionState& other) const { return virtual_time < other.virtual_time; }

    uint64_t number = 0;
    uint64_t virtual_time = 0;  // Rises with each admitted request. The lowest is served first.
    size_t request_count = 0;
    size_t running_count = 0;
    AutoUnlinkList<Ticket> waiting_tickets;
  };

  void fill_free_slots();
  void admit_ticket(Ticket& ticket);
  void record_congestion();
  void remove_from_waiting(ConnectionState& connection);
  void erase_idle_connections();

  Runtime& runtime_;
  absl::node_hash_map<uint64_t, ConnectionState> connections_;  // By number.
  boost::intrusive::multiset<ConnectionState> waiting_connections_;
  AutoUnlinkList<ConnectionState> idle_connections_;  // Kept while their virtual time matters.
  uint64_t virtual_time_ = kBurstCount;  // The highest at which a connection got a slot.
  size_t request_count_ = 0;
  size_t request_bytes_ = 0;
  size_t used_slot_count_ = 0;
  MonotonicTime congestion_start_time_;
  MonotonicTime last_congestion_time_;
};

}  // namespace quorumfs::node
