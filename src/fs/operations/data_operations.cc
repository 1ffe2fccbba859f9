#include "fs/operations/extent_changes.h"
#include "fs/operations/file_contents.h"
#include "fs/operations/inodes.h"
#include "fs/operations/version1_leases.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxClonedExtentCount = 64;
constexpr size_t kMaxCloneWriteCount = 1024;

struct CloneSource {
  InodeId inode{};
  uint64_t requested_size = 0;  // Up to the end of the file.
  ExtentMap map;
};

Result<Inode> resolve_file(Reader& reader, const OperationContext& context,
                           const Location& location, uint32_t access_mask, bool is_open) {
  const Inode file = QFS_TRY(resolve_location(reader, context.caller, location));
  QFS_TRY(check_data_access(reader, context.caller, file, access_mask,
                            context.get_open_session(is_open)));
  return file;
}

Status check_unchanged(Transaction& transaction, InodeId file, Txid txid) {
  if (txid == 0) return {};
  if (!transaction.has_semantics(2)) return ErrorCode::version_mismatch;
  const auto record = transaction.get_source().find_record(make_key(file, InodePart::attributes));
  return record && record->txid > txid ? ErrorCode::would_block : Status();
}

OperationResult store_modified_file(const OperationContext& context, const Inode& previous,
                                    Inode& file, MutationResult result) {
  QFS_TRY(update_inode(context.transaction, previous, file));
  result.attributes = file.get_attributes();
  return result;
}

Result<CloneSource> read_clone_source(Reader& reader, const OperationContext& context,
                                      const operation::CloneRange& clone) {
  const Inode file = QFS_TRY(resolve_file(reader, context, clone.source, R_OK, clone.is_open));
  const uint64_t begin = clone.source_offset;
  const uint64_t size = std::min(clone.size, file.size - std::min(begin, file.size));
  return CloneSource{file.id, size,
                     read_extent_map(reader, file, begin, begin + size, kMaxClonedExtentCount)};
}

Result<CloneSource> read_snapshot_source(const OperationContext& context,
                                         const operation::CloneRange& clone) {
  Transaction& transaction = context.transaction;
  const Txid txid = clone.source_snapshot;
  if (txid == transaction.get_txid() || !transaction.has_record(Key(KeySpace::snapshot, txid))) {
    return ErrorCode::txid_not_covered;
  }
  Reader snapshot(*QFS_TRY(transaction.open_snapshot(txid)));
  Result<CloneSource> source = read_clone_source(snapshot, context, clone);
  if (!snapshot.get_status()) transaction.report_error(snapshot.get_status().error());
  return source;
}

bool has_overlap(const operation::CloneRange& clone, const CloneSource& source, const Inode& file) {
  const auto [lower, upper] = std::minmax(clone.source_offset, clone.destination_offset);
  return clone.source_snapshot == 0 && source.inode == file.id &&
         upper - lower < source.requested_size;
}

// Returns the number of bytes cloned. Stops early if the destination is very fragmented.
Result<uint64_t> clone_extents(Transaction& transaction, Inode& file,
                               const operation::CloneRange& clone, const ExtentMap& map) {
  const uint64_t shift = clone.destination_offset - clone.source_offset;
  uint64_t offset = clone.destination_offset;
  for (const Extent& extent : map.extents) {
    QFS_TRY(punch_range(transaction, file, offset, extent.get_begin() + shift));
    QFS_TRY(write_extent(transaction, file, extent.get_begin() + shift, extent));
    offset = extent.end + shift;
    if (transaction.get_write_count() >= kMaxCloneWriteCount) {
      return extent.end - clone.source_offset;
    }
  }
  QFS_TRY(punch_range(transaction, file, offset, map.end + shift));
  file.size = std::max(file.size, map.end + shift);
  return map.end - clone.source_offset;
}

}  // namespace

OperationResult run_operation(const OperationContext& context, const operation::Write& write) {
  Transaction& transaction = context.transaction;
  const Inode previous =
      QFS_TRY(resolve_file(transaction, context, write.location, W_OK, write.is_open));
  QFS_TRY(check_unchanged(transaction, previous.id, write.unchanged_since_txid));
  QFS_TRY(version1::recall_parent_leases(context, previous));
  Inode file = previous;
  const uint64_t offset = write.appends ? file.size : write.offset;
  const uint64_t size = QFS_TRY(write_data(transaction, file, offset, context.data));
  if (size == 0) return MutationResult{.attributes = file.get_attributes(), .offset = offset};
  // The write-back of mapped pages may also rewrite the bytes between its stores.
  const bool is_write_back = write.unchanged_since_txid != 0;
  mark_modified(context, file, offset, is_write_back ? offset : offset + size);
  return store_modified_file(context, previous, file, {.offset = offset, .size = size});
}

OperationResult run_operation(const OperationContext& context,
                              const operation::Allocate& allocate) {
  Transaction& transaction = context.transaction;
  if (allocate.size == 0) return ErrorCode::invalid_argument;
  if (allocate.punches_hole && !allocate.keeps_size) return ErrorCode::not_supported;
  const Inode previous =
      QFS_TRY(resolve_file(transaction, context, allocate.location, W_OK, allocate.is_open));
  QFS_TRY(check_file_range(allocate.offset, allocate.size));
  QFS_TRY(version1::recall_parent_leases(context, previous));

  Inode file = previous;
  const uint64_t end = allocate.offset + allocate.size;
  if (allocate.punches_hole) {
    QFS_TRY(transaction.get_volume().check_reserve());  // It can split an extent.
    QFS_TRY(punch_range(transaction, file, allocate.offset, end));
  } else if (allocate.size > file.allocated_size) {
    QFS_TRY(transaction.get_volume().check_space(allocate.size - file.allocated_size));
  }
  if (!allocate.keeps_size) file.size = std::max(file.size, end);
  mark_modified(context, file, allocate.offset, allocate.punches_hole ? end : allocate.offset);
  return store_modified_file(context, previous, file, {});
}

OperationResult run_operation(const OperationContext& context, const operation::CloneRange& clone) {
  Transaction& transaction = context.transaction;
  const CloneSource source =
      QFS_TRY(clone.source_snapshot == 0 ? read_clone_source(transaction, context, clone)
                                         : read_snapshot_source(context, clone));
  const Inode previous =
      QFS_TRY(resolve_file(transaction, context, clone.destination, W_OK, clone.is_open));
  const uint64_t offset = clone.destination_offset;
  const uint64_t size = source.map.end - clone.source_offset;
  if (size == 0) return MutationResult{.attributes = previous.get_attributes(), .offset = offset};
  if (has_overlap(clone, source, previous)) return ErrorCode::invalid_argument;
  QFS_TRY(check_file_range(offset, size));
  QFS_TRY(transaction.get_volume().check_space(kRecordOverhead));
  QFS_TRY(version1::recall_parent_leases(context, previous));

  Inode file = previous;
  const uint64_t cloned_size = QFS_TRY(clone_extents(transaction, file, clone, source.map));
  mark_modified(context, file, offset, offset + cloned_size);
  return store_modified_file(context, previous, file, {.offset = offset, .size = cloned_size});
}

}  // namespace quorumfs::fs
