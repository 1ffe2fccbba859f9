#include "fs/operations/batch.h"

#include "fs/operations/confinement_checks.h"
#include "fs/operations/exclusive_leases.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxBatchWriteCount = 4096;

// The numbers below `inode` can no longer be used.
Status take_reserved_inode(std::vector<InodeRange>& ranges, InodeId inode) {
  const uint64_t number = to_underlying(inode);
  const auto range = std::ranges::find_if(
      ranges, [&](const InodeRange& each) { return each.begin <= number && number < each.end; });
  if (range == ranges.end()) return ErrorCode::invalid_argument;
  range->begin = number + 1;
  ranges.erase(ranges.begin(), range->begin == range->end ? range + 1 : range);
  return {};
}

// A later step could need that punch to finish, and would then roll it back on every attempt.
bool has_pending_punches(Transaction& transaction, const MutationResult& result) {
  if (!result.attributes || !S_ISREG(result.attributes->mode)) return false;
  const Result<Inode> file = transaction.get_inode(result.attributes->inode);
  return file && file->has_pending_punches;
}

// Returns the number of steps that it has run.
Result<uint64_t> run_steps(const OperationContext& context,
                           std::span<const operation::BatchStep> steps,
                           std::vector<InodeRange>& reserved_inodes) {
  Transaction& transaction = context.transaction;
  Caller caller = context.caller;
  const size_t max_write_count = transaction.get_write_count() + kMaxBatchWriteCount;
  uint64_t step_count = 0;
  for (const operation::BatchStep& step : steps) {
    if (step.caller) {
      caller = *step.caller;
      caller.confinement = context.caller.confinement;
    }
    if (step.new_inode != InodeId{}) QFS_TRY(take_reserved_inode(reserved_inodes, step.new_inode));
    const MutationData data =
        step.uses_request_data() ? context.data : MutationData(step.encoded_chunk);
    const OperationResult result =
        run_step({transaction, caller, context.session, context.owner, data}, step);
    ++step_count;
    // It continues after a miss, so that the misses of all steps load together.
    if (!transaction.has_misses()) {
      QFS_TRY(result);
      if (compute_result_checksum(*result) != step.result_checksum) return ErrorCode::stale_inode;
      if (has_pending_punches(transaction, *result)) break;
    }
    if (transaction.get_write_count() >= max_write_count) break;
  }
  return step_count;
}

}  // namespace

OperationResult run_step(OperationContext context, const operation::BatchStep& step) {
  context.new_inode = step.new_inode;
  WallTime& time = context.transaction.get_volume().time;
  const WallTime transaction_time = std::exchange(time, step.time);
  OperationResult result = std::visit(
      [&]<ConfinedByResolution T>(const T& operation) { return run_operation(context, operation); },
      step.operation);
  time = transaction_time;
  return result;
}

Checksum compute_result_checksum(const MutationResult& result) {
  Attributes attributes = result.attributes.value_or(Attributes());
  attributes.allocated_size = 0;
  Encoder encoder;
  encoder.write(attributes);
  encoder.write(result.replaced_inode);
  return compute_checksum(encoder.take_pending_bytes());
}

OperationResult run_operation(const OperationContext& context, const operation::Batch& batch) {
  Transaction& transaction = context.transaction;
  for (const InodeId root : batch.roots) {
    if (!holds_exclusive_lease(transaction, context.session, root)) return ErrorCode::no_locks;
  }
  std::vector<InodeRange> reserved_inodes = transaction.find_session(context.session)->batch_inodes;
  const uint64_t step_count = QFS_TRY(run_steps(context, batch.steps, reserved_inodes));

  Session session = *transaction.find_session(context.session);
  session.batch_inodes = std::move(reserved_inodes);
  // A holder that is draining is answering its recall.
  if (step_count > 0 && !session.is_revoking_leases()) session.overdue_renewal_count = 0;
  transaction.put_session(context.session, session);
  MutationResult result = QFS_TRY(describe_subtrees(context, batch.roots, batch.reserves_inodes));
  result.size = step_count;
  return result;
}

}  // namespace quorumfs::fs
