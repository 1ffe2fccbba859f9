#include "fs/operations/file_contents.h"
#include "fs/operations/inodes.h"
#include "fs/operations/leases.h"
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
  if (is_superuser(caller) || !(update.uid || update.gid || update.mode)) return {};
  const uint32_t gid = update.gid.value_or(inode.gid);
  const bool is_permitted = caller.uid == inode.uid &&
                            update.uid.value_or(inode.uid) == inode.uid &&
                            (gid == inode.gid || is_member_or_superuser(caller, gid));
  return is_permitted ? Status() : ErrorCode::not_permitted;
}

Status check_time_change(const Caller& caller, const Inode& inode, const SetAttributes& update) {
  if (is_owner_or_superuser(caller, inode) || !(update.access_time || update.modify_time)) {
    return {};
  }
  if (get_explicit_time(update.access_time) != nullptr ||
      get_explicit_time(update.modify_time) != nullptr) {
    return ErrorCode::not_permitted;
  }
  if (update.size) return {};  // The kernel adds the current time to a truncation.
  if (!update.access_time || !update.modify_time) return ErrorCode::not_permitted;
  return check_access(caller, inode, W_OK);
}

// An update without fields is chown(-1, -1).
bool is_chown(const SetAttributes& update) {
  return update.uid || update.gid ||
         !(update.mode || update.size || update.access_time || update.modify_time);
}

void change_ownership_and_mode(const Caller& caller, const SetAttributes& update, Inode& inode) {
  if (is_chown(update) && is_owner_or_superuser(caller, inode)) clear_setid_bits(caller, inode);
  inode.uid = update.uid.value_or(inode.uid);
  inode.gid = update.gid.value_or(inode.gid);
  if (!update.mode) return;
  inode.mode = (inode.mode & S_IFMT) | (*update.mode & ALLPERMS);
  if (!is_member_or_superuser(caller, inode.gid)) inode.mode &= ~S_ISGID;
}

bool changes_binding(const Caller& caller, const SetAttributes& update, const Inode& inode) {
  Inode changed = inode;
  change_ownership_and_mode(caller, update, changed);
  return changed.mode != inode.mode || changed.uid != inode.uid || changed.gid != inode.gid;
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
  if (update.size) QFS_TRY(check_data_access(caller, previous, W_OK, update.is_open));
  if (update.mode && S_ISLNK(previous.mode)) return ErrorCode::not_supported;
  QFS_TRY(check_ownership_change(caller, previous, update));
  QFS_TRY(check_time_change(caller, previous, update));
  QFS_TRY(recall_parent_leases(context, previous));

  Inode inode = previous;
  if (changes_binding(caller, update, inode)) {
    QFS_TRY(recall_leases(context, {{inode, DirectoryChange::binding}}));
  }
  if (update.size) {
    QFS_TRY(resize_file(transaction, inode, *update.size));
    mark_modified(context, inode);
  }
  if (update.uid || update.gid) remove_capabilities(transaction, inode);
  change_ownership_and_mode(caller, update, inode);
  change_time(update.access_time, transaction.get_time(), inode.access_time);
  change_time(update.modify_time, transaction.get_time(), inode.modify_time);
  QFS_TRY(update_inode(transaction, previous, inode));
  if (update.size) return finish_contents_change(context, inode);
  return MutationResult{.attributes = inode.get_attributes()};
}

}  // namespace quorumfs::fs
