#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// Maintains the set of peers and exchanges heartbeats with them. Probes are rare while the cluster
// is idle or commits normally, and frequent from the moment that any master's work stalls.
class PeerMonitor {
 public:
  explicit PeerMonitor(ReplicaState& state) : state_(state) {}

  // Adds a master that may not be a member, unless its ID is known or there are too many.
  void add_contact(const NodeDescriptor& node);

  // Adds the new members, removes silent contacts, and applies the failure detectors' timeouts.
  void update_peers();

  // Returns whether to accept a message from the process `run_id`. While one process of a peer
  // answers the probes, any other is a clone or a predecessor.
  bool accept_process(Peer& peer, uint64_t run_id);

  // Copies the peers' disk versions to the hard state, so that they outlive this process.
  void save_disk_versions();

  void handle_heartbeat(Peer& peer, const Heartbeat& heartbeat);

  // Sends the probes that are due, and this master's report if it has changed. `wait_time` is when
  // this master's pending work last made progress, if there is any.
  void send_heartbeats(std::optional<MonotonicTime> wait_time);

 private:
  void add_members();
  void replace_peer(const NodeDescriptor& node);
  void check_connection(Peer& peer);
  bool is_expired(const Peer& peer) const;
  MonotonicTime get_next_probe_time(const Peer& peer) const;
  std::vector<PeerDiskVersion> list_disk_versions() const;
  PeerReport make_report() const;
  void send_heartbeat(Peer& peer, bool is_probe, std::optional<Duration> echo_time);

  ReplicaState& state_;
  uint64_t membership_version_ = 0;
  PeerReport broadcast_report_;
  bool is_stalled_ = false;
  MonotonicTime fast_probe_end_time_;
};

}  // namespace quorumfs::consensus
