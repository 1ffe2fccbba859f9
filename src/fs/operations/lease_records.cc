#include "fs/operations/lease_records.h"

#include "fs/operations/replacements.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxRemovedLeaseCount = 32;  // In one step.

// Returns the session of `lease` unless the lease is void.
std::optional<Session> find_holder(Reader& reader, const Lease& lease) {
  std::optional<Session> session = reader.find_session(lease.session);
  if (session && session->lease_epoch != lease.epoch) session.reset();
  return session;
}

// Version 1 counts the leases of a directory in its record, which each cache then receives.
void count_version1_lease(Transaction& transaction, const Lease& lease, int change) {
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

// Accounts for a lease that was added (+1) or removed (-1).
void count_lease(Transaction& transaction, const Lease& lease, int change, bool is_recalled) {
  if (std::optional<Session> holder = find_holder(transaction, lease)) {
    holder->lease_count += change;
    if (is_recalled) holder->recall_count += change;
    if (is_recalled && !holder->is_revoking_leases()) holder->overdue_renewal_count = 0;
    // The holder may now extend its term by a check, so an ExpireLeases in flight must not apply.
    if (is_recalled && !holder->has_expiring_leases() && transaction.has_semantics(4)) {
      ++holder->lease_renewal_number;
    }
    transaction.put_session(lease.session, *holder);
  }
  if (lease.scope >= LeaseScope::renamed_files) {
    LeaseSummary summary = transaction.read_lease_summary(lease.inode);
    LeaseHolders& holders = summary.get_holders(lease.scope);
    holders.count += change;
    holders.session_sum += change * to_underlying(lease.session);
    transaction.put_lease_summary(lease.inode, summary);
    Volume& volume = transaction.get_volume();
    if (is_exclusive_id(lease.inode)) {
      volume.exclusive_lease_count += change;
    } else if (lease.scope == LeaseScope::subtree) {
      volume.subtree_lease_count += change;
    }
  } else if (lease.scope != LeaseScope::contents && !transaction.has_semantics(2)) {
    count_version1_lease(transaction, lease, change);
  }
}

std::vector<Lease> list_leases(Transaction& transaction, InodeId inode, LeaseScope scope,
                               Txid change_txid) {
  std::vector<Lease> leases;
  const Key prefix(KeySpace::lease, inode, scope);
  transaction.scan_prefix(prefix, [&](KeyParser key, std::string_view value) {
    if (!value.empty() && transaction.decode_value<Txid>(value) >= change_txid) return true;
    leases.push_back({inode, scope, key.read_integer<SessionId>(), key.read_integer()});
    return leases.size() < kMaxRecalledLeaseCount;
  });
  return leases;
}

void erase_lease_records(Transaction& transaction, const Lease& lease) {
  const bool is_recalled = transaction.has_record(lease.get_recall_key());
  if (is_recalled) transaction.erase_record(lease.get_recall_key());
  transaction.erase_record(lease.get_key());
  transaction.erase_record(lease.get_index_key());
  count_lease(transaction, lease, -1, is_recalled);
}

void remove_void_lease(Transaction& transaction, const Lease& lease) {
  if (lease.scope == LeaseScope::contents)
    add_revoked_holder(transaction, lease.inode, lease.session);
  remove_lease(transaction, lease);
}

}  // namespace

Lease read_lease(Transaction& transaction, InodeId inode, SessionId session) {
  Lease lease{
      .inode = inode, .session = session, .epoch = transaction.find_session(session)->lease_epoch};
  lease.scope =
      transaction.find_value<LeaseScope>(lease.get_index_key()).value_or(LeaseScope::none);
  return lease;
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
  erase_lease_records(transaction, lease);
  if (lease.scope == LeaseScope::contents) remove_unleased_replacements(transaction, lease.inode);
}

void confirm_lease(Transaction& transaction, const Lease& lease, Txid txid) {
  erase_lease_records(transaction, lease);
  add_lease(transaction, lease, txid);
}

bool has_other_holders(Transaction& transaction, SessionId author, InodeId inode,
                       LeaseScope scope) {
  const std::vector<Lease> leases = list_leases(transaction, inode, scope, 0);
  if (leases.size() == kMaxRecalledLeaseCount) return true;
  for (const Lease& lease : leases) {
    if (!find_holder(transaction, lease)) {
      remove_void_lease(transaction, lease);
    } else if (lease.session != author) {
      return true;
    }
  }
  return false;
}

bool recall_other_holders(Transaction& transaction, SessionId author, InodeId inode,
                          LeaseScope scope, Txid change_txid) {
  const std::vector<Lease> leases = list_leases(transaction, inode, scope, change_txid);
  bool is_blocked = leases.size() == kMaxRecalledLeaseCount;
  for (const Lease& lease : leases) {
    std::optional<Session> holder = find_holder(transaction, lease);
    if (!holder) remove_void_lease(transaction, lease);
    if (!holder || lease.session == author) continue;
    is_blocked = true;
    if (transaction.has_record(lease.get_recall_key())) continue;
    transaction.put_value(lease.get_recall_key(), lease.scope);
    ++holder->recall_count;
    transaction.put_session(lease.session, *holder);
    transaction.add_recalled_session(lease.session);
  }
  return is_blocked;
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
  for (const Lease& lease : leases) remove_void_lease(transaction, lease);
  return leases.size() < kMaxRemovedLeaseCount;
}

}  // namespace quorumfs::fs
