// Leases on directories and files. A lease is void once its session has ended or has left its lease
// epoch; its records are then removed by follow-up work or by the first mutation that meets them.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

enum class DirectoryChange : uint8_t { entries, binding, removal };

struct PlannedChange {
  Inode& inode;  // Ignored unless it is a directory. Updated if its lease records change.
  DirectoryChange change;
};

// Succeeds if no other session holds a lease that forbids one of `changes`. Otherwise recalls such
// leases and fails with `retry`, which keeps the command's writes: call it before any other write.
Status recall_leases(const OperationContext& context, std::initializer_list<PlannedChange> changes);

// The same for a change of the attributes or data of `file`, which its parent's leases cover.
Status recall_parent_leases(const OperationContext& context, const Inode& file);

// Recalls the contents leases of `file` after a change of its size or data. Returns `result` with
// the file's attributes, and whether the caller has to wait for the holders.
MutationResult finish_contents_change(const OperationContext& context, const Inode& file,
                                      MutationResult result = {});

// Recalls the leases on the position of `file` after its rename. Returns whether the caller has to
// wait for the holders.
bool recall_position(const OperationContext& context, const Inode& file);

// Grants as much of `scope` as is possible now. Returns it with the attributes of `inode`.
MutationResult grant_lease(const OperationContext& context, const Inode& inode, LeaseScope scope);

// Removes a bounded number of the void leases of `session`. Returns whether none is left.
bool remove_void_leases(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
