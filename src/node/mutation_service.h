#pragma once

#include <absl/container/flat_hash_map.h>

#include "consensus/replicated_log.h"
#include "fs/schema/records.h"
#include "node/admission_queue.h"
#include "node/claim_waiter.h"
#include "node/direct_path_budget.h"
#include "node/latency_meter.h"
#include "node/load_sampler.h"
#include "node/request_metrics.h"
#include "node/revocation_monitor.h"
#include "node/staged_chunks.h"
#include "protocol/client_messages.h"
#include "protocol/rpc_server.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::node {

// Serves MutateRequest on a master: checks the request, stores its data, proposes it until it is
// committed, and replies with the result of its execution here. Also serves StageChunkRequest.
class MutationService {
 public:
  // `volume` follows the applied state. `matcher` is null if matching is disabled.
  MutationService(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                  replication::MasterChunkReplica& chunks, replication::WriteMatcher* matcher,
                  RevocationMonitor& revocations, ClaimWaiter& claims, LoadSampler& load_sampler,
                  const fs::Volume& volume);

  // Sends the results of an entry that may never commit to the clients that count its
  // acknowledgements. `membership` is the one in effect at that entry.
  void send_tentative_results(const consensus::LogPosition& position,
                              const consensus::Membership& membership,
                              const std::vector<fs::CommandResult>& results);

  // Completes the requests that this master took. Moves their results out of `effects`, which are
  // those of a committed entry.
  void deliver_results(fs::AppliedEntry& effects);

  // Returns the usual time from a proposal to its result, or zero if there were too few.
  Duration get_commit_latency() const { return commit_latency_.get_latency(runtime_.get_time()); }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  using LargeChunk = std::shared_ptr<chunk::ArrivingChunk>;  // Null if the data is embedded.

  using Responder = RpcServer::PartialResponder<MutateRequest>;

  struct Submission {
    fs::Command command;
    MonotonicTime deadline;
    SubscriberId subscriber{};
    Responder responder;
    bool reports_owned_changes = false;  // An older client could not decode them.
    Txid claim_txid = 0;                 // See CommandResult.
  };

  struct PendingCommand : AutoUnlinkHook {
    const Responder* responder = nullptr;  // Set if the client takes a tentative result.
    bool reports_owned_changes = false;
    std::optional<Result<MutationResult>> result;
    Txid claim_txid = 0;
    Notifier state_changed;
  };

  Task<Result<MutationResult>> handle_request(const PeerIdentity& peer, MutateRequest request,
                                              Responder responder);
  Task<Result<MutationResult>> admit_request(const PeerIdentity& peer, MutateRequest& request,
                                             const LargeChunk& large_chunk, Responder responder);
  Task<Result<MutationResult>> commit_request(const PeerIdentity& peer, MutateRequest& request,
                                              const LargeChunk& large_chunk, Responder responder);
  Task<Result<MutationResult>> commit_with_stored_chunk(const PeerIdentity& peer,
                                                        Submission& submission,
                                                        const LargeChunk& data);
  Task<Result<uint64_t>> stage_chunk(const PeerIdentity& peer, StageChunkRequest request);
  Task<Result<MutationResult>> commit_stored_write(Submission& submission, StoredWrite write);
  Task<> wait_for_lower_capacity(uint64_t chunk_size);
  Task<Result<MutationResult>> commit_command(Submission& submission);
  Task<Result<MutationResult>> propose_command(Submission& submission);
  void prepare_reply(const PendingCommand& pending, Result<MutationResult>& result);
  Task<> forward_loss_notifications();

  Runtime& runtime_;
  const MonotonicTime start_time_ = runtime_.get_time();
  consensus::ReplicatedLog& log_;
  replication::MasterChunkReplica& chunks_;
  RevocationMonitor& revocations_;
  ClaimWaiter& claims_;
  LoadSampler& load_sampler_;
  const fs::Volume& volume_;
  LargeWriteStore large_writes_;
  uint64_t next_tag_;  // Starts at random, so that no other process uses the same tags.
  absl::flat_hash_map<uint64_t, PendingCommand*> commands_by_tag_;
  AutoUnlinkList<PendingCommand> pending_commands_;
  AdmissionQueue admission_{runtime_};
  StagedChunks staged_chunks_{runtime_, next_tag_ / 2};
  DirectPathBudget direct_path_budget_;
  LatencyMeter commit_latency_;
  RequestMetrics metrics_{runtime_, "mutation", "mutations"};
  uint64_t written_bytes_ = 0;
  uint64_t matched_bytes_ = 0;
  uint64_t tentative_result_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
