#pragma once

#include <array>

#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Limits the bytes that backfill and scrub have in progress, by the latency of the clients of this
// node and of its sources. The baseline is their latency at the lowest limit, which it measures
// anew at intervals. The limit rises for as long as the latency stays near that baseline. Sends and
// serves GetClientLatencyRequest. See journal/backfill-rate.md.
class BackgroundPacer {
 public:
  // Each has the whole limit, so that a verification never waits for a write to a full disk.
  enum class Work : uint8_t { restoration, verification };

  BackgroundPacer(ChunkEnvironment environment, GetChunkSources list_sources);

  void record_client_latency(Duration latency);

  // Returns the size of a batch that may start at once.
  Task<uint64_t> wait_for_space(Work work);
  void start_batch(Work work, uint64_t size);
  void finish_batch(Work work, uint64_t size);

  uint64_t get_limit() const { return limit_; }

 private:
  // The clients of this node, or those of all its sources.
  struct ClientGroup {
    bool is_delayed() const;
    void update_baseline();

    LatencyTotals recent;  // Of the current interval.
    LatencyTotals baseline;
  };

  struct Source {
    std::optional<LatencyTotals> totals;  // From its last answer.
    bool is_polled = false;
  };

  Task<> adjust_limit();
  Task<> measure_baseline();
  Task<> run_interval();
  Task<> run_tick();
  Task<> poll_source(NodeDescriptor node);
  uint64_t count_recent_requests() const;
  bool are_clients_active() const;

  Runtime& runtime_;
  const GetChunkSources list_sources_;
  ChunkPeers peers_;
  LatencyTotals totals_;
  ClientGroup local_clients_;
  ClientGroup remote_clients_;
  absl::btree_map<NodeId, Source> sources_;
  std::optional<MonotonicTime> request_time_;  // When it last learned of a client's request.

  uint64_t limit_ = 0;  // Zero while there is no background work.
  std::array<uint64_t, 2> pending_sizes_{};
  MonotonicTime use_time_;
  Notifier space_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
