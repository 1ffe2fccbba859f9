#include "node/mutation_service.h"

#include <absl/cleanup/cleanup.h>

#include "chunk/chunk_codec.h"
#include "fs/operations/mutation_checks.h"
#include "node/extent_service.h"
#include "protocol/permissions.h"

namespace quorumfs::node {
namespace {

// A client that needs longer sends the request again.
constexpr Duration kRequestTimeout = 5s;

// A chunk that takes longer to store has waited behind others, so its client must slow down.
constexpr Duration kCongestedStoreTime = 400ms;

constexpr Duration kCapacityUpdateTimeout = 2s;
constexpr Duration kCapacityPollInterval = 20ms;

// A busy client must keep its session, and other clients wait for its leases.
bool is_urgent(const Operation& operation) {
  return std::holds_alternative<operation::RenewSession>(operation) ||
         std::holds_alternative<operation::ReleaseLeases>(operation) ||
         std::holds_alternative<operation::ConfirmContents>(operation);
}

void limit_callers(const PeerIdentity& peer, MutateRequest& request) {
  apply_credential(peer, request.caller);
  auto* batch = std::get_if<operation::Batch>(&request.operation);
  if (batch == nullptr) return;
  for (operation::BatchStep& step : batch->steps) {
    if (!step.caller) continue;
    apply_credential(peer, *step.caller);
    step.caller->confinement.reset();  // It inherits that, since its copies could not fit an entry.
  }
}

// These errors and the refusals promise that the request had no effect, so no copy may be
// unresolved.
bool denies_effect(const Result<MutationResult>& result) {
  return result.has_error(ErrorCode::retry) || result.has_error(ErrorCode::session_expired);
}

// A late refusal would miss the client's timeout, which turns EROFS into EIO.
Status check_quorum(const consensus::ReplicatedLog& log) {
  if (log.get_availability() != consensus::Availability::no_quorum) return {};
  return make_error(ErrorCode::no_quorum, "the master cannot reach a quorum");
}

std::vector<Voter> list_voters(const consensus::Membership& membership) {
  std::vector<Voter> voters;
  voters.reserve(membership.members.size());
  for (const consensus::Member& member : membership.members) {
    if (member.is_voter) voters.push_back({member.node.id, member.incarnation});
  }
  return voters;
}

}  // namespace

MutationService::MutationService(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                                 replication::MasterChunkReplica& chunks,
                                 replication::WriteMatcher* matcher, RevocationMonitor& revocations,
                                 ClaimWaiter& claims, LoadSampler& load_sampler,
                                 const fs::Volume& volume)
    : runtime_(runtime),
      log_(log),
      chunks_(chunks),
      revocations_(revocations),
      claims_(claims),
      load_sampler_(load_sampler),
      volume_(volume),
      large_writes_(runtime, chunks, matcher, volume),
      next_tag_(runtime.get_random()()) {
  server.add_request_handler<MutateRequest>(
      kAllCredentials, std::bind_front(&MutationService::handle_request, this));
  server.add_request_handler<StageChunkRequest>(
      kAllCredentials, std::bind_front(&MutationService::stage_chunk, this));
  tasks_.spawn(forward_loss_notifications());
}

void MutationService::send_tentative_results(const consensus::LogPosition& position,
                                             const consensus::Membership& membership,
                                             const std::vector<fs::CommandResult>& results) {
  for (const auto& [tag, result, claim_txid] : results) {
    const auto entry = commands_by_tag_.find(tag);
    if (entry == commands_by_tag_.end() || entry->second->responder == nullptr ||
        denies_effect(result)) {
      continue;
    }
    TentativeResult tentative{position.term, position.txid, list_voters(membership), result};
    prepare_reply(*entry->second, tentative.result);
    entry->second->responder->send_response(tentative);
    ++tentative_result_count_;
  }
}

void MutationService::prepare_reply(const PendingCommand& pending, Result<MutationResult>& result) {
  if (!result) return;
  if (!pending.reports_owned_changes) result->owned_changes.reset();
  result->membership_epoch = log_.get_membership().epoch;
  const auto [sequencer, utilization_percent] = log_.get_sequencer_load();
  const double share = direct_path_budget_.compute_share(utilization_percent);
  if (runtime_.get_random().draw_bool(share)) result->sequencer = sequencer;
}

void MutationService::deliver_results(fs::AppliedEntry& effects) {
  uint64_t data_size = 0;
  for (const fs::EmbeddedChunk& chunk : effects.embedded_chunks) data_size += chunk.encoded.size();
  direct_path_budget_.record_commands(runtime_.get_time(), effects.results.size(), data_size);
  for (auto& [tag, result, claim_txid] : effects.results) {
    const auto entry = commands_by_tag_.find(tag);
    if (entry == commands_by_tag_.end() || entry->second->result) continue;
    entry->second->result = std::move(result);
    entry->second->claim_txid = claim_txid;
    entry->second->state_changed.notify_all();
  }
}

void MutationService::append_metrics(std::vector<Metric>& metrics) const {
  metrics_.append_metrics(metrics);
  metrics.emplace_back("uptime_seconds", to_seconds(runtime_.get_time() - start_time_));
  metrics.emplace_back("written_bytes_total", written_bytes_);
  metrics.emplace_back("matched_bytes_total", matched_bytes_);
  metrics.emplace_back("tentative_results_total", tentative_result_count_);
  metrics.emplace_back("pending_mutations", admission_.get_request_count());
  metrics.emplace_back("mutation_congestion_seconds",
                       to_seconds(admission_.get_congestion_duration()));
}

Task<Result<MutationResult>> MutationService::handle_request(const PeerIdentity& peer,
                                                             MutateRequest request,
                                                             Responder responder) {
  const MonotonicTime start_time = runtime_.get_time();
  metrics_.record_arrival(request.operation);
  LargeChunk large_chunk;
  if (request.encoded_chunk.size() > kMaxEmbeddedChunkSize) {
    large_chunk = chunks_.receive_chunk(peer, std::move(request.encoded_chunk));
  }
  const size_t data_size = large_chunk ? large_chunk->get_size() : request.encoded_chunk.size();
  load_sampler_.record_mutation(request, data_size);
  Result<MutationResult> result = co_await admit_request(peer, request, large_chunk, responder);
  metrics_.record_request(start_time, result);
  if (result) chunks_.record_client_latency(runtime_.get_time() - start_time);
  if (result) written_bytes_ += data_size;
  co_return result;
}

Task<Result<MutationResult>> MutationService::admit_request(const PeerIdentity& peer,
                                                            MutateRequest& request,
                                                            const LargeChunk& large_chunk,
                                                            Responder responder) {
  const size_t data_size = large_chunk ? large_chunk->get_size() : request.encoded_chunk.size();
  QFS_CO_TRY(fs::authorize_operation(peer.role, request.operation));
  QFS_CO_TRY(
      fs::validate_mutation(request.caller, request.operation, data_size > 0 || request.ticket));
  if (data_size > 0 && request.ticket) {
    co_return make_error(ErrorCode::invalid_argument, "the request has both data and a ticket");
  }
  QFS_CO_TRY(fs::validate_preconditions(request.preconditions));
  // A master of an older release could not decode the command.
  if (volume_.semantics_version < kPreconditionSemanticsVersion) request.preconditions.clear();
  if (volume_.semantics_version < kExclusiveLeaseSemanticsVersion &&
      uses_exclusive_lease(request.operation)) {
    // A batch follows a grant, so this master is behind. A final error would lose its changes.
    if (std::holds_alternative<operation::Batch>(request.operation))
      co_return make_error(ErrorCode::unavailable, "the master has yet to apply the lease");
    co_return make_error(ErrorCode::not_supported,
                         "exclusive leases need `quorumfs upgrade finalize`");
  }
  const bool has_case_folding = volume_.semantics_version >= kCaseFoldingSemanticsVersion;
  if (!has_case_folding && sets_case_folding(request.operation)) {
    co_return make_error(ErrorCode::not_supported,
                         "case-insensitive directories need `quorumfs upgrade finalize`");
  }
  request.caller.is_old_release = has_case_folding && peer.wire_version < kCaseFoldingWireVersion;
  if (!is_urgent(request.operation)) QFS_CO_TRY(admission_.check_capacity(peer, data_size));
  limit_callers(peer, request);

  AdmissionQueue::Ticket ticket(admission_, peer, data_size);
  if (is_urgent(request.operation)) ticket.skip_queue();
  co_await ticket;
  QFS_CO_TRY(co_await revocations_.check_peer(peer));
  // A master of an older release could not decode the command.
  if (peer.confinement && volume_.semantics_version < fs::kConfinementSemanticsVersion) {
    co_return make_unfinalized_error(peer);
  }
  if (ticket.is_congested()) request.subscriber = {};  // Only the reply reports congestion.
  Result<MutationResult> result = co_await commit_request(peer, request, large_chunk, responder);
  if (result) result->is_congested |= ticket.is_congested();
  co_return result;
}

Task<Result<MutationResult>> MutationService::commit_request(const PeerIdentity& peer,
                                                             MutateRequest& request,
                                                             const LargeChunk& large_chunk,
                                                             Responder responder) {
  Submission submission{
      .command = {.body = fs::ClientMutation{.id = request.id,
                                             .caller = std::move(request.caller),
                                             .owner = fs::compute_owner(peer),
                                             .operation = std::move(request.operation),
                                             .preconditions = std::move(request.preconditions)}},
      .deadline = runtime_.get_time() + kRequestTimeout,
      .subscriber = request.subscriber,
      .responder = responder,
      .reports_owned_changes = peer.wire_version >= kWindowWireVersion};
  if (large_chunk) co_return co_await commit_with_stored_chunk(peer, submission, large_chunk);
  auto& mutation = std::get<fs::ClientMutation>(submission.command.body);
  if (request.ticket) {
    auto write = staged_chunks_.take_chunk(mutation.owner, request.ticket->id);
    if (!write)
      co_return make_error(ErrorCode::retry, "unknown or expired ticket: id={}",
                           request.ticket->id);
    co_return co_await commit_stored_write(submission, std::move(*write));
  }
  if (!request.encoded_chunk.empty()) {
    QFS_CO_TRY(chunk::validate_chunk(request.encoded_chunk.view()));
  }
  if (!request.encoded_chunk.empty() && large_writes_.is_tail(mutation)) {
    if (auto matched = co_await large_writes_.match_tail(mutation, request.encoded_chunk)) {
      auto result = co_await commit_stored_write(submission, {std::move(*matched)});
      if (!result.has_error(ErrorCode::retry)) co_return result;
    }
  }
  mutation.data = std::move(request.encoded_chunk);
  co_return co_await commit_command(submission);
}

Task<Result<MutationResult>> MutationService::commit_with_stored_chunk(const PeerIdentity& peer,
                                                                       Submission& submission,
                                                                       const LargeChunk& data) {
  fs::Command& command = submission.command;
  QFS_CO_TRY(check_quorum(log_));
  // Full disks would refuse the chunk, and only apply may answer ENOSPC.
  if (!volume_.check_space(data->get_size())) {
    std::get<fs::ClientMutation>(command.body).data =
        fs::UnstoredChunk{static_cast<uint32_t>(data->get_size())};
    auto result = co_await commit_command(submission);
    if (!result.has_error(ErrorCode::retry)) co_return result;
  }
  const auto& mutation = std::get<fs::ClientMutation>(command.body);
  const replication::WriteOrigin origin{fs::get_data_destination(mutation), mutation.owner};
  // If apply refuses the references, the bytes are stored.
  for (bool may_match = true;; may_match = false) {
    auto write = co_await large_writes_.store_write(peer, data, origin, may_match);
    if (write.has_error(ErrorCode::no_space)) {
      co_await wait_for_lower_capacity(data->get_size());
      co_return make_error(ErrorCode::retry, "the disks of a majority of the masters are full");
    }
    if (!write) co_return write.error();
    const bool is_matched = std::holds_alternative<fs::MatchedData>(write->data);
    submission.deadline = runtime_.get_time() + kRequestTimeout;
    const bool is_congested =
        runtime_.get_time() > data->get_last_part_time() + kCongestedStoreTime;
    if (is_congested) submission.subscriber = {};  // Only the reply reports congestion.
    Result<MutationResult> result = co_await commit_stored_write(submission, write.take_value());
    if (result) result->is_congested = is_congested;
    if (!is_matched || !result.has_error(ErrorCode::retry)) co_return result;
  }
}

Task<Result<MutationResult>> MutationService::commit_stored_write(Submission& submission,
                                                                  StoredWrite write) {
  auto& mutation = std::get<fs::ClientMutation>(submission.command.body);
  mutation.data = std::move(write.data);
  mutation.anchors = std::move(write.anchors);
  Result<MutationResult> result = co_await commit_command(submission);
  if (const auto* matched = std::get_if<fs::MatchedData>(&mutation.data); matched && result) {
    for (const fs::MatchedRange& match : matched->ranges) matched_bytes_ += match.range.size;
  }
  co_return result;
}

Task<Result<uint64_t>> MutationService::stage_chunk(const PeerIdentity& peer,
                                                    StageChunkRequest request) {
  const LargeChunk data = chunks_.receive_chunk(peer, std::move(request.encoded_chunk));
  QFS_CO_TRY(fs::authorize_operation(peer.role, operation::Write{}));
  QFS_CO_TRY(fs::validate_caller(request.caller));
  apply_credential(peer, request.caller);
  if (data->get_size() <= kMaxEmbeddedChunkSize) {
    co_return make_error(ErrorCode::invalid_argument, "the chunk is too small to stage: size={}",
                         data->get_size());
  }
  QFS_CO_TRY(admission_.check_capacity(peer, data->get_size()));
  AdmissionQueue::Ticket admission(admission_, peer, data->get_size());
  co_await admission;
  QFS_CO_TRY(co_await revocations_.check_peer(peer));
  QFS_CO_TRY(check_quorum(log_));
  QFS_CO_TRY(volume_.check_space(data->get_size()));
  const replication::WriteOrigin origin{{std::move(request.caller), request.file, request.offset},
                                        fs::compute_owner(peer)};
  StoredWrite write =
      QFS_CO_TRY(co_await large_writes_.store_write(peer, data, origin, /*may_match=*/true));
  written_bytes_ += data->get_size();
  co_return staged_chunks_.add_chunk(origin.owner, std::move(write));
}

// The disks can fill before the replicated capacity shows it. Another attempt before then would
// only leave more unreferenced chunks on the masters that still have space.
Task<> MutationService::wait_for_lower_capacity(uint64_t chunk_size) {
  const MonotonicTime deadline = runtime_.get_time() + kCapacityUpdateTimeout;
  while (volume_.check_space(chunk_size) && runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kCapacityPollInterval);
  }
}

// A command that lacks a ready claim has no effect, and is held here until it has one.
Task<Result<MutationResult>> MutationService::commit_command(Submission& submission) {
  Txid& ready_txid = std::get<fs::ClientMutation>(submission.command.body).ready_txid;
  if (volume_.window_node_count != 0) ready_txid = claims_.get_ready_txid();
  while (true) {
    Result<MutationResult> result = co_await propose_command(submission);
    const Txid claim_txid = std::exchange(submission.claim_txid, 0);
    if (claim_txid == 0 || !result.has_error(ErrorCode::retry) ||
        !co_await claims_.wait_until_ready(claim_txid, submission.deadline)) {
      co_return result;
    }
    ready_txid = claims_.get_ready_txid();
  }
}

Task<Result<MutationResult>> MutationService::propose_command(Submission& submission) {
  auto& [command, deadline, subscriber, responder, reports_owned_changes, claim_txid] = submission;
  command.tag = next_tag_++;
  PendingCommand pending{.responder = subscriber == SubscriberId{} ? nullptr : &responder,
                         .reports_owned_changes = reports_owned_changes};
  const bool is_new = commands_by_tag_.emplace(command.tag, &pending).second;
  QFS_ASSERT(is_new, "duplicate command: tag={}", command.tag);
  pending_commands_.push_back(pending);
  const absl::Cleanup erase_command = [&] { commands_by_tag_.erase(command.tag); };

  const Buffer encoded = encode_to_buffer(command);
  const MonotonicTime start_time = runtime_.get_time();
  int proposal_count = 0;
  Status status;
  for (bool is_in_time = true; is_in_time && !pending.result;) {
    const uint64_t loss_count = log_.get_loss_count();
    status = log_.propose_for_subscriber(encoded, subscriber);
    if (!status && !status.has_error(ErrorCode::retry)) break;
    if (status) ++proposal_count;
    while (is_in_time && !pending.result && loss_count == log_.get_loss_count()) {
      is_in_time = co_await runtime_.wait_until(pending.state_changed, deadline);
    }
  }

  if (pending.result)
    commit_latency_.record_latency(runtime_.get_time(), runtime_.get_time() - start_time);
  if (pending.result && (proposal_count == 1 || !denies_effect(*pending.result))) {
    prepare_reply(pending, *pending.result);
    claim_txid = pending.claim_txid;
    co_return std::move(*pending.result);
  }
  if (proposal_count > 0) {
    co_return make_error(ErrorCode::timeout,
                         "the mutation was forwarded, and its outcome is unknown");
  }
  if (status.has_error(ErrorCode::retry)) {
    co_return make_error(ErrorCode::no_quorum, "no sequencer was elected in time");
  }
  co_return status.error();
}

Task<> MutationService::forward_loss_notifications() {
  while (true) {
    for (PendingCommand& pending : pending_commands_) pending.state_changed.notify_all();
    co_await log_.get_loss_notifier().wait();
  }
}

}  // namespace quorumfs::node
