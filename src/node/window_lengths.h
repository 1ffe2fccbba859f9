#pragma once

#include <absl/container/btree_map.h>

#include "base/recent_minimum.h"
#include "protocol/window_messages.h"

namespace quorumfs::node {

// Chooses the length of each window, and the longest one that the node must register. A slower link
// or barrier makes the windows longer, and so the requests rarer. It does no I/O.
class WindowLengths {
 public:
  WindowLengths(uint64_t instance, NodeDescriptor self) : node_{instance, std::move(self)} {}

  // What the node must be registered as.
  const WindowNode& get_node() const { return node_; }

  Duration get_barrier_latency() const { return barrier_latency_.get_value(); }
  void record_barrier(Duration latency) { barrier_latency_.add_sample(latency); }

  // Returns the length that `request` needs.
  Duration record_request(const WindowRequest& request, MonotonicTime now);

  // Returns the longest window that the writers wait for, given the applied `registration`.
  Duration compute_limit(const WindowNode& registration);

 private:
  WindowNode node_;
  RecentMinimum barrier_latency_;
  absl::btree_map<Duration, MonotonicTime> request_times_;  // The last of each length.
  Duration safe_length_{};  // No registration that may still commit is shorter.
};

}  // namespace quorumfs::node
