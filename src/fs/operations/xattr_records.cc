#include "fs/operations/xattr_records.h"

#include "protocol/removal_marker.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxXattrBytes = kMiB;  // Of one inode, with kRecordOverhead for each xattr.

// Quotas count only what exceeds this, so ACLs and the attributes of Samba are free.
constexpr uint32_t kUnchargedXattrBytes = 4 * kKiB;

// The xattrs that an earlier release has stored stay uncharged.
void update_charge(const Transaction& transaction, Inode& inode, uint32_t added_size) {
  if (!transaction.has_semantics(4)) return;
  const uint32_t excess = inode.xattr_bytes - std::min(inode.xattr_bytes, kUnchargedXattrBytes);
  inode.charged_xattr_bytes = std::min(excess, inode.charged_xattr_bytes + added_size);
}

}  // namespace

Status store_xattr(Transaction& transaction, Inode& inode, std::string_view name,
                   std::string_view value) {
  const uint64_t size = kRecordOverhead + value.size();
  if (inode.xattr_bytes + size > kMaxXattrBytes) return ErrorCode::no_space;
  const bool is_removal_marker = transaction.has_semantics(3) && inode.is_directory() &&
                                 name == kUnfinishedRemovalXattrName && value.empty();
  if (!is_removal_marker) QFS_TRY(transaction.get_volume().check_space(size));
  transaction.put_blob(make_key(inode.id, InodePart::xattr, name), value);
  inode.xattr_bytes += size;
  update_charge(transaction, inode, size);
  transaction.get_volume().inline_bytes += size;
  return {};
}

bool erase_xattr(Transaction& transaction, Inode& inode, std::string_view name) {
  if (inode.xattr_bytes == 0) return false;
  const Key key = make_key(inode.id, InodePart::xattr, name);
  const std::optional<std::string> value = transaction.find_blob(key);
  if (!value) return false;
  transaction.erase_blob(key, value->size());
  inode.xattr_bytes -= kRecordOverhead + value->size();
  update_charge(transaction, inode, 0);
  transaction.get_volume().inline_bytes -= kRecordOverhead + value->size();
  return true;
}

}  // namespace quorumfs::fs
