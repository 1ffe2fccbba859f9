#include "fs/operations/precondition_checks.h"

#include "fs/operations/confinement_checks.h"
#include "fs/operations/lease_records.h"
#include "fs/operations/replacements.h"
#include "fs/schema/path_resolution.h"

namespace quorumfs::fs {
namespace {

// A visitor of Precondition.
struct PreconditionChecker {
  Status operator()(const precondition::NameMapsTo& expected) const {
    const auto file = resolve_location(context.transaction, context.caller, expected.location);
    if (!file && !file.has_error(ErrorCode::not_found) &&
        !file.has_error(ErrorCode::not_directory)) {
      return file.error();
    }
    return (file ? file->id : InodeId{}) == expected.inode ? Status() : ErrorCode::stale_inode;
  }

  Status operator()(const precondition::IsAtOrBelow& expected) const {
    bool is_found = false;
    QFS_TRY(visit_ancestors(context.transaction, expected.directory, [&](const Inode& directory) {
      if (directory.is_orphan()) return false;
      is_found = directory.id == expected.ancestor;
      return !is_found;
    }));
    return is_found ? Status() : ErrorCode::stale_inode;
  }

  Status operator()(const precondition::InodeUnchanged& expected) const {
    const Inode file = QFS_TRY(context.transaction.get_inode(expected.inode));
    return file.get_attributes().change_time == expected.change_time ? Status()
                                                                     : ErrorCode::stale_inode;
  }

  Status operator()(const precondition::LockHeld& expected) const {
    const Key prefix(KeySpace::lock, expected.inode, context.session, expected.family,
                     expected.owner);
    return context.transaction.has_prefix(prefix) ? Status() : ErrorCode::no_locks;
  }

  Status operator()(const precondition::RangeUnreplaced& expected) const {
    Transaction& transaction = context.transaction;
    if (!transaction.find_session(context.session)) return {};
    const Lease lease = read_lease(transaction, expected.file, context.session);
    if (lease.scope != LeaseScope::contents) return {};
    // The confirmed changes may have been removed.
    if (transaction.find_value<Txid>(lease.get_key()) > expected.txid)
      return ErrorCode::would_block;
    for (const Replacement& change : read_replacements(transaction, expected.file)) {
      if (change.txid > expected.txid && change.session != context.session &&
          change.begin < expected.end && expected.begin < change.end) {
        return ErrorCode::would_block;
      }
    }
    return {};
  }

  const OperationContext& context;
};

}  // namespace

Status check_preconditions(const OperationContext& context, const Preconditions& preconditions) {
  for (const Precondition& expected : preconditions) {
    if (context.caller.confinement) {
      QFS_TRY(
          std::visit([&](const auto& kind) { return check_confinement(context, kind); }, expected));
    }
    QFS_TRY(std::visit(PreconditionChecker{context}, expected));
  }
  return {};
}

}  // namespace quorumfs::fs
