#pragma once

#include "consensus/replicated_log.h"
#include "fs/schema/command.h"
#include "fs/schema/records.h"
#include "node/disk_reserve.h"
#include "node/peer_channels.h"

namespace quorumfs::node {

// Keeps the replicated capacity, from which ENOSPC is decided, at the largest size that a majority
// of the masters can hold beside their reserves. It acts only while this master is the sequencer.
class CapacityMonitor {
 public:
  // `volume` follows the applied state. A `configured_capacity` of zero lets the disk alone limit
  // this master.
  CapacityMonitor(Runtime& runtime, RpcServer& server, PeerChannels& peers,
                  consensus::ReplicatedLog& log, DiskReserve& reserve, const fs::Volume& volume,
                  uint64_t configured_capacity);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Result<fs::SetCapacity> get_local_limits() const;
  void record_measurement();
  Task<> record_measurements();
  fs::SetCapacity select_limits(std::vector<fs::SetCapacity> limits);
  Task<Status> update_capacity();
  Task<> update_periodically();

  Runtime& runtime_;
  PeerChannels& peers_;
  consensus::ReplicatedLog& log_;
  DiskReserve& reserve_;
  const fs::Volume& volume_;
  const uint64_t configured_capacity_;
  std::optional<fs::SetCapacity> measured_limits_;
  std::optional<MonotonicTime> full_time_;  // Since when no majority has reported free space.
  TaskScope tasks_;
};

}  // namespace quorumfs::node
