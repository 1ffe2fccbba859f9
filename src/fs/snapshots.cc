#include "fs/chunk_references.h"
#include "fs/operations.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxSnapshotCount = 4096;

}  // namespace

OperationResult run_operation(const OperationContext& context,
                              const operation::CreateSnapshot& create) {
  Transaction& transaction = context.transaction;
  const Txid txid = transaction.get_txid();
  const Key name_key(KeySpace::snapshot_name, create.name);
  const Key txid_key(KeySpace::snapshot, txid);
  if (transaction.has_record(name_key)) return ErrorCode::already_exists;
  if (transaction.has_record(txid_key)) return ErrorCode::retry;  // A txid names one snapshot.
  if (transaction.get_volume().snapshot_count >= kMaxSnapshotCount) return ErrorCode::no_space;
  transaction.put_value(name_key, txid);
  transaction.put_value(txid_key, SnapshotInfo{create.name, txid, transaction.get_time()});
  ++transaction.get_volume().snapshot_count;
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::DeleteSnapshot& removal) {
  Transaction& transaction = context.transaction;
  const Key name_key(KeySpace::snapshot_name, removal.name);
  const std::optional<Txid> txid = transaction.find_value<Txid>(name_key);
  if (!txid) return ErrorCode::not_found;
  if (*txid == transaction.get_txid()) return ErrorCode::retry;  // Its root does not exist yet.
  transaction.erase_record(name_key);
  transaction.erase_record(Key(KeySpace::snapshot, *txid));
  --transaction.get_volume().snapshot_count;
  release_snapshot_chunks(transaction, *txid);
  return MutationResult();
}

}  // namespace quorumfs::fs
