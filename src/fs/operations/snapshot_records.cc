#include "fs/operations/snapshot_records.h"

#include "fs/operations/chunk_references.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxSnapshotCount = 4096;
constexpr uint64_t kReservedSnapshotCount = 256;  // Not available to temporary snapshots.

}  // namespace

Status create_snapshot(Transaction& transaction, SnapshotInfo snapshot) {
  snapshot.txid = transaction.get_txid();
  snapshot.create_time = transaction.get_time();
  const Key name_key(KeySpace::snapshot_name, snapshot.name);
  const Key txid_key(KeySpace::snapshot, snapshot.txid);
  if (transaction.has_record(name_key)) return ErrorCode::already_exists;
  if (transaction.has_record(txid_key)) return ErrorCode::retry;  // A txid names one snapshot.
  const uint64_t max_count =
      kMaxSnapshotCount - (snapshot.expiry_time ? kReservedSnapshotCount : 0);
  if (transaction.get_volume().snapshot_count >= max_count) return ErrorCode::no_space;
  QFS_TRY(transaction.get_volume().check_reserve());
  transaction.put_value(name_key, snapshot.txid);
  transaction.put_value(txid_key, snapshot);
  ++transaction.get_volume().snapshot_count;
  return {};
}

Result<Txid> delete_snapshot(Transaction& transaction, std::string_view name) {
  const Key name_key(KeySpace::snapshot_name, name);
  const std::optional<Txid> txid = transaction.find_value<Txid>(name_key);
  if (!txid) return ErrorCode::not_found;
  if (*txid == transaction.get_txid()) return ErrorCode::retry;  // Its root does not exist yet.
  transaction.erase_record(name_key);
  transaction.erase_record(Key(KeySpace::snapshot, *txid));
  --transaction.get_volume().snapshot_count;
  release_snapshot_chunks(transaction, *txid);
  return *txid;
}

Txid find_last_snapshot(Reader& reader) {
  const std::vector<Txid> txids = reader.list_components<Txid>(Key(KeySpace::snapshot), SIZE_MAX);
  return txids.empty() ? 0 : txids.back();
}

}  // namespace quorumfs::fs
