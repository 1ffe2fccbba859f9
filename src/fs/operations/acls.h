// The changes of permissions that involve ACLs. They follow ext4.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// Here and below, `name` is kAccessAclName or kDefaultAclName. Reading needs no permission.
Result<std::string> read_acl_xattr(Reader& reader, const Inode& inode, std::string_view name);

// An empty `value` removes the ACL. An access ACL also sets the mode.
OperationResult set_acl_xattr(const OperationContext& context, const Inode& previous,
                              std::string_view name, std::string_view value);

// Limits the mode of the new `inode` by the default ACL of `parent`, which it inherits, or else by
// `umask`. The caller stores `inode`.
Status inherit_permissions(Transaction& transaction, const Inode& parent, uint32_t umask,
                           Inode& inode);

// Must follow each change of the permissions of `inode`, so that open descriptors keep working.
// `old_access` is what read_squashed_access returned before it. The caller stores `inode`.
void record_revocations(Transaction& transaction, uint32_t old_access, Inode& inode);

}  // namespace quorumfs::fs
