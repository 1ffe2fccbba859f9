#include "fs/operations/acls.h"
#include "fs/operations/file_contents.h"
#include "fs/operations/inodes.h"
#include "fs/operations/version1_leases.h"
#include "fs/operations/xattrs.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

using operation::SetAttributes;
using operation::TimeUpdate;

const WallTime* get_explicit_time(const std::optional<TimeUpdate>& time) {
  return time ? std::get_if<WallTime>(&*time) : nullptr;
}

Status check_ownership_change(const Caller& caller, const Inode& inode,
                              const SetAttributes& update) {
  const Permissions file = inode.get_permissions();
  if (update.mode && !is_owner_or_capable(caller, file)) return ErrorCode::not_permitted;
  if (!update.uid && !update.gid) return {};
  const uint32_t gid = update.gid.value_or(file.gid);
  if (caller.uid == file.uid && update.uid.value_or(file.uid) == file.uid &&
      (gid == file.gid || is_group_member(caller, gid))) {
    return {};
  }
  // Clearing a set-ID bit is a change of the mode, which needs its own permission.
  Inode cleared = inode;
  clear_setid_bits(caller, cleared);
  const bool is_permitted = has_capability(caller, Capability::chown, file) &&
                            (cleared.mode == file.mode || is_owner_or_capable(caller, file));
  return is_permitted ? Status() : ErrorCode::not_permitted;
}

Status check_time_change(Reader& reader, const Caller& caller, const Inode& inode,
                         const SetAttributes& update) {
  if (is_owner_or_capable(caller, inode.get_permissions()) ||
      !(update.access_time || update.modify_time)) {
    return {};
  }
  if (get_explicit_time(update.access_time) != nullptr ||
      get_explicit_time(update.modify_time) != nullptr) {
    return ErrorCode::not_permitted;
  }
  if (update.size) return {};  // The kernel adds the current time to a truncation.
  if (!update.access_time || !update.modify_time) return ErrorCode::not_permitted;
  return check_access(reader, caller, inode, W_OK);
}

// An update without fields is chown(-1, -1).
bool is_chown(const SetAttributes& update) {
  return update.uid || update.gid ||
         !(update.mode || update.size || update.access_time || update.modify_time ||
           update.is_case_insensitive);
}

// The entries are stored by their NameKeys, which depend on the flag.
Status change_case_folding(const Caller& caller, bool is_case_insensitive, Inode& inode) {
  if (!inode.is_directory()) return ErrorCode::not_directory;
  if (!is_owner_or_capable(caller, inode.get_permissions())) return ErrorCode::not_permitted;
  if (is_case_insensitive == inode.is_case_insensitive()) return {};
  if (inode.id == kRootInode) return ErrorCode::not_supported;
  if (inode.directory->entry_count != 0) return ErrorCode::not_empty;
  inode.device ^= kCaseInsensitiveFlag;
  return {};
}

void change_ownership_and_mode(const Caller& caller, const SetAttributes& update, Inode& inode) {
  const uint32_t old_mode = inode.mode;
  if (is_chown(update) && is_owner_or_capable(caller, inode.get_permissions())) {
    clear_setid_bits(caller, inode);
  }
  inode.uid = update.uid.value_or(inode.uid);
  inode.gid = update.gid.value_or(inode.gid);
  if (update.mode) inode.mode = (inode.mode & S_IFMT) | (*update.mode & ALLPERMS);
  const bool sets_mode = update.mode || inode.mode != old_mode;
  if (sets_mode && !may_keep_setgid(caller, inode.get_permissions())) inode.mode &= ~S_ISGID;
}

bool changes_binding(const Caller& caller, const SetAttributes& update, const Inode& inode) {
  Inode changed = inode;
  change_ownership_and_mode(caller, update, changed);
  return changed.get_permissions() != inode.get_permissions();
}

void change_time(const std::optional<TimeUpdate>& update, WallTime now, WallTime& time) {
  const WallTime* explicit_time = get_explicit_time(update);
  if (update) time = explicit_time != nullptr ? *explicit_time : now;
}

}  // namespace

OperationResult run_operation(const OperationContext& context, const SetAttributes& update) {
  Transaction& transaction = context.transaction;
  const Caller& caller = context.caller;
  const Inode previous = QFS_TRY(resolve_location(transaction, caller, update.location));
  if (update.size) {
    QFS_TRY(check_data_access(transaction, caller, previous, W_OK,
                              context.get_open_session(update.is_open)));
  }
  if (update.mode && S_ISLNK(previous.mode)) return ErrorCode::not_supported;
  QFS_TRY(check_ownership_change(caller, previous, update));
  QFS_TRY(check_time_change(transaction, caller, previous, update));
  QFS_TRY(version1::recall_parent_leases(context, previous));

  Inode inode = previous;
  if (update.is_case_insensitive) {
    QFS_TRY(change_case_folding(caller, *update.is_case_insensitive, inode));
  }
  if (changes_binding(caller, update, inode)) {
    QFS_TRY(version1::recall_leases(context, {{inode, version1::DirectoryChange::binding}}));
  }
  if (update.size) {
    QFS_TRY(resize_file(transaction, inode, *update.size));
    mark_modified(context, inode, inode.size, previous.size);
  }
  if (update.uid || update.gid) remove_capabilities(transaction, inode);
  change_ownership_and_mode(caller, update, inode);
  if (inode.get_permissions() != previous.get_permissions()) {
    record_revocations(transaction, read_squashed_access(transaction, previous), inode);
  }
  change_time(update.access_time, transaction.get_time(), inode.access_time);
  change_time(update.modify_time, transaction.get_time(), inode.modify_time);
  QFS_TRY(update_inode(transaction, previous, inode));
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
