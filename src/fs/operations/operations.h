// The implementation of each operation. After an error the caller rolls the transaction back.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/command.h"

namespace quorumfs::fs {

struct OperationContext {
  Transaction& transaction;
  const Caller& caller;
  SessionId session{};  // Exists, except in OpenSession.
  uint64_t owner = 0;
  const MutationData& data;
  InodeId new_inode{};  // Unless it is zero, the number of the file that a Create makes.

  // Returns the last argument of check_data_access.
  std::optional<SessionId> get_open_session(bool is_open) const {
    return is_open ? std::optional(session) : std::nullopt;
  }
};

using OperationResult = Result<MutationResult>;

// namespace_operations.cc
OperationResult run_operation(const OperationContext& context, const operation::Create& create);
OperationResult run_operation(const OperationContext& context, const operation::Link& link);
OperationResult run_operation(const OperationContext& context, const operation::Unlink& unlink);
OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveDirectory& removal);

// rename_operation.cc
OperationResult run_operation(const OperationContext& context, const operation::Rename& rename);

// file_installation.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::InstallFile& install);

// tree_removal.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveTree& removal);

// exclusive_leases.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::AcquireSubtree& acquire);

// batch.cc
OperationResult run_operation(const OperationContext& context, const operation::Batch& batch);

// attribute_operation.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::SetAttributes& update);

// data_operations.cc
OperationResult run_operation(const OperationContext& context, const operation::Write& write);
OperationResult run_operation(const OperationContext& context, const operation::Allocate& allocate);
OperationResult run_operation(const OperationContext& context, const operation::CloneRange& clone);

// xattrs.cc
OperationResult run_operation(const OperationContext& context, const operation::SetXattr& update);
OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveXattr& removal);

// locks.cc
OperationResult run_operation(const OperationContext& context, const operation::SetLock& update);

// quotas.cc
OperationResult run_operation(const OperationContext& context, const operation::SetQuota& update);

// snapshots.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::CreateSnapshot& create);
OperationResult run_operation(const OperationContext& context,
                              const operation::DeleteSnapshot& removal);
OperationResult run_operation(const OperationContext& context,
                              const operation::SetSnapshotSchedule& update);
OperationResult run_operation(const OperationContext& context,
                              const operation::DeleteSnapshotSchedule& removal);

// pins.cc
OperationResult run_operation(const OperationContext& context, const operation::PinTree& pin);
OperationResult run_operation(const OperationContext& context, const operation::RenewPins& renewal);

// revocations.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::RevokeCredentials& revocation);

// sessions.cc
OperationResult run_operation(const OperationContext& context, const operation::OpenSession& open);
OperationResult run_operation(const OperationContext& context,
                              const operation::RenewSession& renewal);
OperationResult run_operation(const OperationContext& context,
                              const operation::CloseSession& close);

// leases.cc
OperationResult run_operation(const OperationContext& context,
                              const operation::AcquireLease& acquire);
OperationResult run_operation(const OperationContext& context,
                              const operation::ReleaseLeases& release);
OperationResult run_operation(const OperationContext& context,
                              const operation::ConfirmContents& confirmation);
OperationResult run_operation(const OperationContext& context,
                              const operation::CheckConfirmations& check);
OperationResult run_operation(const OperationContext& context,
                              const operation::RestoreLeases& restore);

}  // namespace quorumfs::fs
