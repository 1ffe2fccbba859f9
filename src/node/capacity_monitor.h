#pragma once

#include "consensus/replicated_log.h"
#include "node/node.h"
#include "node/peer_channels.h"
#include "node/query_executor.h"

namespace quorumfs::node {

// Keeps the replicated capacity, from which ENOSPC is decided, at the largest size that a majority
// of the masters can hold. It acts only while this master is the sequencer.
class CapacityMonitor {
 public:
  // A `configured_capacity` of zero lets the disk alone limit this master.
  CapacityMonitor(Environment environment, RpcServer& server, PeerChannels& peers,
                  consensus::ReplicatedLog& log, QueryExecutor& executor,
                  uint64_t configured_capacity);

  // False if the volume had no room for `size` more bytes when it was last looked at.
  bool has_space(uint64_t size) const { return size <= free_bytes_; }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Result<VolumeUsage>> read_usage();
  Task<Status> measure_local_capacity();
  Task<Status> update_capacity();
  Task<> update_periodically();

  const Environment environment_;
  PeerChannels& peers_;
  consensus::ReplicatedLog& log_;
  QueryExecutor& executor_;
  const uint64_t configured_capacity_;
  DiskSpace disk_space_;
  uint64_t free_bytes_ = UINT64_MAX;  // Of the volume.
  std::optional<uint64_t> local_capacity_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
