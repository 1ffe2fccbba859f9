#pragma once

#include "base/units.h"

namespace quorumfs {

// Limits the bytes that a bulk connection has in the network. TCP alone fills the queue of the
// slowest link, and every commit on that link then waits behind it. See journal/bulk-pacing.md.
class SendWindow {
 public:
  // What the kernel has measured of a connection.
  struct Path {
    Duration round_trip{};  // A moving average.
    Duration min_round_trip{};
    size_t segment_size = 0;
  };

  // Call it after each send. `has_backlog` tells whether more bytes wait for the socket.
  void record_send(int descriptor, MonotonicTime now, bool has_backlog);

  // Moves the size toward that at which the round trip shows only a short queue. It grows only if
  // it `was_full`, because an unused window would admit a burst later.
  static size_t compute_size(size_t size, const Path& path, bool was_full);

 private:
  size_t size_ = 2 * kMiB;  // A new connection is not slowed before it has built a queue.
  bool was_full_ = false;
  MonotonicTime next_update_time_;
};

}  // namespace quorumfs
