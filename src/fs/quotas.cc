#include "fs/quotas.h"

#include "fs/operations.h"
#include "fs/path_resolution.h"
#include "fs/totals.h"

namespace quorumfs::fs {
namespace {

using DirectoryList = absl::InlinedVector<InodeId, 4>;

// Returns the directories with a quota at or above `directory`, the highest last.
Result<DirectoryList> list_quotas(Transaction& transaction, InodeId directory) {
  DirectoryList directories;
  if (transaction.get_volume().quota_count == 0) return directories;
  QFS_TRY(visit_ancestors(transaction, directory, [&](const Inode& ancestor) {
    if (ancestor.directory->has_quota) directories.push_back(ancestor.id);
    return true;
  }));
  return directories;
}

bool exceeds_limit(int64_t usage, int64_t change, uint64_t limit) {
  const uint64_t available = limit - std::min(static_cast<uint64_t>(usage), limit);
  return limit != 0 && std::cmp_greater(change, available);
}

Status add_usage(Transaction& transaction, const DirectoryList& directories, const Totals& change) {
  bool is_exceeded = false;
  for (const InodeId directory : directories) {
    Quota quota = read_quota(transaction, directory);
    is_exceeded |= exceeds_limit(quota.usage.byte_count, change.byte_count, quota.max_bytes) ||
                   exceeds_limit(quota.usage.file_count, change.file_count, quota.max_file_count);
    quota.usage += change;
    transaction.put_value(make_key(directory, InodePart::quota), quota);
  }
  return is_exceeded ? ErrorCode::quota_exceeded : Status();
}

Result<Totals> compute_usage(Transaction& transaction, const Inode& inode) {
  if (!inode.is_directory()) return get_own_totals(inode);
  const Totals totals =
      QFS_TRY(compute_exact_totals(transaction, inode.id, transaction.get_totals_deltas()));
  return Totals{totals.byte_count, totals.file_count};
}

}  // namespace

Quota read_quota(Reader& reader, InodeId directory) {
  return reader.find_value<Quota>(make_key(directory, InodePart::quota)).value_or(Quota());
}

Status charge_quotas(Transaction& transaction, InodeId directory, const Totals& change) {
  if (change.byte_count == 0 && change.file_count == 0) return {};
  return add_usage(transaction, QFS_TRY(list_quotas(transaction, directory)), change);
}

Status transfer_quotas(Transaction& transaction, const Inode& inode, InodeId old_parent,
                       InodeId new_parent) {
  DirectoryList old_quotas = QFS_TRY(list_quotas(transaction, old_parent));
  DirectoryList new_quotas = QFS_TRY(list_quotas(transaction, new_parent));
  if (old_quotas == new_quotas) return {};
  while (!old_quotas.empty() && !new_quotas.empty() && old_quotas.back() == new_quotas.back()) {
    old_quotas.pop_back();
    new_quotas.pop_back();
  }
  const Totals usage = QFS_TRY(compute_usage(transaction, inode));
  QFS_TRY(add_usage(transaction, old_quotas, -usage));
  return add_usage(transaction, new_quotas, usage);
}

OperationResult run_operation(const OperationContext& context, const operation::SetQuota& update) {
  Transaction& transaction = context.transaction;
  Inode inode = QFS_TRY(resolve_location(transaction, context.caller, update.location));
  if (!inode.is_directory()) return ErrorCode::not_directory;
  if (inode.is_orphan()) return ErrorCode::not_found;

  const Key key = make_key(inode.id, InodePart::quota);
  if (inode.directory->has_quota) {
    transaction.erase_record(key);
    --transaction.get_volume().quota_count;
  }
  inode.directory->has_quota = update.max_bytes != 0 || update.max_file_count != 0;
  if (inode.directory->has_quota) {
    const Totals usage = QFS_TRY(compute_usage(transaction, inode));
    transaction.put_value(key, Quota{update.max_bytes, update.max_file_count, usage});
    ++transaction.get_volume().quota_count;
  }
  transaction.put_inode(inode);
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
