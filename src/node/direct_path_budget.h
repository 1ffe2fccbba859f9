#pragma once

#include "base/units.h"

namespace quorumfs::node {

// Decides which share of the replies invites a client to the direct path. Each client gains by
// that path even while it congests the sequencer, since the ordinary path waits in the same queues.
// So the clients' own measurements cannot bound its use. See journal/peak-on-separate-machines.md.
class DirectPathBudget {
 public:
  // Call it for each committed entry, whichever masters took its commands.
  void record_commands(MonotonicTime now, size_t command_count, uint64_t data_size);

  // Returns a value from 0 to 1. A threshold would make all clients come and leave together.
  double compute_share(double sequencer_utilization_percent) const;

 private:
  MonotonicTime interval_start_time_;
  size_t interval_command_count_ = 0;
  uint64_t interval_data_size_ = 0;
  double bytes_per_second_ = 0;
  double commands_per_second_ = 0;  // In the previous interval.
};

}  // namespace quorumfs::node
