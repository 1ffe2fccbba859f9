#include "fs/operations/acls.h"

#include "fs/operations/inodes.h"
#include "fs/operations/xattr_records.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

Status store_access_acl(Transaction& transaction, Inode& inode, Acl acl) {
  if (inode.has_access_acl) erase_xattr(transaction, inode, kAccessAclName);
  inode.has_access_acl = is_extended_acl(acl);
  if (!inode.has_access_acl) return {};
  set_acl_mode(acl, 0);
  return store_xattr(transaction, inode, kAccessAclName, encode_acl(acl));
}

Status store_default_acl(Transaction& transaction, Inode& directory, const Acl& acl) {
  if (directory.has_default_acl) erase_xattr(transaction, directory, kDefaultAclName);
  directory.has_default_acl = !acl.empty();
  if (!directory.has_default_acl) return {};
  return store_xattr(transaction, directory, kDefaultAclName, encode_acl(acl));
}

Status change_access_acl(const OperationContext& context, Inode& inode, const Acl& acl) {
  const uint32_t old_access = read_squashed_access(context.transaction, inode);
  if (!acl.empty()) {
    inode.mode = (inode.mode & ~ACCESSPERMS) | get_acl_mode(acl);
    // The host has not checked this, and a program must not gain a group that its owner lacks.
    Caller caller = context.caller;
    if (caller.uid != 0 && !inode.is_directory()) caller.is_checked_by_host = false;
    if (!may_keep_setgid(caller, inode.get_permissions())) inode.mode &= ~S_ISGID;
  }
  QFS_TRY(store_access_acl(context.transaction, inode, acl));
  record_revocations(context.transaction, old_access, inode);
  return {};
}

}  // namespace

Result<std::string> read_acl_xattr(Reader& reader, const Inode& inode, std::string_view name) {
  if (S_ISLNK(inode.mode)) return ErrorCode::not_supported;
  const bool is_access_acl = name == kAccessAclName;
  if (!(is_access_acl ? inode.has_access_acl : inode.has_default_acl)) {
    return ErrorCode::no_attribute;
  }
  Acl acl = read_acl(reader, inode.id, name);
  if (acl.empty()) return ErrorCode::no_attribute;
  if (is_access_acl) set_acl_mode(acl, inode.mode);
  return encode_acl(acl);
}

OperationResult set_acl_xattr(const OperationContext& context, const Inode& previous,
                              std::string_view name, std::string_view value) {
  const Acl acl = QFS_TRY(decode_acl(value));
  if (S_ISLNK(previous.mode)) return ErrorCode::not_supported;
  if (name == kDefaultAclName && !previous.is_directory()) {
    if (!acl.empty()) return ErrorCode::access_denied;
    return MutationResult{.attributes = previous.get_attributes()};
  }
  if (!is_owner_or_capable(context.caller, previous.get_permissions())) {
    return ErrorCode::not_permitted;
  }
  if (!acl.empty() && !is_valid_acl(acl)) return ErrorCode::invalid_argument;

  Inode inode = previous;
  QFS_TRY(name == kAccessAclName ? change_access_acl(context, inode, acl)
                                 : store_default_acl(context.transaction, inode, acl));
  QFS_TRY(update_inode(context.transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

Status inherit_permissions(Transaction& transaction, const Inode& parent, uint32_t umask,
                           Inode& inode) {
  if (S_ISLNK(inode.mode)) return {};
  const Acl acl =
      parent.has_default_acl ? read_acl(transaction, parent.id, kDefaultAclName) : Acl();
  inode.mode &= ~((acl.empty() ? umask : ~get_acl_mode(acl)) & ACCESSPERMS);
  if (inode.is_directory()) QFS_TRY(store_default_acl(transaction, inode, acl));
  return store_access_acl(transaction, inode, acl);
}

void record_revocations(Transaction& transaction, uint32_t old_access, Inode& inode) {
  if (!transaction.has_semantics(2)) return;
  const uint32_t revoked_mask = old_access & ~read_squashed_access(transaction, inode);
  if ((revoked_mask & (R_OK | X_OK)) != 0) inode.read_revocation_txid = transaction.get_txid();
  if ((revoked_mask & W_OK) != 0) inode.write_revocation_txid = transaction.get_txid();
}

}  // namespace quorumfs::fs
