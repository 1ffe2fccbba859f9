// The file data of one node. A master or a slave has a ChunkReplica, and a cache has a
// ChunkService. Each registers its own request handlers, ReadChunkRequest included. Stop the
// RpcServer, and cancel the tasks that await it, before destroying it. Destroying it is equivalent
// to a process crash.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "chunk/arriving_chunk.h"
#include "chunk/space_budget.h"
#include "consensus/log_entry.h"
#include "fs/operations/applied_entry.h"
#include "fs/schema/command.h"
#include "io/disk.h"
#include "protocol/admin_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::btree {
class Tree;
}

namespace quorumfs::replication {

// Everything in it outlives the service.
struct ChunkEnvironment {
  Runtime& runtime;
  Network& network;
  RpcServer& server;
  Disk& disk;
};

// Returns the nodes from which chunks may be fetched now: every master, or no node while they are
// unknown. Called once per fetch.
using GetChunkSources = std::function<std::vector<NodeDescriptor>()>;

struct ChunkOptions {
  NodeId self{};
  // A cache tries the sources in order; a replica spreads its requests over those that are masters
  // or slaves. Both skip `self`.
  GetChunkSources get_sources;
  uint64_t memory_cache_size = 256 * kMiB;

  // The rest is for replicas.
  std::vector<NodeDescriptor> fallback_sources;  // Asked for the chunks that no source has.
  // Returns whether the node follows the cluster's transactions as they commit.
  std::function<bool()> is_live = [] { return true; };
};

class ChunkService {
 public:
  virtual ~ChunkService() = default;

  // Returns a verified slice from memory, the disk or another node. `range` may be untrusted. Fails
  // with not_found if no node has the chunk, as after it was freed.
  virtual Task<Result<ChunkSlice>> read_slice(ChunkRange range) = 0;

  // Spawn it beside read_slice for a request from `client`. See RpcServer::report_queue_progress.
  virtual Task<> report_read_progress(const PeerIdentity& client) = 0;

  // See WarmChunkRequest.
  virtual Task<Result<CachePlacement>> warm_chunk(ChunkReference /*chunk*/) {
    co_return make_error(ErrorCode::not_supported, "the node is not a cache");
  }

  virtual void append_metrics(std::vector<Metric>& metrics) const = 0;

  // Reports a served mutation or query. Backfill and scrub slow down when they delay those.
  virtual void record_client_latency(Duration /*latency*/) {}

  // Verifies every chunk and repairs bad copies. Adds to the chunk counts, `repaired_count` and
  // `problems` of `progress` as it runs.
  virtual Task<> scrub_chunks(ScrubProgress& progress) = 0;
};

// A full copy. In the background it fetches the chunks that its tree lists, and releases the rest.
class ChunkReplica : public ChunkService {
 public:
  // Call it after the tree has applied `changes`, without suspending in between. Embedded chunks
  // are readable at once; those that the caller does not have are fetched.
  virtual void record_transaction(const btree::ChangeSet& changes,
                                  std::span<const fs::EmbeddedChunk> embedded_chunks) = 0;

  // Call it after a resync has replaced the tree's contents, without suspending in between.
  virtual void record_resync() = 0;

  // Await it before a transaction with embedded chunks, to bound their memory. On a nearly full
  // disk, it may make record_transaction treat them as missing.
  virtual Task<> wait_for_buffer_space() = 0;

  // Makes the embedded chunks of the recorded transactions durable. It must finish before a
  // checkpoint that covers them becomes durable.
  virtual Task<> sync_embedded_chunks() = 0;

  // Reports that a restart cannot return to a tree older than `txid`.
  virtual void report_checkpoint(Txid txid) = 0;

  // Writes of large chunks leave `sizes` of the disk free. A new chunk is refused, and a missing
  // one waits.
  virtual void set_reserved_sizes(chunk::ReservedSizes sizes) = 0;

  // Returns the size of the chunks of recent transactions that have yet to reach the disk.
  virtual uint64_t get_unwritten_size() const = 0;

  // Keeps the bytes of every chunk that the tree listed at `txid` or later, freed or not. Before
  // the first call nothing extra is kept.
  virtual void retain_chunks(Txid txid) = 0;

  // Returns once every live chunk that was born at or before `txid` is durable on this node, or
  // lost: no master has it.
  virtual Task<> wait_for_data(Txid txid) = 0;

  // True if the node is live and known to hold every chunk. Only those that were born in the last
  // 3 s, while it was live, may still be on their way.
  virtual bool is_data_complete() const = 0;
};

// A full copy that also takes new chunks.
class MasterChunkReplica : public ChunkReplica {
 public:
  // `prefix` is the chunk of a request from `client`, whose handler must not have suspended yet.
  virtual std::shared_ptr<chunk::ArrivingChunk> receive_chunk(const PeerIdentity& client,
                                                              Buffer prefix) = 0;

  // Names `data`, and returns once a majority of the voters holds it durably. Fails with no_quorum
  // after `timeout`, which restarts with each part and while a majority stores other chunks, and
  // with no_space if the disks of a majority are full. The chunk must pass chunk::validate_chunk
  // before it is proposed. If apply answers `retry`, call it again.
  virtual Task<Result<fs::StoredChunk>> store_chunk(std::shared_ptr<chunk::ArrivingChunk> data,
                                                    Duration timeout) = 0;

  // Returns a membership epoch once a majority of its voters has each verified a durable copy of
  // the listed `chunk`. Fails with not_found or no_quorum.
  virtual Task<Result<uint64_t>> prove_chunk(ChunkReference chunk) = 0;

  // Spawn it beside store_chunk for a request from `client`. See RpcServer::report_queue_progress.
  virtual Task<> report_store_progress(const PeerIdentity& client) = 0;

  // See consensus::StateMachine.
  virtual Task<> wait_for_acknowledged_data(Txid txid) = 0;
};

struct MasterChunkCallbacks {
  // The membership of the applied state.
  std::function<const consensus::Membership&()> get_membership;
  // True while this master's disk is stale, or its log is not open yet.
  std::function<bool()> is_stale;
  // Proposes a command. It may be lost, and is proposed again if it has no effect.
  std::function<void(fs::CommandBody)> propose_command;
};

// `tree` is open at its last checkpoint and outlives the replica.
Task<Result<std::unique_ptr<MasterChunkReplica>>> open_master_chunks(
    ChunkEnvironment environment, ChunkOptions options, btree::Tree& tree,
    MasterChunkCallbacks callbacks);
Task<Result<std::unique_ptr<ChunkReplica>>> open_slave_chunks(ChunkEnvironment environment,
                                                              ChunkOptions options,
                                                              btree::Tree& tree);

// Keeps at most `disk_cache_size` bytes of chunks on disk, across restarts.
Task<Result<std::unique_ptr<ChunkService>>> open_cache_chunks(ChunkEnvironment environment,
                                                              ChunkOptions options,
                                                              uint64_t disk_cache_size);

}  // namespace quorumfs::replication
