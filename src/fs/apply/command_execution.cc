#include "fs/apply/command_execution.h"

#include "fs/operations/chunk_compaction.h"
#include "fs/operations/chunk_references.h"
#include "fs/operations/claim_check.h"
#include "fs/operations/confinement_checks.h"
#include "fs/operations/extent_changes.h"
#include "fs/operations/lease_check.h"
#include "fs/operations/link_attribution.h"
#include "fs/operations/orphans.h"
#include "fs/operations/precondition_checks.h"
#include "fs/operations/sessions.h"
#include "fs/operations/snapshots.h"

namespace quorumfs::fs {
namespace {

// File times never go backward, unless the sequencer's clock is behind them by more than this.
constexpr Duration kMaxClockSkew = 10s;

// In one command.
constexpr size_t kMaxJobStepCount = 16;
constexpr size_t kMaxJobWriteCount = 512;

// Gives each command a time of its own.
void advance_time(Volume& volume, WallTime timestamp) {
  const bool follows_clock = timestamp > volume.time || timestamp < volume.time - kMaxClockSkew;
  volume.time = follows_clock ? timestamp : volume.time + 1ns;
}

// Returns whether the job is finished.
bool run_job_step(Transaction& transaction, JobKind kind, uint64_t subject) {
  switch (kind) {
    case JobKind::clean_session:
      return continue_cleaning_session(transaction, SessionId{subject});
    case JobKind::punch_extents:
      return continue_punches(transaction, InodeId{subject});
    case JobKind::delete_records:
      return continue_deleting_records(transaction, InodeId{subject});
    case JobKind::free_dead_chunks:
      return continue_freeing_chunks(transaction, subject);
    case JobKind::attribute_change:
      return continue_attribution(transaction, InodeId{subject});
  }
}

// Changes of a file may wait for its punches, so no file's punches wait for all of another's.
std::optional<uint64_t> select_job_subject(Transaction& transaction, JobKind kind) {
  const Key prefix(KeySpace::job, kind);
  std::optional<uint64_t> subject;
  const auto take_first = [&](KeyParser key, std::string_view) {
    subject = key.read_integer<uint64_t>();
    return false;
  };
  const bool rotates = kind == JobKind::punch_extents && transaction.has_semantics(3);
  uint64_t& next_subject = transaction.get_volume().next_punched_inode;
  if (rotates) transaction.scan_prefix(prefix, Key(prefix, next_subject), take_first);
  if (!subject) transaction.scan_prefix(prefix, take_first);
  if (rotates && subject) next_subject = *subject + 1;
  return subject;
}

// The kinds take turns, so that a long job of one does not hold up the others.
void run_jobs(Transaction& transaction) {
  if (!transaction.has_prefix(Key(KeySpace::job))) return;
  const JobKind last_kind =
      transaction.has_semantics(2) ? JobKind::attribute_change : JobKind::free_dead_chunks;
  const uint64_t kind_count = to_underlying(last_kind) + 1;
  for (size_t step = 0; step < kMaxJobStepCount; ++step) {
    if (transaction.get_write_count() >= kMaxJobWriteCount) return;
    const auto kind = static_cast<JobKind>((transaction.get_txid() + step) % kind_count);
    const std::optional<uint64_t> subject = select_job_subject(transaction, kind);
    if (subject && run_job_step(transaction, kind, *subject)) {
      transaction.erase_record(Key(KeySpace::job, kind, *subject));
    }
  }
}

// The tree would refuse such a record, and with it the whole entry, on every master.
void refuse_oversized_records(Transaction& transaction, OperationResult& result) {
  if (!transaction.has_oversized_record()) return;
  transaction.roll_back();
  result = ErrorCode::value_too_large;
}

OperationResult run_mutation(Transaction& transaction, const ClientMutation& mutation) {
  const OperationContext context{transaction, mutation.caller, mutation.id.session, mutation.owner,
                                 mutation.data};
  OperationResult result = std::visit(
      [&](const auto& operation) -> OperationResult {
        QFS_TRY(check_preconditions(context, mutation.preconditions));
        if (context.caller.confinement) QFS_TRY(check_confinement(context, operation));
        return run_operation(context, operation);
      },
      mutation.operation);
  refuse_oversized_records(transaction, result);
  if (result) {
    const Status status =
        check_claims(transaction, mutation.id.session, mutation.ready_txid, *result);
    if (!status) result = status.error();
  }
  if (result) {
    result = check_leases(transaction, mutation.id.session, std::move(*result),
                          std::holds_alternative<operation::Batch>(mutation.operation));
  }
  if (result) {
    result->txid = transaction.get_txid();
  } else {
    result.error().message.clear();  // Stored results must not depend on a build's wording.
    if (!transaction.keeps_changes()) transaction.roll_back();
  }
  return result;
}

// A visitor of CommandBody.
struct CommandRunner {
  OperationResult operator()(const ClientMutation& mutation) const {
    const auto run_request = [&] { return run_mutation(transaction, mutation); };
    if (std::holds_alternative<operation::OpenSession>(mutation.operation)) return run_request();
    const std::optional<uint64_t> owner = transaction.find_session_owner(mutation.id.session);
    if (!owner) return ErrorCode::session_expired;
    if (*owner != mutation.owner) {
      return make_error(ErrorCode::unauthorized,
                        "session belongs to another credential: session={}", mutation.id.session);
    }
    return results.run_once(transaction, mutation.id, run_request);
  }

  OperationResult operator()(const SealSegment& seal) const {
    seal_segment(transaction, seal.segment);
    return make_result();
  }

  OperationResult operator()(const ReopenSegment& command) const {
    reopen_segment(transaction, command);
    return make_result();
  }

  OperationResult operator()(const ExpireLeases& expiry) const {
    expire_leases(transaction, expiry);
    return make_result();
  }

  OperationResult operator()(const ExpireSession& expiry) const {
    expire_session(transaction, expiry);
    return make_result();
  }

  OperationResult operator()(const SetCapacity& update) const {
    transaction.get_volume().capacity_bytes = update.capacity_bytes;
    transaction.get_volume().is_reserve_in_use = update.is_reserve_in_use;
    if (transaction.has_semantics(3)) {
      transaction.get_volume().max_embedded_bytes = update.max_embedded_bytes;
    }
    return make_result();
  }

  OperationResult operator()(const RunFollowUp& follow_up) const {
    run_jobs(transaction);
    return finish_command(reclaim_orphans(transaction, follow_up.orphan_watermark));
  }

  OperationResult operator()(const RaiseSemanticsVersion& update) const {
    uint32_t& version = transaction.get_volume().semantics_version;
    version = std::max(version, update.version);
    if (const Key key(KeySpace::seal_key);
        !update.seal_key.empty() && !transaction.has_record(key)) {
      transaction.put_value(key, update.seal_key);
    }
    return make_result();
  }

  OperationResult operator()(const RunSnapshotAction&) const {
    QFS_TRY(run_snapshot_action(transaction));
    return make_result();
  }

  OperationResult operator()(const CompactChunk& compaction) const {
    return finish_command(compact_chunk(transaction, compaction));
  }

  OperationResult operator()(const ReleaseClaims& release) const {
    release_idle_claims(transaction, release);
    return make_result();
  }

  OperationResult operator()(const UpdateWindowNode& update) const {
    update_window_node(transaction, update);
    return make_result();
  }

  OperationResult finish_command(const Status& status) const {
    if (status) return make_result();
    transaction.roll_back();
    return status.error();
  }

  MutationResult make_result() const { return {.txid = transaction.get_txid()}; }

  Transaction& transaction;
  ResultTable& results;
};

}  // namespace

OperationResult run_command(Transaction& transaction, ResultTable& results, WallTime timestamp,
                            const CommandBody& command) {
  advance_time(transaction.get_volume(), timestamp);
  OperationResult result = std::visit(CommandRunner{transaction, results}, command);
  if (!std::holds_alternative<ClientMutation>(command))
    refuse_oversized_records(transaction, result);
  transaction.has_misses() ? transaction.roll_back() : transaction.set_savepoint();
  return result;
}

void collect_misses(Transaction& transaction, const CommandBody& command) {
  const auto* mutation = std::get_if<ClientMutation>(&command);
  if (mutation == nullptr || !transaction.find_session_owner(mutation->id.session)) return;
  std::ignore = run_mutation(transaction, *mutation);
  transaction.roll_back();
}

}  // namespace quorumfs::fs
