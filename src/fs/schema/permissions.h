// The permission rules of Linux. Uid 0 has every capability.
#pragma once

#include <unistd.h>

#include "fs/schema/records.h"

namespace quorumfs::fs {

inline bool is_superuser(const Caller& caller) { return caller.uid == 0; }

inline bool is_owner_or_superuser(const Caller& caller, const Inode& inode) {
  return caller.uid == inode.uid || is_superuser(caller);
}

bool is_member_or_superuser(const Caller& caller, uint32_t gid);

// `access_mask` holds R_OK, W_OK and X_OK.
bool has_access(const Caller& caller, const Permissions& permissions, uint32_t access_mask);
Status check_access(const Caller& caller, const Inode& inode, uint32_t access_mask);

// Checks that `file` is regular and, unless it `is_open`, that `caller` has access.
Status check_data_access(const Caller& caller, const Inode& file, uint32_t access_mask,
                         bool is_open);

// Both assume search permission on `directory`.
Status check_may_create(const Caller& caller, const Inode& directory, std::string_view name);
Status check_may_delete(const Caller& caller, const Inode& directory, const Inode& child,
                        bool expects_directory);

// Clears the set-user-ID and set-group-ID bits as a change of ownership does.
void clear_setid_bits(const Caller& caller, Inode& file);

}  // namespace quorumfs::fs
