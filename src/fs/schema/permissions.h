// Applies the rules of protocol/permissions.h to stored files. Only a file with an ACL costs the
// read of another record.
#pragma once

#include "fs/schema/reader.h"
#include "protocol/permissions.h"

namespace quorumfs::fs {

// Returns the ACL with the xattr name `name`, or an empty one. An access ACL is stored without the
// bits of the mode, so that chmod need not rewrite it.
Acl read_acl(Reader& reader, InodeId inode, std::string_view name);

Status check_access(Reader& reader, const Caller& caller, const Binding& file,
                    uint32_t access_mask);

inline Status check_access(Reader& reader, const Caller& caller, const Inode& file,
                           uint32_t access_mask) {
  return check_access(reader, caller, file.get_binding(), access_mask);
}

// Returns the limit of a credential that does not allow root.
uint32_t read_squashed_access(Reader& reader, const Inode& file,
                              const std::optional<Confinement>& confinement = {});

// The check of a request through a descriptor, whose permissions were checked when it was opened.
// Succeeds if the credential could have opened `file` for any one bit of `access_mask`: now, or
// before a change of its permissions, if `session` may have held it open since then.
Status check_open_access(Reader& reader, const Caller& caller, SessionId session, const Inode& file,
                         uint32_t access_mask);

// Checks that `file` is regular, and that `caller` may read (R_OK) or write (W_OK) it.
// `open_session` is set for a request through a descriptor.
Status check_data_access(Reader& reader, const Caller& caller, const Inode& file,
                         uint32_t access_mask, std::optional<SessionId> open_session);

// Both assume search permission on `directory`.
Status check_may_create(Reader& reader, const Caller& caller, const Inode& directory,
                        std::string_view name);
Status check_may_delete(Reader& reader, const Caller& caller, const Inode& directory,
                        const Inode& child, bool expects_directory);

// Clears the set-user-ID and set-group-ID bits as a change of ownership does.
void clear_setid_bits(const Caller& caller, Inode& file);

}  // namespace quorumfs::fs
