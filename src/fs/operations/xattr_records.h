// Stores xattrs and accounts for their space. These check no permission, and their caller stores
// `inode`.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// The xattr must not exist.
Status store_xattr(Transaction& transaction, Inode& inode, std::string_view name,
                   std::string_view value);

// Returns whether the xattr existed.
bool erase_xattr(Transaction& transaction, Inode& inode, std::string_view name);

}  // namespace quorumfs::fs
