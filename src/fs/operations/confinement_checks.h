// What a confined credential may send. Each operation and precondition needs a decision here, and
// does not compile without one. See fs/schema/confined_tree.h.
#pragma once

#include "base/one_of.h"
#include "fs/operations/operations.h"

namespace quorumfs::fs {

// These reach files only through resolve_location, resolve_name or ConfinedTree.
template <typename T>
concept ConfinedByResolution =
    OneOf<T, operation::Create, operation::Link, operation::Unlink, operation::RemoveDirectory,
          operation::Rename, operation::SetAttributes, operation::Write, operation::Allocate,
          operation::CloneRange, operation::SetXattr, operation::RemoveXattr,
          operation::InstallFile, operation::RemoveTree, operation::AcquireLease,
          operation::RestoreLeases, operation::RenewSession, operation::AcquireSubtree,
          operation::Batch, precondition::NameMapsTo>;

// These concern only the credential's own sessions, leases, locks and pins. It must be able to
// release those after their file has left its directory.
template <typename T>
concept ConfinedByOwner = OneOf<T, operation::OpenSession, operation::CloseSession,
                                operation::ReleaseLeases, operation::ConfirmContents,
                                operation::PinTree, operation::RenewPins, precondition::LockHeld>;

template <typename T>
concept RefusedIfConfined = OneOf<T, operation::SetQuota, operation::CreateSnapshot,
                                  operation::DeleteSnapshot, operation::SetSnapshotSchedule,
                                  operation::DeleteSnapshotSchedule, operation::RevokeCredentials>;

// Call these before an operation or a precondition of a confined caller.
template <typename T>
  requires ConfinedByResolution<T> || ConfinedByOwner<T> || RefusedIfConfined<T>
Status check_confinement(const OperationContext&, const T&) {
  return RefusedIfConfined<T> ? Status(ErrorCode::unauthorized) : Status();
}

Status check_confinement(const OperationContext& context, const operation::SetLock& update);
Status check_confinement(const OperationContext& context,
                         const operation::CheckConfirmations& check);
Status check_confinement(const OperationContext& context,
                         const precondition::IsAtOrBelow& expected);
Status check_confinement(const OperationContext& context,
                         const precondition::InodeUnchanged& expected);
Status check_confinement(const OperationContext& context,
                         const precondition::RangeUnreplaced& expected);

}  // namespace quorumfs::fs
