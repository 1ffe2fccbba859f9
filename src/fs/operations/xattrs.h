// Extended attributes in the user, trusted and security namespaces, and those that hold ACLs.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

Result<std::string> read_xattr(Reader& reader, const Caller& caller, const Inode& inode,
                               std::string_view name);

std::vector<std::string> list_xattrs(Reader& reader, const Caller& caller, const Inode& inode);

Status check_xattr_name(std::string_view name);

// Removes security.capability from a regular file. The caller stores `inode`.
void remove_capabilities(Transaction& transaction, Inode& inode);

}  // namespace quorumfs::fs
