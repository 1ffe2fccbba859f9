#pragma once

#include "client/routing/router.h"

namespace quorumfs::client {

// Decides whether a lagging client reads from its read node or from the masters. After each own
// change it must wait until its source has that change, so a writer leaves a node whose feed is
// slow for a while. A few slow arrivals do not count, or each burst of load would move all writers.
class ReadDestination {
 public:
  void record_own_change(MonotonicTime now) { own_change_time_ = now; }

  // A node has answered after it waited `feed_wait` for a transaction.
  void record_feed_wait(MonotonicTime now, Duration feed_wait);

  Destination get_destination(MonotonicTime now) const;

 private:
  MonotonicTime own_change_time_ = MonotonicTime::min();
  Duration excess_wait_{};  // As of wait_end_time_. It drains with time.
  MonotonicTime wait_end_time_;
  MonotonicTime master_reads_end_time_;
};

}  // namespace quorumfs::client
