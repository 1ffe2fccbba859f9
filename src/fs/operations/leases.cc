#include "fs/operations/leases.h"

#include "fs/operations/directory_entries.h"
#include "fs/operations/lease_records.h"
#include "fs/operations/lease_suspensions.h"
#include "fs/operations/version1_leases.h"
#include "fs/schema/confined_tree.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"
#include "protocol/position_lease.h"

namespace quorumfs::fs {
namespace {

constexpr uint32_t kMaxSessionLeaseCount = 1 << 18;

// Like a binding, a position may be leased without any access. Returns false for a refusal.
bool grant_position_lease(const OperationContext& context, InodeId position_id) {
  Transaction& transaction = context.transaction;
  const Result<Inode> directory =
      get_reachable_inode(transaction, context.caller, to_directory_id(position_id));
  if (!directory || !directory->is_directory()) return true;
  const Session session = *transaction.find_session(context.session);
  if (!accepts_more_leases(session)) return false;
  Lease lease = read_lease(transaction, position_id, context.session);
  if (std::exchange(lease.scope, LeaseScope::contents) == LeaseScope::none) {
    add_lease(transaction, lease, transaction.get_txid() - 1);
  }
  return true;
}

LeaseScope get_grantable_scope(const OperationContext& context, const Inode& inode,
                               LeaseScope scope) {
  Transaction& transaction = context.transaction;
  if (scope == LeaseScope::contents) return inode.is_regular() ? scope : LeaseScope::none;
  if (!inode.is_directory() || inode.is_orphan()) return LeaseScope::none;
  if (!transaction.has_semantics(2)) {
    return version1::get_grantable_scope(inode, scope, transaction.get_time());
  }
  // A dead holder of the root's subtree would delay every change in the volume.
  if (inode.id == kRootInode) scope = std::min(scope, LeaseScope::files);
  return find_unsuspended_scope(transaction, context.session, inode.id, scope);
}

}  // namespace

bool accepts_more_leases(const Session& session) {
  return session.lease_count < kMaxSessionLeaseCount && !session.is_revoking_leases();
}

std::optional<Location> find_binding_entry(const OperationContext& context,
                                           const Inode& directory) {
  Transaction& transaction = context.transaction;
  if (directory.id == kRootInode ||
      !check_open_access(transaction, context.caller, context.session, directory, X_OK)) {
    return std::nullopt;
  }
  const auto entry = find_linked_entry(transaction, directory.primary_link);
  if (!entry) return std::nullopt;
  return Location{directory.get_parent(), std::string(entry->name)};
}

MutationResult grant_lease(const OperationContext& context, const Inode& inode, LeaseScope scope) {
  MutationResult result{.attributes = inode.get_attributes()};
  if (scope == LeaseScope::none) return result;
  Transaction& transaction = context.transaction;
  const Session session = *transaction.find_session(context.session);
  result.lease_epoch = session.get_reported_lease_epoch();

  Lease lease = read_lease(transaction, inode.id, context.session);
  if (inode.is_directory() && lease.scope != LeaseScope::none &&
      transaction.has_record(lease.get_recall_key())) {
    return result;
  }
  if (accepts_more_leases(session)) result.lease_scope = get_grantable_scope(context, inode, scope);
  if (result.lease_scope > lease.scope) {
    remove_lease(transaction, lease);
    lease.scope = result.lease_scope;
    add_lease(transaction, lease, transaction.get_txid() - 1);  // More commands may follow.
  }
  return result;
}

OperationResult run_operation(const OperationContext& context,
                              const operation::AcquireLease& acquire) {
  const Inode inode =
      QFS_TRY(resolve_location(context.transaction, context.caller, acquire.location));
  QFS_TRY(check_access(context.transaction, context.caller, inode, acquire.access_mask));
  // A lease delays the changes of others, so only a binding may be leased without any access.
  if (acquire.scope > LeaseScope::binding) {
    QFS_TRY(check_open_access(context.transaction, context.caller, context.session, inode,
                              R_OK | X_OK));
  }
  MutationResult result = grant_lease(context, inode, acquire.scope);
  if (inode.is_directory() && result.lease_scope != LeaseScope::none &&
      context.transaction.has_semantics(2)) {
    result.binding_entry = find_binding_entry(context, inode);
  }
  return result;
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RestoreLeases& restore) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_semantics(2)) return ErrorCode::version_mismatch;
  MutationResult result{
      .lease_scope = LeaseScope::contents,
      .lease_epoch = transaction.find_session(context.session)->get_reported_lease_epoch()};
  for (const InodeId id : restore.files) {
    if (is_position_id(id)) {
      if (!grant_position_lease(context, id)) result.lease_scope = LeaseScope::none;
      continue;
    }
    const Result<Inode> file = get_reachable_inode(transaction, context.caller, id);
    if (!file) continue;
    QFS_TRY(check_open_access(transaction, context.caller, context.session, *file, R_OK | X_OK));
    result.lease_scope =
        std::min(result.lease_scope, grant_lease(context, *file, LeaseScope::contents).lease_scope);
  }
  return result;
}

OperationResult run_operation(const OperationContext& context,
                              const operation::ReleaseLeases& release) {
  Transaction& transaction = context.transaction;
  for (const InodeId inode : release.inodes) {
    remove_lease(transaction, read_lease(transaction, inode, context.session));
  }
  const Session session = *transaction.find_session(context.session);
  return MutationResult{.lease_epoch = session.get_reported_lease_epoch()};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::ConfirmContents& confirmation) {
  Transaction& transaction = context.transaction;
  const Lease lease = read_lease(transaction, confirmation.file, context.session);
  if (lease.scope != LeaseScope::contents) return MutationResult();
  confirm_lease(transaction, lease, std::min(confirmation.txid, transaction.get_txid() - 1));
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::CheckConfirmations& check) {
  const Txid txid = std::min(check.txid, context.transaction.get_txid());
  if (!recall_other_holders(context.transaction, context.session, check.file, LeaseScope::contents,
                            txid)) {
    return MutationResult();
  }
  return context.transaction.fail_with_changes(ErrorCode::retry);
}

}  // namespace quorumfs::fs
