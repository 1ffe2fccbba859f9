#include "client/staging/predictor.h"

#include "fs/operations/batch.h"
#include "fs/operations/extent_changes.h"
#include "fs/operations/mutation_checks.h"
#include "fs/operations/precondition_checks.h"
#include "fs/queries/query.h"
#include "protocol/position_lease.h"

namespace quorumfs::client {
namespace {

SpaceCost compute_cost(fs::Transaction& transaction, const operation::StepOperation& operation) {
  if (std::holds_alternative<operation::Unlink>(operation) ||
      std::holds_alternative<operation::RemoveDirectory>(operation)) {
    return {};
  }
  fs::Totals growth;
  for (const fs::TotalsDelta& delta : transaction.get_totals_deltas()) growth += delta.change;
  const auto* allocate = std::get_if<operation::Allocate>(&operation);
  // The usage started at zero, and wraps around if the change has freed space.
  const int64_t byte_count = std::max<int64_t>(
      {0, growth.byte_count, static_cast<int64_t>(transaction.get_volume().get_used_bytes()),
       allocate != nullptr && !allocate->punches_hole ? static_cast<int64_t>(allocate->size) : 0});
  return {fs::kRecordOverhead + byte_count,
          static_cast<uint64_t>(std::max<int64_t>(growth.file_count, 0))};
}

// The masters do this as follow-up work.
Status finish_punches(fs::Transaction& transaction, Attributes& file) {
  if (!S_ISREG(file.mode) || !QFS_TRY(transaction.get_inode(file.inode)).has_pending_punches) {
    return {};
  }
  while (!transaction.has_misses() && !fs::continue_punches(transaction, file.inode)) {
  }
  file = QFS_TRY(transaction.get_inode(file.inode)).get_attributes();
  return {};
}

}  // namespace

Predictor::Predictor() : path_cache_(std::make_unique<fs::PathCache>()) {}

Predictor::~Predictor() = default;

uint32_t Predictor::get_semantics_version() { return fs::kMaxSemanticsVersion; }

Result<Prediction> Predictor::predict_step(SubtreeStore& store, const Caller& caller,
                                           const operation::BatchStep& step, size_t data_size,
                                           const Preconditions& preconditions) {
  const auto validate = [&](const auto& operation) {
    return fs::validate_mutation(caller, operation, /*has_data=*/data_size > 0);
  };
  QFS_TRY(std::visit(validate, step.operation));
  // File data is read only from the cluster, so the local extents need no real chunk.
  fs::MutationData data;
  if (const auto size = static_cast<uint32_t>(data_size); size > 0) {
    data = fs::StoredChunk{{{SegmentId{1}, next_chunk_offset_++}, size, size}};
  }
  path_cache_->advance_txid();  // Drops its list of invalidations.
  fs::Overlay overlay(store);
  fs::DecodedRecords decoded;
  const fs::SourceOpener no_snapshots;
  fs::Transaction transaction(overlay, decoded, *path_cache_,
                              {.semantics_version = get_semantics_version()}, no_snapshots);
  const fs::OperationContext context{transaction, caller, {}, 0, data};
  QFS_TRY(fs::check_preconditions(context, preconditions));
  Prediction prediction{QFS_TRY(fs::run_step(context, step))};
  if (transaction.has_oversized_record()) return ErrorCode::value_too_large;
  prediction.cost = compute_cost(transaction, step.operation);
  QFS_TRY(finish_punches(transaction, *prediction.result.attributes));
  QFS_TRY(transaction.get_status());
  prediction.result_checksum = fs::compute_result_checksum(prediction.result);
  for (const auto& [kind, inode] : transaction.get_changes()) {
    if (kind == fs::NotedChangeKind::contents) prediction.recalled_leases.push_back(inode);
    if (kind == fs::NotedChangeKind::position) {
      prediction.recalled_leases.push_back(to_position_id(inode));
    }
  }
  prediction.changes = transaction.take_effects().changes;
  prediction.changes_inodes =
      !fs::select_changes(prediction.changes.change_set, fs::KeySpace::inode).empty();
  return prediction;
}

Result<QueryAnswer> Predictor::run_query(SubtreeStore& store, const Caller& caller,
                                         const Query& query) {
  return fs::run_query(store, caller, query);
}

}  // namespace quorumfs::client
