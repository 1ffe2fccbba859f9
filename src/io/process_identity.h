#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/notifier.h"
#include "base/result.h"
#include "base/units.h"
#include "io/peer_identity.h"
#include "io/volume_history.h"
#include "io/volume_id.h"

namespace quorumfs {

// Who this process is, and whose frames it accepts. A certificate proves only a name, which a
// replacement, a clone and a reinstalled cluster share with the original. So the RPC layer stamps
// every frame, and passes every frame that it receives to check_sender. See journal/identity.md.
class ProcessIdentity {
 public:
  // The incarnation of each master, by name.
  using Incarnations = std::map<std::string, uint64_t, std::less<>>;

  const SenderStamp& get_stamp() const { return stamp_; }
  VolumeId get_volume() const { return stamp_.volume; }
  // The volume of the last node whose frame was accepted, confirmed or not. Never set on a master.
  VolumeId get_peer_volume() const { return peer_volume_; }
  Notifier& get_volume_notifier() { return volume_changed_; }

  VolumeHistory& get_history() { return history_; }
  bool is_master() const { return is_master_; }

  // Records that this process holds data of `volume`. Fails with volume_mismatch.
  Status bind_volume(VolumeId volume);

  // Records that a quorum of the masters serves this process's volume.
  void confirm_volume() { stamp_.is_volume_confirmed = true; }

  // True if the last serving master that this process has heard from has another volume.
  bool is_volume_replaced() const { return is_volume_replaced_; }

  // Only a master calls these.
  void set_own_incarnation(uint64_t incarnation);
  void set_adoption_threshold(size_t master_count) { adoption_threshold_ = master_count; }
  void set_member_incarnations(Incarnations incarnations) {
    member_incarnations_ = std::move(incarnations);
  }

  // Fails with volume_mismatch or superseded. A process without a volume
  // adopts the sender's if that is confirmed. A master also adopts one that as many masters name as
  // set_adoption_threshold requires.
  Status check_sender(const PeerIdentity& peer, const SenderStamp& stamp);

  // Logs the refusal of `peer`, unless it was logged recently, and keeps it for list_refusals.
  void record_refusal(const PeerIdentity& peer, const Error& error, MonotonicTime now);

  // Describes the nodes that are being refused, each as "refuses NAME at HOST: REASON".
  std::vector<std::string> list_refusals(MonotonicTime now) const;

  // The second returns the time of the last handshake with a node in either direction, or the
  // minimum. It shows that the node is reachable again.
  void record_handshake(const PeerIdentity& peer, MonotonicTime now);
  MonotonicTime get_handshake_time(const std::string& node_name) const;

  // Returns to the state of a new process.
  void reset();

 private:
  struct Refusal {
    bool is_current(MonotonicTime now) const;
    bool is_reportable() const;

    Error error;
    bool is_node = false;
    MonotonicTime first_time;
    MonotonicTime last_time;
    MonotonicTime next_log_time;
  };

  Status check_incarnation(const PeerIdentity& peer, uint64_t incarnation) const;
  void adopt_volume(VolumeId volume);
  void record_master_volume(const std::string& name, const SenderStamp& stamp);

  SenderStamp stamp_;
  VolumeId peer_volume_ = kNoVolume;
  VolumeHistory history_;
  bool is_master_ = false;
  bool is_volume_replaced_ = false;  // Never on a master.
  size_t adoption_threshold_ = 1;
  std::map<std::string, VolumeId> master_volumes_;  // By name, until this process has a volume.
  Incarnations member_incarnations_;
  std::map<std::tuple<std::string, std::string, ErrorCode>, Refusal>
      refusals_;                                          // By name and host.
  std::map<std::string, MonotonicTime> handshake_times_;  // By the name of the node.
  Notifier volume_changed_;
};

}  // namespace quorumfs
