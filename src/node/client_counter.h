#pragma once

#include <absl/container/flat_hash_set.h>

#include "io/network.h"

namespace quorumfs::node {

// Counts the connections that have recently sent a request.
class ClientCounter {
 public:
  void record_request(const PeerIdentity& peer, MonotonicTime now) {
    advance_period(now);
    connection_numbers_.insert(peer.connection_number);
  }

  size_t count_clients(MonotonicTime now) {
    advance_period(now);
    return std::max(connection_numbers_.size(), previous_count_);
  }

 private:
  static constexpr Duration kPeriod = 30s;

  void advance_period(MonotonicTime now) {
    if (now < period_end_time_) return;
    previous_count_ = now < period_end_time_ + kPeriod ? connection_numbers_.size() : 0;
    connection_numbers_.clear();
    period_end_time_ = now + kPeriod;
  }

  absl::flat_hash_set<uint64_t> connection_numbers_;
  size_t previous_count_ = 0;
  MonotonicTime period_end_time_;
};

}  // namespace quorumfs::node
