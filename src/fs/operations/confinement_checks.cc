#include "fs/operations/confinement_checks.h"

#include "fs/schema/confined_tree.h"
#include "protocol/position_lease.h"

namespace quorumfs::fs {
namespace {

Status check_reachable(const OperationContext& context, InodeId inode) {
  QFS_TRY(get_reachable_inode(context.transaction, context.caller, inode));
  return {};
}

}  // namespace

Status check_confinement(const OperationContext& context, const operation::SetLock& update) {
  return update.lock.type == LockType::unlocked ? Status() : check_reachable(context, update.inode);
}

// The change that it completes has succeeded, also if its file has been reclaimed since.
Status check_confinement(const OperationContext& context,
                         const operation::CheckConfirmations& check) {
  const InodeId inode = to_directory_id(check.file);
  return context.transaction.get_inode(inode) ? check_reachable(context, inode) : Status();
}

Status check_confinement(const OperationContext& context,
                         const precondition::IsAtOrBelow& expected) {
  return check_reachable(context, expected.directory);
}

Status check_confinement(const OperationContext& context,
                         const precondition::InodeUnchanged& expected) {
  return check_reachable(context, expected.inode);
}

Status check_confinement(const OperationContext& context,
                         const precondition::RangeUnreplaced& expected) {
  return check_reachable(context, expected.file);
}

}  // namespace quorumfs::fs
