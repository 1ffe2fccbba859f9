#include "fs/operations/version1_leases.h"

#include "fs/operations/lease_records.h"

namespace quorumfs::fs::version1 {
namespace {

constexpr Duration kGrantSuspension = 3s;  // After a recall.

// Returns whether the mutation has to wait.
Result<bool> recall_directory(const OperationContext& context, const PlannedChange& planned) {
  Transaction& transaction = context.transaction;
  const bool changes_binding = planned.change != DirectoryChange::entries;
  const DirectoryState& state = *planned.inode.directory;
  const bool is_sole_holder =
      state.entries_lease_count == 1 && state.entries_holder_sum == to_underlying(context.session);
  const bool recalls_entries =
      state.entries_lease_count != 0 && (changes_binding || !is_sole_holder);
  const bool recalls_binding = changes_binding && state.binding_lease_count != 0;
  if (!recalls_entries && !recalls_binding) return false;

  const auto recall_scope = [&](LeaseScope scope) {
    return recall_other_holders(transaction, context.session, planned.inode.id, scope);
  };
  bool is_blocked = recalls_entries && recall_scope(LeaseScope::entries);
  is_blocked |= recalls_binding && recall_scope(LeaseScope::binding);
  planned.inode = QFS_TRY(transaction.get_inode(planned.inode.id));
  if (!is_blocked) return false;

  planned.inode.directory->entries_recall_time = transaction.get_time();
  if (changes_binding) planned.inode.directory->binding_recall_time = transaction.get_time();
  transaction.put_inode(planned.inode);
  return true;
}

}  // namespace

Status recall_leases(const OperationContext& context,
                     std::initializer_list<PlannedChange> changes) {
  Transaction& transaction = context.transaction;
  if (transaction.has_semantics(2)) return {};
  bool is_blocked = false;
  for (const PlannedChange& planned : changes) {
    if (planned.inode.is_directory()) is_blocked |= QFS_TRY(recall_directory(context, planned));
  }
  if (is_blocked) return transaction.fail_with_changes(ErrorCode::retry);
  for (const auto& [inode, change] : changes) {
    if (change != DirectoryChange::removal || !inode.is_directory()) continue;
    remove_lease(transaction, read_lease(transaction, inode.id, context.session));
    inode = QFS_TRY(transaction.get_inode(inode.id));
  }
  return {};
}

Status recall_parent_leases(const OperationContext& context, const Inode& file) {
  if (context.transaction.has_semantics(2) || file.is_directory() || file.link_count != 1) {
    return {};
  }
  Inode parent = QFS_TRY(context.transaction.get_inode(file.get_parent()));
  return recall_leases(context, {{parent, DirectoryChange::entries}});
}

LeaseScope get_grantable_scope(const Inode& directory, LeaseScope scope, WallTime now) {
  // The clock may also have jumped backward.
  const auto is_recent = [&](WallTime time) {
    return std::chrono::abs(now - time) < kGrantSuspension;
  };
  if (is_recent(directory.directory->binding_recall_time)) return LeaseScope::none;
  const bool grants_entries =
      scope == LeaseScope::entries && !is_recent(directory.directory->entries_recall_time);
  return grants_entries ? LeaseScope::entries : LeaseScope::binding;
}

}  // namespace quorumfs::fs::version1
