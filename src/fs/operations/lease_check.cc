#include "fs/operations/lease_check.h"

#include "fs/operations/ancestry.h"
#include "fs/operations/exclusive_leases.h"
#include "fs/operations/lease_records.h"
#include "fs/operations/lease_suspensions.h"
#include "protocol/position_lease.h"

namespace quorumfs::fs {
namespace {

// The leases of one scope on one directory.
struct LeaseGroup {
  InodeId directory{};
  LeaseScope scope = LeaseScope::none;

  bool operator==(const LeaseGroup&) const = default;
};

using LeaseGroupList = absl::InlinedVector<LeaseGroup, 4>;

// Returns the narrowest lease on the changed directory that conflicts, or `none` for a change whose
// holders are told afterwards.
LeaseScope get_first_conflicting_scope(NotedChangeKind kind) {
  switch (kind) {
    case NotedChangeKind::file:
      return LeaseScope::files;
    case NotedChangeKind::renamed_file:
      return LeaseScope::renamed_files;
    case NotedChangeKind::directory:
      return LeaseScope::directory;
    case NotedChangeKind::binding:
    case NotedChangeKind::removal:
      return LeaseScope::binding;
    case NotedChangeKind::member:
      return LeaseScope::subtree;
    case NotedChangeKind::contents:
    case NotedChangeKind::position:
      return LeaseScope::none;
  }
}

// Returns the groups that `change` conflicts with, except those that are known to be empty.
Result<LeaseGroupList> list_covering_leases(Transaction& transaction, const NotedChange& change) {
  LeaseGroupList groups;
  const LeaseScope first_scope = get_first_conflicting_scope(change.kind);
  if (first_scope == LeaseScope::none || change.kind == NotedChangeKind::member) return groups;
  if (first_scope == LeaseScope::binding) groups.push_back({change.inode, first_scope});
  LeaseSummary summary = transaction.read_lease_summary(change.inode);
  for (const LeaseScope scope :
       {LeaseScope::renamed_files, LeaseScope::directory, LeaseScope::files}) {
    if (scope >= first_scope && summary.get_holders(scope).count != 0) {
      groups.push_back({change.inode, scope});
    }
  }
  // Leases further up cover no orphan, and the change of a linked file has a second note for them.
  if (change.kind == NotedChangeKind::renamed_file) {
    if (summary.subtree.count != 0) groups.push_back({change.inode, LeaseScope::subtree});
    return groups;
  }
  for (const InodeId root : QFS_TRY(read_ancestry(transaction, change.inode)).leased_subtrees) {
    groups.push_back({root, LeaseScope::subtree});
  }
  return groups;
}

bool is_blocking(Transaction& transaction, SessionId author, const LeaseGroup& group) {
  if (group.scope != LeaseScope::binding) {
    const LeaseHolders holders =
        transaction.read_lease_summary(group.directory).get_holders(group.scope);
    if (holders.count == 1 && holders.session_sum == to_underlying(author)) return false;
  }
  return has_other_holders(transaction, author, group.directory, group.scope);
}

// The directories above are contended too, whether or not anybody has leased them yet.
void suspend_conflicting_grants(Transaction& transaction, SessionId author,
                                const NotedChange& change) {
  LeaseScope scope = get_first_conflicting_scope(change.kind);
  InodeId directory = change.inode;
  for (size_t distance = 0; scope != LeaseScope::none && distance <= kMaxSubtreeDepth; ++distance) {
    const Result<Binding> binding = transaction.get_binding(directory);
    if (!binding) return;  // The command had created it.
    suspend_grants(transaction, author, directory, scope);
    directory = binding->parent;
    scope = directory <= kRootInode ? LeaseScope::none : LeaseScope::subtree;
  }
}

// `exempt_holder` keeps its exclusive leases.
Error recall_blocking_leases(Transaction& transaction, SessionId author, SessionId exempt_holder,
                             const LeaseGroupList& groups) {
  const NotedChangeList changes = transaction.get_changes();
  const WallTime now = transaction.get_time();
  transaction.roll_back();
  transaction.get_volume().time = now;
  for (const LeaseGroup& group : groups) {
    recall_other_holders(transaction, is_exclusive_id(group.directory) ? exempt_holder : author,
                         group.directory, group.scope);
  }
  for (const NotedChange& change : changes) suspend_conflicting_grants(transaction, author, change);
  return transaction.fail_with_changes(ErrorCode::retry);
}

Status check_directory_leases(Transaction& transaction, SessionId author, bool is_batch,
                              MutationResult& result) {
  LeaseGroupList blocking_groups;
  const SessionId exempt_holder = is_batch ? author : SessionId{};
  for (const InodeId root : list_changed_subtrees(transaction)) {
    const LeaseGroup group{to_exclusive_id(root), LeaseScope::subtree};
    if (is_blocking(transaction, exempt_holder, group)) blocking_groups.push_back(group);
  }
  for (const NotedChange& change : transaction.get_changes()) {
    const LeaseGroupList groups = QFS_TRY(list_covering_leases(transaction, change));
    for (const LeaseGroup& group : groups) {
      if (std::ranges::count(blocking_groups, group) == 0 &&
          is_blocking(transaction, author, group)) {
        blocking_groups.push_back(group);
      }
    }
    // Unless the command is blocked, these leases are the author's own.
    if (change.kind == NotedChangeKind::directory && !groups.empty() && !is_batch) {
      result.leased_directories.push_back(
          QFS_TRY(transaction.get_inode(change.inode)).get_attributes());
    }
  }
  if (blocking_groups.empty()) return {};
  return recall_blocking_leases(transaction, author, exempt_holder, blocking_groups);
}

}  // namespace

OperationResult check_leases(Transaction& transaction, SessionId author, MutationResult result,
                             bool is_batch) {
  const bool has_semantics_2 = transaction.has_semantics(2);
  if (has_semantics_2) QFS_TRY(check_directory_leases(transaction, author, is_batch, result));
  const auto recall_contents = [&](InodeId id) {
    result.needs_confirmations |=
        recall_other_holders(transaction, author, id, LeaseScope::contents, transaction.get_txid());
  };
  for (const auto& [kind, inode] : transaction.get_changes()) {
    if (kind == NotedChangeKind::contents) recall_contents(inode);
    if (kind == NotedChangeKind::position && has_semantics_2)
      recall_contents(to_position_id(inode));
    if (kind == NotedChangeKind::removal && has_semantics_2 && author != SessionId{}) {
      remove_lease(transaction, read_lease(transaction, inode, author));
    }
  }
  return result;
}

}  // namespace quorumfs::fs
