#pragma once

#include <array>

#include "base/units.h"

namespace quorumfs::client {

enum class CommitPath : uint8_t {
  ordinary,  // Any master takes the request, and replies after the commit.
  direct,    // The sequencer takes it, and the client counts the acknowledgements.
};

// Chooses the path that has recently been faster, and keeps measuring the other one.
class CommitPathPolicy {
 public:
  // Call it for each mutation that could take the direct path.
  CommitPath select_path();

  // False until the direct path has been measured.
  bool is_direct_path_faster() const;

  void record_latency(CommitPath path, Duration latency);

 private:
  uint64_t selection_count_ = 0;
  std::array<Duration, 2> latencies_{};  // Moving averages, by CommitPath. Zero if unknown.
};

}  // namespace quorumfs::client
