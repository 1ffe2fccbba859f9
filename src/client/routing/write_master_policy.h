#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "base/units.h"

namespace quorumfs::client {

// Chooses the master for a client that makes one large write after another. Each waits for the link
// to that master and for its links to a majority, which only a write can measure. So the writes go
// in rounds, of which a few try another master. See journal/pipelined-writes.md.
class WriteMasterPolicy {
 public:
  // `masters` are the indexes of the usable ones, in order of preference. It must not be empty.
  size_t select_master(std::span<const size_t> masters);

  // Takes the latency of a write of a full chunk to the master that was selected last.
  void record_latency(Duration latency);

 private:
  struct Estimate {
    Duration latency{};  // Zero if it is unknown.
    uint64_t round_number = 0;
  };

  void start_round(std::span<const size_t> masters);

  absl::flat_hash_map<size_t, Estimate> estimates_;
  std::optional<size_t> best_master_;
  std::optional<size_t> round_master_;
  uint64_t round_number_ = 0;
  int sample_count_ = 0;
  Duration total_latency_{};
};

}  // namespace quorumfs::client
