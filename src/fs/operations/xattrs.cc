#include "fs/operations/xattrs.h"

#include "fs/operations/acls.h"
#include "fs/operations/inodes.h"
#include "fs/operations/operations.h"
#include "fs/operations/version1_leases.h"
#include "fs/operations/xattr_records.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr std::string_view kTrustedPrefix = "trusted.";
constexpr std::string_view kCapabilityName = "security.capability";

// `access_mask` is R_OK or W_OK.
Status check_xattr_access(Reader& reader, const Caller& caller, const Inode& inode,
                          std::string_view name, uint32_t access_mask) {
  QFS_TRY(check_xattr_name(name));
  const Permissions file = inode.get_permissions();
  const bool writes = access_mask == W_OK;
  const ErrorCode refusal = writes ? ErrorCode::not_permitted : ErrorCode::no_attribute;
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  if (prefix == "user.") {
    if (!inode.is_regular() && !inode.is_directory()) return refusal;
    const bool is_sticky = inode.is_directory() && (inode.mode & S_ISVTX) != 0;
    if (writes && is_sticky && !is_owner_or_capable(caller, file)) return refusal;
    QFS_TRY(check_access(reader, caller, inode, access_mask));
  } else if (name == kCapabilityName) {
    if (writes && !has_capability(caller, Capability::setfcap, file)) return refusal;
  } else if (prefix == kTrustedPrefix || prefix == "security.") {
    const bool is_restricted = writes || prefix == kTrustedPrefix;
    if (is_restricted && !has_global_capability(caller, Capability::sys_admin)) return refusal;
  } else {
    return ErrorCode::not_supported;
  }
  return name == prefix ? ErrorCode::invalid_argument : Status();
}

// Before version 2, the name of an ACL is one of an unsupported namespace.
bool changes_acl(const Transaction& transaction, std::string_view name) {
  return is_acl_name(name) && transaction.has_semantics(2);
}

}  // namespace

Result<std::string> read_xattr(Reader& reader, const Caller& caller, const Inode& inode,
                               std::string_view name) {
  if (is_acl_name(name)) return read_acl_xattr(reader, inode, name);
  QFS_TRY(check_xattr_access(reader, caller, inode, name, R_OK));
  if (inode.xattr_bytes == 0) return ErrorCode::no_attribute;
  std::optional<std::string> value = reader.find_blob(make_key(inode.id, InodePart::xattr, name));
  if (!value) return ErrorCode::no_attribute;
  return std::move(*value);
}

std::vector<std::string> list_xattrs(Reader& reader, const Caller& caller, const Inode& inode) {
  std::vector<std::string> names;
  if (inode.xattr_bytes == 0) return names;
  // A host checks nothing before a listing.
  const bool lists_trusted = has_global_capability(caller, Capability::sys_admin) &&
                             (caller.uid == 0 || !caller.is_checked_by_host);
  reader.scan_prefix(make_key(inode.id, InodePart::xattr), [&](KeyParser key, std::string_view) {
    const std::string_view name = key.read_string();
    const bool is_first_part = key.read_integer() == 0;
    if (is_first_part && (lists_trusted || !name.starts_with(kTrustedPrefix))) {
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
  if (inode.is_regular()) erase_xattr(transaction, inode, kCapabilityName);
}

OperationResult run_operation(const OperationContext& context, const operation::SetXattr& update) {
  Transaction& transaction = context.transaction;
  const Inode previous = QFS_TRY(resolve_location(transaction, context.caller, update.location));
  if (changes_acl(transaction, update.name)) {
    return set_acl_xattr(context, previous, update.name, update.value);
  }
  QFS_TRY(check_xattr_access(transaction, context.caller, previous, update.name, W_OK));
  QFS_TRY(version1::recall_parent_leases(context, previous));
  Inode inode = previous;
  const bool existed = erase_xattr(transaction, inode, update.name);
  if (existed && update.mode == operation::XattrMode::create) return ErrorCode::already_exists;
  if (!existed && update.mode == operation::XattrMode::replace) return ErrorCode::no_attribute;

  QFS_TRY(store_xattr(transaction, inode, update.name, update.value));
  QFS_TRY(update_inode(transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveXattr& removal) {
  Transaction& transaction = context.transaction;
  const Inode previous = QFS_TRY(resolve_location(transaction, context.caller, removal.location));
  if (changes_acl(transaction, removal.name)) {
    return set_acl_xattr(context, previous, removal.name, {});
  }
  QFS_TRY(check_xattr_access(transaction, context.caller, previous, removal.name, W_OK));
  QFS_TRY(version1::recall_parent_leases(context, previous));
  Inode inode = previous;
  if (!erase_xattr(transaction, inode, removal.name)) return ErrorCode::no_attribute;
  QFS_TRY(update_inode(transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
