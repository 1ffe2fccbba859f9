#pragma once

#include <absl/container/flat_hash_map.h>

#include "consensus/replicated_log.h"
#include "fs/schema/records.h"
#include "node/admission_queue.h"
#include "node/request_metrics.h"
#include "node/revocation_monitor.h"
#include "protocol/client_messages.h"
#include "protocol/rpc_server.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::node {

// Serves MutateRequest on a master: checks the request, stores its data, proposes it until it is
// applied here, and replies with the result of that apply.
class MutationService {
 public:
  // `volume` follows the applied state.
  MutationService(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                  replication::MasterChunkReplica& chunks, RevocationMonitor& revocations,
                  const fs::Volume& volume);

  // Completes the requests that this master took. Moves their results out of `results`.
  void deliver_results(std::vector<fs::CommandResult>& results);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct PendingCommand : AutoUnlinkHook {
    std::optional<Result<MutationResult>> result;
    Notifier state_changed;
  };

  Task<Result<MutationResult>> handle_request(const PeerIdentity& peer, MutateRequest request);
  Task<Result<MutationResult>> admit_request(const PeerIdentity& peer, MutateRequest& request);
  Task<Result<MutationResult>> commit_request(const PeerIdentity& peer, MutateRequest& request);
  Task<Result<MutationResult>> commit_with_stored_chunk(fs::Command& command, Buffer encoded_chunk,
                                                        MonotonicTime deadline);
  Task<Result<MutationResult>> commit_command(fs::Command& command, MonotonicTime deadline);
  Task<> forward_loss_notifications();

  Runtime& runtime_;
  consensus::ReplicatedLog& log_;
  replication::MasterChunkReplica& chunks_;
  RevocationMonitor& revocations_;
  const fs::Volume& volume_;
  uint64_t next_tag_;  // Starts at random, so that no other process uses the same tags.
  absl::flat_hash_map<uint64_t, PendingCommand*> commands_by_tag_;
  AutoUnlinkList<PendingCommand> pending_commands_;
  AdmissionQueue admission_{runtime_};
  RequestMetrics metrics_{runtime_, "mutation", "mutations"};
  uint64_t written_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
