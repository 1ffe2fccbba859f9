// Decides whether this process is the master that the membership names, and makes an unverified or
// stale disk verified.
//
// Such a master requests an incarnation under a random ID, so the entry is created after this
// start. A quorum that has forgotten nothing commits it. The log up to that entry therefore holds
// every committed entry that the master acknowledged before, and no candidate for which it voted
// before can still win. Each chunk that it acknowledged is referenced before that entry or never,
// and the master secures those chunks too. Every master whose log holds the entry refuses all
// earlier incarnations, so an earlier process that still runs completes no quorum either.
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

  // Makes the disk stale if it names this master as the only voter, whose log holds every committed
  // entry, and `peer` reports a `commit` that it lacks.
  void check_sole_voter(const Peer& peer, const LogPosition& commit);

  // Compares this process with its incarnation in any master's log. If another disk obtained a
  // later one, this disk is stale. A process that has served is then superseded for as long as it
  // runs, so that two processes never take the incarnation from each other in turn.
  void check_incarnation(uint64_t incarnation, uint64_t claim_id);

  // Makes the disk stale if it was formatted for a new volume, and the peers already have one.
  void check_volume();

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

  struct Renewal {
    uint64_t request_id = 0;
    std::optional<uint64_t> change_id;  // Set while the request is being sent.
    std::optional<Target> target;
  };

  void start_renewal();
  void cancel_renewal();
  void stop_requests();

  ReplicaState& state_;
  MembershipManager& membership_manager_;
  const DiskVersion initial_disk_version_;
  std::optional<Renewal> renewal_;
};

}  // namespace quorumfs::consensus
