// Makes an unverified or stale disk verified.
//
// The master requests an incarnation that names its run ID, so the entry is created after this
// start. A quorum that has forgotten nothing commits it. The log up to that entry therefore holds
// every committed entry that the master acknowledged before, and no candidate for which it voted
// before can still win. Each chunk that it acknowledged is referenced before that entry or never,
// and the master secures those chunks too.
#pragma once

#include "consensus/membership_manager.h"

namespace quorumfs::consensus {

class Recovery {
 public:
  Recovery(ReplicaState& state, MembershipManager& membership_manager,
           DiskVersion initial_disk_version);

  // Makes an unverified disk stale if a peer has seen a later version of it than was found at
  // start.
  void check_disk_version(const Peer& peer, DiskVersion version);

  // Call it after each change of the applied state.
  void observe_applied_state(const AppliedState& applied);

  // Fails with invalid_argument if the disk is stale.
  Status trust_disk();

  void run_step();

 private:
  // The first applied state that holds the new incarnation.
  struct Target {
    Txid txid = 0;
    uint64_t epoch = 0;
    uint64_t incarnation = 0;
  };

  ReplicaState& state_;
  MembershipManager& membership_manager_;
  const DiskVersion initial_disk_version_;
  std::optional<uint64_t> change_id_;
  std::optional<Target> target_;
};

}  // namespace quorumfs::consensus
