#include "fs/operations/sessions.h"

#include "fs/operations/lease_records.h"
#include "fs/operations/locks.h"
#include "fs/operations/orphans.h"
#include "fs/operations/replacements.h"
#include "fs/operations/result_table.h"
#include "fs/schema/confined_tree.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kMaxSessionCount = 65536;
constexpr size_t kMaxClosedInodeCount = 64;  // In one step.

void end_session(Transaction& transaction, SessionId session) {
  transaction.erase_session(session);
  transaction.put_key(Key(KeySpace::job, JobKind::clean_session, session));
  --transaction.get_volume().session_count;
}

// Returns whether no open inode is left.
bool close_inodes(Transaction& transaction, SessionId session) {
  const auto inodes = transaction.list_components<InodeId>(
      make_key(session, SessionPart::open_inode), kMaxClosedInodeCount);
  for (const InodeId inode : inodes) remove_opener(transaction, inode, session);
  return inodes.size() < kMaxClosedInodeCount;
}

// An opener would keep the space of a deleted file outside the credential's directory.
bool admit_confined_opener(const OperationContext& context, InodeId id) {
  Transaction& transaction = context.transaction;
  const Result<Inode> inode = get_reachable_inode(transaction, context.caller, id);
  if (inode && inode->is_orphan() &&
      !transaction.has_record(Key(KeySpace::opener, id, context.session))) {
    save_former_ancestors(transaction, *inode);
  }
  return inode.has_value();
}

}  // namespace

void expire_leases(Transaction& transaction, const ExpireLeases& expiry) {
  std::optional<Session> session = transaction.find_session(expiry.session);
  if (!session || session->lease_renewal_number != expiry.lease_renewal_number) return;
  ++session->lease_epoch;
  ++session->lease_renewal_number;
  session->lease_count = session->recall_count = session->overdue_renewal_count = 0;
  transaction.put_session(expiry.session, *session);
  transaction.put_key(Key(KeySpace::job, JobKind::clean_session, expiry.session));
}

void expire_session(Transaction& transaction, const ExpireSession& expiry) {
  const std::optional<Session> session = transaction.find_session(expiry.session);
  if (session && session->renewal_number == expiry.renewal_number) {
    end_session(transaction, expiry.session);
  }
}

bool continue_cleaning_session(Transaction& transaction, SessionId session) {
  if (!remove_void_leases(transaction, session)) return false;
  if (!remove_revoked_holders(transaction, session)) return false;
  if (transaction.find_session(session)) return true;
  return remove_session_locks(transaction, session) && close_inodes(transaction, session) &&
         remove_session_results(transaction, session);
}

OperationResult run_operation(const OperationContext& context, const operation::OpenSession& open) {
  Volume& volume = context.transaction.get_volume();
  if (volume.session_count >= kMaxSessionCount) return ErrorCode::busy;
  ++volume.session_count;
  const SessionId id{volume.next_session++};
  const Txid txid = context.transaction.get_txid();
  const Session session{.owner = context.owner,
                        .client_name = open.client_name,
                        .open_watermark = txid,
                        .start_txid = context.caller.is_squashed ? txid : 0};
  context.transaction.put_session(id, session);
  return MutationResult{.lease_epoch = session.lease_epoch,
                        .session = SessionGrant{id, kSessionTimeout}};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RenewSession& renewal) {
  Transaction& transaction = context.transaction;
  for (const InodeId inode : renewal.closed_inodes) {
    remove_opener(transaction, inode, context.session);
  }
  Session session = *transaction.find_session(context.session);
  const Txid min_open_txid = context.caller.is_squashed ? session.open_watermark : 0;
  for (const InodeId inode : renewal.opened_inodes) {
    if (context.caller.confinement && !admit_confined_opener(context, inode)) continue;
    add_opener(transaction, inode, context.session, min_open_txid);
  }

  ++session.renewal_number;
  session.open_watermark =
      std::clamp(renewal.open_watermark, session.open_watermark, transaction.get_txid());
  if (!session.is_revoking_leases()) {
    ++session.lease_renewal_number;
    if (session.recall_count != 0) ++session.overdue_renewal_count;
  }
  transaction.put_session(context.session, session);
  if (has_expired_revoked_holder(transaction, context.session)) {
    transaction.put_key(Key(KeySpace::job, JobKind::clean_session, context.session));
  }
  return MutationResult{.lease_epoch = session.get_reported_lease_epoch()};
}

OperationResult run_operation(const OperationContext& context, const operation::CloseSession&) {
  end_session(context.transaction, context.session);
  return MutationResult();
}

}  // namespace quorumfs::fs
