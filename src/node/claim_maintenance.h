#pragma once

#include "fs/schema/command.h"
#include "node/claim_waiter.h"

namespace quorumfs::node {

// Runs on the sequencer. Releases idle claims, and removes the nodes that have stopped granting
// windows, so that writers neither wait for those nor claim anything without need.
class ClaimMaintenance {
 public:
  ClaimMaintenance(Runtime& runtime, ClaimWaiter& waiter, const fs::Volume& volume,
                   std::function<void(fs::CommandBody)> propose);

 private:
  Task<> release_claims();
  Task<> check_nodes();
  Task<> check_node(fs::WindowNodeRecord record);

  Runtime& runtime_;
  ClaimWaiter& waiter_;
  const fs::Volume& volume_;
  const std::function<void(fs::CommandBody)> propose_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
