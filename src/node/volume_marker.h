#pragma once

#include "base/task_scope.h"
#include "io/process_identity.h"
#include "node/node.h"

namespace quorumfs::node {

// Keeps the ID of the node's volume in each of its directories, so that they stay bound to it while
// they hold no tree or log entry that names it. See docs/formats/volume-marker.md.
class VolumeMarker {
 public:
  explicit VolumeMarker(const Environment& environment);

  // Binds the process to the stored volume, and from then on stores each change of its volume.
  // Call it before the node sends or receives anything. Fails with volume_mismatch if the data
  // directory and the log directory differ.
  Task<Status> load_volume();

  // False if load_volume found no marker, not even a damaged one.
  bool was_found() const { return was_found_; }

  Task<> wait_until_stored();

 private:
  Task<Result<VolumeId>> read_marker(Disk& disk);
  Task<> store_changes();

  Runtime& runtime_;
  ProcessIdentity& identity_;
  std::vector<Disk*> disks_;
  VolumeId stored_volume_ = kNoVolume;  // On all disks.
  bool was_found_ = false;
  Notifier volume_stored_;
  TaskScope tasks_;
};

// Adds the nodes that this process refuses to the problems of `status`.
void append_refusals(const Environment& environment, NodeStatus& status);

}  // namespace quorumfs::node
