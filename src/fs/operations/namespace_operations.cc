#include "fs/operations/acls.h"
#include "fs/operations/file_contents.h"
#include "fs/operations/inode_reservations.h"
#include "fs/operations/inodes.h"
#include "fs/operations/leases.h"
#include "fs/operations/orphans.h"
#include "fs/operations/quotas.h"
#include "fs/operations/totals.h"
#include "fs/operations/version1_leases.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

bool is_device(uint32_t mode) { return S_ISCHR(mode) || S_ISBLK(mode); }

// Derives the ownership and the set-ID bits of a new `inode`.
void assign_owner(const Caller& caller, const Inode& parent, Inode& inode) {
  inode.uid = caller.uid;
  inode.gid = (parent.mode & S_ISGID) != 0 ? parent.gid : caller.gid;
  if (S_ISLNK(inode.mode)) {
    inode.mode = S_IFLNK | ACCESSPERMS;
  } else if (inode.is_directory()) {
    inode.mode = (inode.mode & ~(S_ISUID | S_ISGID)) | (parent.mode & S_ISGID);
  } else if ((inode.mode & S_IXGRP) != 0 && (parent.mode & S_ISGID) != 0 &&
             !may_keep_setgid(caller, parent.get_permissions())) {
    inode.mode &= ~S_ISGID;
  }
}

// The rule of fs.protected_regular. The kernel cannot apply it to a file that another host has
// created since the lookup.
bool is_protected_from_open(const Caller& caller, const Inode& directory, const Inode& file,
                            uint8_t protection_level) {
  const uint32_t shared_bits = protection_level >= 2 ? S_IWOTH | S_IWGRP : S_IWOTH;
  return protection_level > 0 && (directory.mode & S_ISVTX) != 0 &&
         (directory.mode & shared_bits) != 0 && file.uid != caller.uid && file.uid != directory.uid;
}

// The rule of fs.protected_hardlinks. The kernel leaves its check of the access to the filesystem.
bool is_protected_from_link(Reader& reader, const Caller& caller, const Inode& file) {
  if (is_owner_or_capable(caller, file.get_permissions())) return false;
  const bool is_setgid_program = (file.mode & S_ISGID) != 0 && (file.mode & S_IXGRP) != 0;
  return !file.is_regular() || (file.mode & S_ISUID) != 0 || is_setgid_program ||
         !check_access(reader, caller, file, R_OK | W_OK);
}

OperationResult open_existing_file(const OperationContext& context, const operation::Create& create,
                                   const ResolvedName& name) {
  const Inode& existing = *name.child;
  if (create.is_exclusive || !S_ISREG(create.mode)) return ErrorCode::already_exists;
  if (existing.is_directory()) return ErrorCode::is_directory;
  if (!existing.is_regular()) return ErrorCode::already_exists;
  if (is_protected_from_open(context.caller, name.parent, existing, create.protected_regular)) {
    return ErrorCode::access_denied;
  }
  Caller opener = context.caller;
  opener.is_checked_by_host = false;  // The host has checked only the directory.
  QFS_TRY(check_access(context.transaction, opener, existing,
                       create.access_mask | (create.truncates ? W_OK : 0)));

  if (!create.truncates) return grant_lease(context, existing, create.lease_scope);

  Inode file = existing;
  QFS_TRY(version1::recall_parent_leases(context, existing));
  QFS_TRY(resize_file(context.transaction, file, 0));
  QFS_TRY(write_data(context.transaction, file, 0, context.data));
  mark_modified(context, file, 0, existing.size);
  QFS_TRY(update_inode(context.transaction, existing, file));
  return grant_lease(context, file, create.lease_scope);
}

OperationResult remove_name(const OperationContext& context, ResolvedName& name,
                            bool expects_directory) {
  if (!name.child) return ErrorCode::not_found;
  Inode& inode = *name.child;
  QFS_TRY(
      check_may_delete(context.transaction, context.caller, name.parent, inode, expects_directory));
  if (inode.is_directory() && inode.directory->entry_count != 0) return ErrorCode::not_empty;
  QFS_TRY(version1::recall_leases(context, {{name.parent, version1::DirectoryChange::entries},
                                            {inode, version1::DirectoryChange::removal}}));
  QFS_TRY(remove_link(context.transaction, name, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

Status check_replacement_supported(const Transaction& transaction) {
  if (transaction.has_semantics(2)) return {};
  return make_error(ErrorCode::not_supported,
                    "unnamed files and replacing links need `quorumfs upgrade finalize`");
}

// Checks that a file other than a directory may take `name`, whether or not that exists.
Status check_may_replace(Reader& reader, const Caller& caller, const ResolvedName& name) {
  if (!name.child) return check_may_create(reader, caller, name.parent, name.name);
  return check_may_delete(reader, caller, name.parent, *name.child, /*expects_directory=*/false);
}

// The limits of quotas apply to named files, so this spares the client an upload that Link would
// refuse.
Status check_unnamed_file(Transaction& transaction, const operation::Create& create,
                          const ResolvedName& name) {
  QFS_TRY(check_replacement_supported(transaction));
  if (S_ISDIR(create.mode)) return ErrorCode::invalid_argument;
  if (create.expected_size > kMaxFileSize) return ErrorCode::file_too_large;
  Totals change{static_cast<int64_t>(create.expected_size), 1};
  if (name.child) change += -get_own_totals(*name.child);
  return check_quotas(transaction, name.parent.id, change);
}

}  // namespace

OperationResult run_operation(const OperationContext& context, const operation::Create& create) {
  Transaction& transaction = context.transaction;
  ResolvedName name = QFS_TRY(resolve_name(transaction, context.caller, create.location));
  if (name.child && !create.is_unnamed) return open_existing_file(context, create, name);
  QFS_TRY(check_may_replace(transaction, context.caller, name));
  if (is_device(create.mode) && !has_global_capability(context.caller, Capability::mknod)) {
    return ErrorCode::not_permitted;
  }
  QFS_TRY(transaction.get_volume().check_space(kRecordOverhead));
  QFS_TRY(create.is_unnamed ? check_unnamed_file(transaction, create, name)
                            : version1::recall_leases(
                                  context, {{name.parent, version1::DirectoryChange::entries}}));

  const bool is_reserved =
      S_ISREG(create.mode) &&
      claim_reserved_inode(transaction, context.session, create.reserved_inode);
  Inode inode = QFS_TRY(allocate_inode(transaction, name.parent.id, create.mode,
                                       is_reserved ? create.reserved_inode : context.new_inode));
  assign_owner(context.caller, name.parent, inode);
  QFS_TRY(inherit_permissions(transaction, name.parent, create.umask, inode));
  if (create.is_unnamed) inode.primary_link.directory = name.parent.id;  // As in any orphan.
  if (inode.is_regular()) {
    QFS_TRY(write_data(transaction, inode, 0, context.data));
  } else if (S_ISLNK(inode.mode)) {
    inode.size = create.symlink_target.size();
    transaction.put_blob(make_key(inode.id, InodePart::symlink), create.symlink_target);
  } else if (is_device(inode.mode)) {
    inode.device = create.device;
  } else if (inode.is_directory() &&
             (create.is_case_insensitive || name.parent.is_case_insensitive())) {
    inode.device = kCaseInsensitiveFlag;
  }
  if (create.is_unnamed) {
    QFS_TRY(select_orphan_quota(transaction, inode));
    QFS_TRY(charge_orphan(transaction, inode, /*checks_limit=*/true));
    add_unnamed_file(transaction, inode, context.session);
  } else {
    QFS_TRY(add_link(transaction, name, inode));
  }

  MutationResult result = grant_lease(context, inode, create.lease_scope);
  result.was_created = true;
  if (create.reserves_inodes)
    result.first_reserved_inode = reserve_inodes(transaction, context.session);
  return result;
}

OperationResult run_operation(const OperationContext& context, const operation::Link& link) {
  Transaction& transaction = context.transaction;
  Inode inode = QFS_TRY(resolve_location(transaction, context.caller, link.source));
  ResolvedName name = QFS_TRY(resolve_name(transaction, context.caller, link.destination));
  if (link.replaces) QFS_TRY(check_replacement_supported(transaction));
  if (name.child && (!link.replaces || name.child->id == inode.id)) {
    return ErrorCode::already_exists;
  }
  if (link.is_protected && is_protected_from_link(transaction, context.caller, inode)) {
    return ErrorCode::not_permitted;
  }
  QFS_TRY(check_may_replace(transaction, context.caller, name));
  if (inode.is_directory()) return ErrorCode::not_permitted;
  if (inode.is_orphan() && !link.replaces) return ErrorCode::not_found;
  QFS_TRY(transaction.get_volume().check_space(kRecordOverhead));
  QFS_TRY(version1::recall_leases(context, {{name.parent, version1::DirectoryChange::entries}}));
  QFS_TRY(version1::recall_parent_leases(context, inode));
  if (inode.is_orphan()) {
    QFS_TRY(remove_unnamed_file(transaction, inode, context.session));
    release_orphan_charge(transaction, inode);
    inode.orphan_quota = {};
  }
  if (name.child) QFS_TRY(remove_link(transaction, name, *name.child));
  QFS_TRY(add_link(transaction, name, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

OperationResult run_operation(const OperationContext& context, const operation::Unlink& unlink) {
  ResolvedName name = QFS_TRY(resolve_name(context.transaction, context.caller, unlink.location));
  if (name.is_special()) return ErrorCode::is_directory;
  return remove_name(context, name, /*expects_directory=*/false);
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveDirectory& removal) {
  ResolvedName name = QFS_TRY(resolve_name(context.transaction, context.caller, removal.location));
  if (name.name.empty()) return ErrorCode::busy;
  if (name.name == ".") return ErrorCode::invalid_argument;
  if (name.name == "..") return ErrorCode::not_empty;
  return remove_name(context, name, /*expects_directory=*/true);
}

}  // namespace quorumfs::fs
