#include "fs/operations/xattrs.h"

#include "fs/operations/inodes.h"
#include "fs/operations/leases.h"
#include "fs/operations/operations.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxXattrBytes = kMiB;  // Of one inode, with kRecordOverhead for each xattr.
constexpr std::string_view kTrustedPrefix = "trusted.";

// `access_mask` is R_OK or W_OK.
Status check_xattr_access(const Caller& caller, const Inode& inode, std::string_view name,
                          uint32_t access_mask) {
  QFS_TRY(check_xattr_name(name));
  const bool writes = access_mask == W_OK;
  const ErrorCode refusal = writes ? ErrorCode::not_permitted : ErrorCode::no_attribute;
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  if (prefix == "user.") {
    if (!inode.is_regular() && !inode.is_directory()) return refusal;
    const bool is_sticky = inode.is_directory() && (inode.mode & S_ISVTX) != 0;
    if (writes && is_sticky && !is_owner_or_superuser(caller, inode)) return refusal;
    QFS_TRY(check_access(caller, inode, access_mask));
  } else if (prefix == kTrustedPrefix || prefix == "security.") {
    if (!is_superuser(caller) && (writes || prefix == kTrustedPrefix)) return refusal;
  } else {
    return ErrorCode::not_supported;
  }
  return name == prefix ? ErrorCode::invalid_argument : Status();
}

// Returns whether the xattr existed.
bool erase_xattr(Transaction& transaction, Inode& inode, std::string_view name) {
  if (inode.xattr_bytes == 0) return false;
  const Key key = make_key(inode.id, InodePart::xattr, name);
  const std::optional<std::string> value = transaction.find_blob(key);
  if (!value) return false;
  transaction.erase_blob(key, value->size());
  inode.xattr_bytes -= kRecordOverhead + value->size();
  transaction.get_volume().inline_bytes -= kRecordOverhead + value->size();
  return true;
}

}  // namespace

Result<std::string> read_xattr(Reader& reader, const Caller& caller, const Inode& inode,
                               std::string_view name) {
  QFS_TRY(check_xattr_access(caller, inode, name, R_OK));
  if (inode.xattr_bytes == 0) return ErrorCode::no_attribute;
  std::optional<std::string> value = reader.find_blob(make_key(inode.id, InodePart::xattr, name));
  if (!value) return ErrorCode::no_attribute;
  return std::move(*value);
}

std::vector<std::string> list_xattrs(Reader& reader, const Caller& caller, const Inode& inode) {
  std::vector<std::string> names;
  if (inode.xattr_bytes == 0) return names;
  reader.scan_prefix(make_key(inode.id, InodePart::xattr), [&](KeyParser key, std::string_view) {
    const std::string_view name = key.read_string();
    const bool is_first_part = key.read_integer() == 0;
    if (is_first_part && (is_superuser(caller) || !name.starts_with(kTrustedPrefix))) {
      names.emplace_back(name);
    }
    return true;
  });
  return names;
}

Status check_xattr_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) return ErrorCode::out_of_range;
  if (name.find('\0') != std::string_view::npos) return ErrorCode::invalid_argument;
  return {};
}

void remove_capabilities(Transaction& transaction, Inode& inode) {
  if (inode.is_regular()) erase_xattr(transaction, inode, "security.capability");
}

OperationResult run_operation(const OperationContext& context, const operation::SetXattr& update) {
  Transaction& transaction = context.transaction;
  const Inode previous = QFS_TRY(resolve_location(transaction, context.caller, update.location));
  QFS_TRY(check_xattr_access(context.caller, previous, update.name, W_OK));
  QFS_TRY(recall_parent_leases(context, previous));
  Inode inode = previous;
  const bool existed = erase_xattr(transaction, inode, update.name);
  if (existed && update.mode == operation::XattrMode::create) return ErrorCode::already_exists;
  if (!existed && update.mode == operation::XattrMode::replace) return ErrorCode::no_attribute;

  const uint64_t size = kRecordOverhead + update.value.size();
  if (inode.xattr_bytes + size > kMaxXattrBytes) return ErrorCode::no_space;
  QFS_TRY(transaction.get_volume().check_space(size));
  transaction.put_blob(make_key(inode.id, InodePart::xattr, update.name), update.value);
  inode.xattr_bytes += size;
  transaction.get_volume().inline_bytes += size;
  QFS_TRY(update_inode(transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveXattr& removal) {
  Transaction& transaction = context.transaction;
  const Inode previous = QFS_TRY(resolve_location(transaction, context.caller, removal.location));
  QFS_TRY(check_xattr_access(context.caller, previous, removal.name, W_OK));
  QFS_TRY(recall_parent_leases(context, previous));
  Inode inode = previous;
  if (!erase_xattr(transaction, inode, removal.name)) return ErrorCode::no_attribute;
  QFS_TRY(update_inode(transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
