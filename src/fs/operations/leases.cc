#include "fs/operations/leases.h"

#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"
#include "protocol/position_lease.h"

namespace quorumfs::fs {
namespace {

constexpr uint32_t kMaxSessionLeaseCount = 1 << 18;

// Of one directory and scope in one command. Later attempts of the mutation reach the others.
constexpr size_t kMaxRecalledLeaseCount = 512;
constexpr size_t kMaxRemovedLeaseCount = 32;  // In one step.

// After a recall no such lease is granted for this long. It exceeds the interval at which a client
// repeats its mutation, so new holders cannot starve it.
constexpr Duration kGrantSuspension = 3s;

struct Lease {
  InodeId inode{};
  LeaseScope scope = LeaseScope::none;
  SessionId session{};
  uint64_t epoch = 0;

  Key get_key() const { return Key(KeySpace::lease, inode, scope, session, epoch); }
  Key get_index_key() const { return make_key(session, SessionPart::lease, epoch, inode); }
  Key get_recall_key() const { return make_key(session, SessionPart::recall, epoch, inode); }
};

// Returns the session of `lease` unless the lease is void.
std::optional<Session> find_holder(Reader& reader, const Lease& lease) {
  std::optional<Session> session = reader.find_session(lease.session);
  if (session && session->lease_epoch != lease.epoch) session.reset();
  return session;
}

// Returns the lease of the requesting session, with the scope `none` if it holds none.
Lease read_own_lease(const OperationContext& context, InodeId inode, uint64_t epoch) {
  Lease lease{.inode = inode, .session = context.session, .epoch = epoch};
  lease.scope =
      context.transaction.find_value<LeaseScope>(lease.get_index_key()).value_or(LeaseScope::none);
  return lease;
}

// Accounts in its session for a lease that was added (+1) or removed (-1).
void count_lease(Transaction& transaction, const Lease& lease, int change, bool is_recalled) {
  if (std::optional<Session> holder = find_holder(transaction, lease)) {
    holder->lease_count += change;
    if (is_recalled) holder->recall_count += change;
    if (is_recalled && !holder->is_revoking_leases()) holder->overdue_renewal_count = 0;
    transaction.put_session(lease.session, *holder);
  }
  // Only version 1 counts the leases of a directory in its record, which each cache then receives.
  if (lease.scope == LeaseScope::contents || transaction.has_semantics(2)) return;
  Result<Inode> inode = transaction.get_inode(lease.inode);
  if (!inode || !inode->is_directory()) return;
  if (lease.scope == LeaseScope::binding) {
    inode->directory->binding_lease_count += change;
  } else {
    inode->directory->entries_lease_count += change;
    inode->directory->entries_holder_sum += change * to_underlying(lease.session);
  }
  transaction.put_inode(*inode);
}

void add_lease(Transaction& transaction, const Lease& lease, Txid confirmed_txid) {
  if (lease.scope == LeaseScope::contents) {
    transaction.put_value(lease.get_key(), confirmed_txid);
  } else {
    transaction.put_key(lease.get_key());
  }
  transaction.put_value(lease.get_index_key(), lease.scope);
  count_lease(transaction, lease, +1, /*is_recalled=*/false);
}

void remove_lease(Transaction& transaction, const Lease& lease) {
  if (lease.scope == LeaseScope::none) return;
  const bool is_recalled = transaction.has_record(lease.get_recall_key());
  if (is_recalled) transaction.erase_record(lease.get_recall_key());
  transaction.erase_record(lease.get_key());
  transaction.erase_record(lease.get_index_key());
  count_lease(transaction, lease, -1, is_recalled);
}

// Recalls `lease`, or removes it if it is void. Returns whether it is still in force.
bool recall_lease(Transaction& transaction, const Lease& lease) {
  std::optional<Session> holder = find_holder(transaction, lease);
  if (!holder) {
    remove_lease(transaction, lease);
  } else if (!transaction.has_record(lease.get_recall_key())) {
    transaction.put_value(lease.get_recall_key(), lease.scope);
    ++holder->recall_count;
    transaction.put_session(lease.session, *holder);
    transaction.add_recalled_session(lease.session);
  }
  return holder.has_value();
}

// Recalls the leases of exactly `scope`, except contents leases that have confirmed `change_txid`.
// Returns whether the mutation has to wait.
bool recall_scope(const OperationContext& context, InodeId inode, LeaseScope scope,
                  Txid change_txid = 0) {
  std::vector<Lease> leases;
  const Key prefix(KeySpace::lease, inode, scope);
  context.transaction.scan_prefix(prefix, [&](KeyParser key, std::string_view value) {
    if (!value.empty() && context.transaction.decode_value<Txid>(value) >= change_txid) return true;
    leases.push_back({inode, scope, key.read_integer<SessionId>(), key.read_integer()});
    return leases.size() < kMaxRecalledLeaseCount;
  });
  bool is_blocked = leases.size() == kMaxRecalledLeaseCount;
  for (const Lease& lease : leases) {
    const bool is_own = lease.session == context.session && find_holder(context.transaction, lease);
    if (!is_own) is_blocked |= recall_lease(context.transaction, lease);
  }
  return is_blocked;
}

// Returns whether the mutation has to wait.
Result<bool> recall_directory(const OperationContext& context, const PlannedChange& planned) {
  const bool changes_binding = planned.change != DirectoryChange::entries;
  bool recalls_entries = true;
  bool recalls_binding = changes_binding;
  if (!context.transaction.has_semantics(2)) {
    const DirectoryState& state = *planned.inode.directory;
    const bool is_sole_holder = state.entries_lease_count == 1 &&
                                state.entries_holder_sum == to_underlying(context.session);
    recalls_entries = state.entries_lease_count != 0 && (changes_binding || !is_sole_holder);
    recalls_binding &= state.binding_lease_count != 0;
  }
  if (!recalls_entries && !recalls_binding) return false;

  bool is_blocked = recalls_entries && recall_scope(context, planned.inode.id, LeaseScope::entries);
  is_blocked |= recalls_binding && recall_scope(context, planned.inode.id, LeaseScope::binding);
  if (!context.transaction.has_semantics(2)) {
    planned.inode = QFS_TRY(context.transaction.get_inode(planned.inode.id));
  }
  if (!is_blocked) return false;

  const WallTime now = context.transaction.get_time();
  planned.inode.directory->entries_recall_time = now;
  if (changes_binding) planned.inode.directory->binding_recall_time = now;
  context.transaction.put_inode(planned.inode);
  return true;
}

void release_own_lease(const OperationContext& context, InodeId inode) {
  const uint64_t epoch = context.transaction.find_session(context.session)->lease_epoch;
  remove_lease(context.transaction, read_own_lease(context, inode, epoch));
}

bool accepts_more_leases(const Session& session) {
  return session.lease_count < kMaxSessionLeaseCount && !session.is_revoking_leases();
}

// Like a binding, a position may be leased without any access. Returns false for a refusal.
bool grant_position_lease(const OperationContext& context, InodeId position_id) {
  Transaction& transaction = context.transaction;
  const Result<Inode> directory = transaction.get_inode(to_directory_id(position_id));
  if (!directory || !directory->is_directory()) return true;
  const Session session = *transaction.find_session(context.session);
  if (!accepts_more_leases(session)) return false;
  Lease lease = read_own_lease(context, position_id, session.lease_epoch);
  if (std::exchange(lease.scope, LeaseScope::contents) == LeaseScope::none) {
    add_lease(transaction, lease, transaction.get_txid() - 1);
  }
  return true;
}

LeaseScope get_grantable_scope(const Inode& inode, LeaseScope scope, const Session& session,
                               WallTime now) {
  // The clock may also have jumped backward.
  const auto is_recent = [&](WallTime time) {
    return std::chrono::abs(now - time) < kGrantSuspension;
  };
  if (!accepts_more_leases(session)) return LeaseScope::none;
  if (scope == LeaseScope::contents) return inode.is_regular() ? scope : LeaseScope::none;
  if (!inode.is_directory() || inode.is_orphan() ||
      is_recent(inode.directory->binding_recall_time)) {
    return LeaseScope::none;
  }
  return is_recent(inode.directory->entries_recall_time) ? LeaseScope::binding : scope;
}

}  // namespace

Status recall_leases(const OperationContext& context,
                     std::initializer_list<PlannedChange> changes) {
  bool is_blocked = false;
  for (const PlannedChange& planned : changes) {
    if (planned.inode.is_directory()) is_blocked |= QFS_TRY(recall_directory(context, planned));
  }
  if (is_blocked) return context.transaction.fail_with_changes(ErrorCode::retry);
  for (const auto& [inode, change] : changes) {
    if (change != DirectoryChange::removal || !inode.is_directory()) continue;
    release_own_lease(context, inode.id);
    inode = QFS_TRY(context.transaction.get_inode(inode.id));
  }
  return {};
}

Status recall_parent_leases(const OperationContext& context, const Inode& file) {
  if (file.is_directory() || file.link_count != 1) return {};
  Inode parent = QFS_TRY(context.transaction.get_inode(file.get_parent()));
  return recall_leases(context, {{parent, DirectoryChange::entries}});
}

MutationResult finish_contents_change(const OperationContext& context, const Inode& file,
                                      MutationResult result) {
  result.attributes = file.get_attributes();
  result.needs_confirmations =
      recall_scope(context, file.id, LeaseScope::contents, context.transaction.get_txid());
  return result;
}

bool recall_position(const OperationContext& context, const Inode& file) {
  return file.is_directory() && context.transaction.has_semantics(2) &&
         recall_scope(context, to_position_id(file.id), LeaseScope::contents,
                      context.transaction.get_txid());
}

MutationResult grant_lease(const OperationContext& context, const Inode& inode, LeaseScope scope) {
  MutationResult result{.attributes = inode.get_attributes()};
  if (scope == LeaseScope::none) return result;
  Transaction& transaction = context.transaction;
  const Session session = *transaction.find_session(context.session);
  result.lease_epoch = session.get_reported_lease_epoch();

  Lease lease = read_own_lease(context, inode.id, session.lease_epoch);
  if (inode.is_directory() && lease.scope != LeaseScope::none &&
      transaction.has_record(lease.get_recall_key())) {
    return result;
  }
  result.lease_scope = get_grantable_scope(inode, scope, session, transaction.get_time());
  if (result.lease_scope > lease.scope) {
    remove_lease(transaction, lease);
    lease.scope = result.lease_scope;
    add_lease(transaction, lease, transaction.get_txid() - 1);  // More commands may follow.
  }
  return result;
}

bool remove_void_leases(Transaction& transaction, SessionId session) {
  const std::optional<Session> holder = transaction.find_session(session);
  std::vector<Lease> leases;
  const Key prefix = make_key(session, SessionPart::lease);
  transaction.scan_prefix(prefix, [&](KeyParser key, std::string_view value) {
    const uint64_t epoch = key.read_integer();
    const auto scope = transaction.decode_value<LeaseScope>(value);
    if (!scope || (holder && epoch == holder->lease_epoch)) return false;
    leases.push_back({key.read_integer<InodeId>(), *scope, session, epoch});
    return leases.size() < kMaxRemovedLeaseCount;
  });
  for (const Lease& lease : leases) remove_lease(transaction, lease);
  return leases.size() < kMaxRemovedLeaseCount;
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
  return grant_lease(context, inode, acquire.scope);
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
    const Result<Inode> file = transaction.get_inode(id);
    if (!file) continue;
    QFS_TRY(check_open_access(transaction, context.caller, context.session, *file, R_OK | X_OK));
    result.lease_scope =
        std::min(result.lease_scope, grant_lease(context, *file, LeaseScope::contents).lease_scope);
  }
  return result;
}

OperationResult run_operation(const OperationContext& context,
                              const operation::ReleaseLeases& release) {
  for (const InodeId inode : release.inodes) release_own_lease(context, inode);
  const Session session = *context.transaction.find_session(context.session);
  return MutationResult{.lease_epoch = session.get_reported_lease_epoch()};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::ConfirmContents& confirmation) {
  Transaction& transaction = context.transaction;
  const uint64_t epoch = transaction.find_session(context.session)->lease_epoch;
  const Lease lease = read_own_lease(context, confirmation.file, epoch);
  if (lease.scope != LeaseScope::contents) return MutationResult();
  remove_lease(transaction, lease);  // Ends the recall.
  add_lease(transaction, lease, std::min(confirmation.txid, transaction.get_txid() - 1));
  return MutationResult();
}

OperationResult run_operation(const OperationContext& context,
                              const operation::CheckConfirmations& check) {
  const Txid txid = std::min(check.txid, context.transaction.get_txid());
  if (!recall_scope(context, check.file, LeaseScope::contents, txid)) return MutationResult();
  return context.transaction.fail_with_changes(ErrorCode::retry);
}

}  // namespace quorumfs::fs
