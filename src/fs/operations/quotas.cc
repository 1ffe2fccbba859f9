#include "fs/operations/quotas.h"

#include "fs/operations/ancestry.h"
#include "fs/operations/directory_entries.h"
#include "fs/operations/operations.h"
#include "fs/operations/totals.h"
#include "fs/schema/path_resolution.h"

namespace quorumfs::fs {
namespace {

using DirectoryList = Ancestry::DirectoryList;

// Bounds the work of a link. A quota that has only later links of the file counts as entered.
constexpr size_t kMaxCheckedLinkCount = 64;

Result<DirectoryList> list_quotas(Transaction& transaction, InodeId directory) {
  if (transaction.get_volume().quota_count == 0) return DirectoryList();
  return QFS_TRY(read_ancestry(transaction, directory)).quotas;
}

// The usage of a quota counts xattrs in `byte_count`.
Totals to_usage(Totals totals) {
  const Totals xattrs{.byte_count = std::exchange(totals.xattr_byte_count, 0)};
  return totals += xattrs;
}

bool exceeds_limit(__uint128_t old_usage, __uint128_t new_usage, __uint128_t limit) {
  return limit != 0 && new_usage > std::max(old_usage, limit);
}

void narrow_room(uint64_t limit, __uint128_t available, __uint128_t used, QuotaRoom& room) {
  const auto remainder = static_cast<uint64_t>(available - std::min(available, used));
  if (limit != 0 && (room.limit == 0 || remainder < room.remainder)) room = {limit, remainder};
}

// Returns the new state of the quota, which has no limits if it has been cleared or deleted. One
// that was cleared and set again lacks the earlier charges.
Quota set_orphan_charge(Transaction& transaction, Inode& orphan, uint64_t size) {
  const uint64_t old_size = std::exchange(orphan.charged_orphan_bytes, size);
  const Key key = make_key(orphan.orphan_quota, InodePart::quota);
  std::optional<Quota> quota = transaction.find_value<Quota>(key);
  if (!quota) return {};
  quota->orphan_bytes -= std::min(quota->orphan_bytes, old_size);
  quota->orphan_bytes += std::min(size, UINT64_MAX - quota->orphan_bytes);
  if (size != old_size) transaction.put_value(key, *quota);
  return *quota;
}

Status check_usage(const Quota& quota, const Totals& old_usage) {
  if (exceeds_limit(get_total_size(old_usage), get_total_size(quota.usage),
                    get_byte_limit(quota)) ||
      exceeds_limit(old_usage.file_count, quota.usage.file_count, quota.max_file_count)) {
    return ErrorCode::quota_exceeded;
  }
  return {};
}

Status check_change(Transaction& transaction, const DirectoryList& directories,
                    const Totals& change) {
  for (const InodeId limited : directories) {
    Quota quota = read_quota(transaction, limited);
    const Totals old_usage = quota.usage;
    quota.usage += to_usage(change);
    QFS_TRY(check_usage(quota, old_usage));
  }
  return {};
}

void add_usage(Transaction& transaction, const DirectoryList& directories, const Totals& change) {
  for (const InodeId directory : directories) {
    Quota quota = read_quota(transaction, directory);
    quota.usage = to_stored_totals(transaction, quota.usage += to_usage(change));
    transaction.put_value(make_key(directory, InodePart::quota), quota);
  }
}

Result<Totals> compute_usage(Transaction& transaction, const Inode& inode) {
  if (!inode.is_directory()) return get_own_totals(inode);
  const Totals totals =
      QFS_TRY(compute_exact_totals(transaction, inode.id, transaction.get_totals_deltas()));
  return to_stored_totals(transaction, to_usage({.byte_count = totals.byte_count,
                                                 .file_count = totals.file_count,
                                                 .byte_count_carry = totals.byte_count_carry,
                                                 .xattr_byte_count = totals.xattr_byte_count}));
}

}  // namespace

Quota read_quota(Reader& reader, InodeId directory) {
  return reader.find_value<Quota>(make_key(directory, InodePart::quota)).value_or(Quota());
}

Result<std::vector<Quota>> read_quotas(Transaction& transaction, InodeId directory) {
  std::vector<Quota> quotas;
  for (const InodeId limited : QFS_TRY(list_quotas(transaction, directory))) {
    quotas.push_back(read_quota(transaction, limited));
  }
  return quotas;
}

uint64_t get_byte_limit(const Quota& quota) {
  if (quota.max_bytes == 0 || quota.orphan_bytes <= quota.max_bytes) return quota.max_bytes;
  return quota.max_bytes - std::min(quota.max_bytes - 1, quota.orphan_bytes - quota.max_bytes);
}

void narrow_room(const Quota& quota, SpaceUsage& usage) {
  narrow_room(quota.max_bytes, get_byte_limit(quota), get_total_size(quota.usage), usage.bytes);
  narrow_room(quota.max_file_count, quota.max_file_count, quota.usage.file_count, usage.files);
}

Status select_orphan_quota(Transaction& transaction, Inode& orphan) {
  if (!transaction.has_semantics(4) || !orphan.is_regular()) return {};
  for (const InodeId limited : QFS_TRY(list_quotas(transaction, orphan.get_parent()))) {
    if (read_quota(transaction, limited).max_bytes == 0) continue;
    orphan.orphan_quota = limited;
    break;
  }
  return {};
}

Status charge_orphan(Transaction& transaction, Inode& orphan, bool checks_limit) {
  if (orphan.orphan_quota == InodeId{}) return {};
  const Quota quota =
      set_orphan_charge(transaction, orphan, orphan.size + orphan.charged_xattr_bytes);
  const __uint128_t limit = quota.max_bytes;
  const __uint128_t usage =
      std::min<__uint128_t>(get_total_size(quota.usage), limit) + quota.orphan_bytes;
  if (checks_limit && limit != 0 && usage > 2 * limit) return ErrorCode::quota_exceeded;
  return {};
}

void release_orphan_charge(Transaction& transaction, Inode& orphan) {
  if (orphan.charged_orphan_bytes != 0) set_orphan_charge(transaction, orphan, 0);
}

Status charge_quotas(Transaction& transaction, InodeId directory, const Totals& change) {
  const bool changes_usage =
      change.byte_count != 0 || change.file_count != 0 || change.xattr_byte_count != 0;
  if (transaction.get_volume().quota_count == 0 || !changes_usage) return {};
  return enforce_quotas(transaction, {directory}, [&]() -> Status {
    add_usage(transaction, QFS_TRY(list_quotas(transaction, directory)), change);
    return {};
  });
}

Status check_quotas(Transaction& transaction, InodeId directory, const Totals& change) {
  return check_change(transaction, QFS_TRY(list_quotas(transaction, directory)), change);
}

Status check_link_quotas(Transaction& transaction, const Inode& file, InodeId old_directory,
                         InodeId directory) {
  if (!transaction.has_semantics(3)) return {};
  DirectoryList entered = QFS_TRY(list_quotas(transaction, directory));
  if (entered.empty()) return {};
  std::vector<InodeId> origins{file.get_parent(), old_directory};
  for (const Link& link : list_secondary_links(transaction, file, kMaxCheckedLinkCount)) {
    origins.push_back(link.directory);
  }
  for (const InodeId origin : origins) {
    for (const InodeId limited : QFS_TRY(list_quotas(transaction, origin))) {
      entered.erase(std::remove(entered.begin(), entered.end(), limited), entered.end());
    }
    if (entered.empty()) break;
  }
  return check_change(transaction, entered, get_own_totals(file));
}

Status transfer_quotas(Transaction& transaction, const Inode& inode, InodeId old_parent,
                       InodeId new_parent) {
  const DirectoryList old_quotas = QFS_TRY(list_quotas(transaction, old_parent));
  const DirectoryList new_quotas = QFS_TRY(list_quotas(transaction, new_parent));
  if (old_quotas == new_quotas) return {};
  Totals usage = QFS_TRY(compute_usage(transaction, inode));
  if (inode.is_directory()) usage += {.byte_count = inode.charged_xattr_bytes};
  add_usage(transaction, old_quotas, -usage);
  add_usage(transaction, new_quotas, usage);
  return {};
}

Status enforce_quotas(Transaction& transaction, std::initializer_list<InodeId> directories,
                      absl::FunctionRef<Status()> change) {
  absl::InlinedVector<std::pair<InodeId, Totals>, 4> old_usages;
  for (const InodeId directory : directories) {
    for (const InodeId limited : QFS_TRY(list_quotas(transaction, directory))) {
      old_usages.emplace_back(limited, read_quota(transaction, limited).usage);
    }
  }
  QFS_TRY(change());
  for (const auto& [limited, old_usage] : old_usages) {
    QFS_TRY(check_usage(read_quota(transaction, limited), old_usage));
  }
  return {};
}

OperationResult run_operation(const OperationContext& context, const operation::SetQuota& update) {
  Transaction& transaction = context.transaction;
  Inode inode = QFS_TRY(resolve_location(transaction, context.caller, update.location));
  if (!inode.is_directory()) return ErrorCode::not_directory;
  if (inode.is_orphan()) return ErrorCode::not_found;

  const Key key = make_key(inode.id, InodePart::quota);
  uint64_t orphan_bytes = 0;
  if (inode.directory->has_quota) {
    orphan_bytes = read_quota(transaction, inode.id).orphan_bytes;
    transaction.erase_record(key);
    --transaction.get_volume().quota_count;
  }
  inode.directory->has_quota = update.max_bytes != 0 || update.max_file_count != 0;
  if (inode.directory->has_quota) {
    const Totals usage = QFS_TRY(compute_usage(transaction, inode));
    transaction.put_value(key, Quota{update.max_bytes, update.max_file_count, usage, orphan_bytes});
    ++transaction.get_volume().quota_count;
  }
  transaction.put_inode(inode);
  transaction.add_member_change(inode);
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
