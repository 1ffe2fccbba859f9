#pragma once

#include <cstdint>

#include "base/units.h"

namespace quorumfs::client {

enum class CommitPath : uint8_t {
  ordinary,  // Any master takes the request, and replies after the commit.
  direct,    // The sequencer takes it, and the client counts the acknowledgements.
};

// Chooses the faster path. Now and then a mutation tries the other one, and is compared with the
// mutation before it. Only the winner counts, so neither a stall nor a change of the load misleads.
class CommitPathPolicy {
 public:
  // Call it for each mutation that could take the direct path.
  CommitPath select_path();

  CommitPath get_preferred_path() const {
    return score_ > 0 ? CommitPath::direct : CommitPath::ordinary;
  }

  // Call it for a mutation that took the `path` that select_path returned.
  void record_latency(CommitPath path, Duration latency);

 private:
  int score_ = 0;  // The direct path's recent wins less its losses.
  // The direct path needs a connection to every master, which a short-lived client would not repay.
  int calls_until_trial_ = 16;
  Duration preferred_latency_{};  // Of the last mutation on the preferred path, or zero.
};

}  // namespace quorumfs::client
