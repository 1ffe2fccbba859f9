// The permission rules of Linux. Servers, clients and mounts all decide by these functions. An
// `access_mask` holds R_OK, W_OK and X_OK.
#pragma once

#include <unistd.h>

#include "io/peer_identity.h"
#include "protocol/acl.h"
#include "protocol/file_types.h"
#include "protocol/operations.h"

namespace quorumfs {

// Maps uid 0 and gid 0 to nobody and removes all capabilities, as servers do for a credential that
// does not allow root.
void squash_root(Caller& caller);

// Limits `caller` to what the credential of `peer` may assert. A uid outside its range becomes
// nobody. Call it for each Caller that a client sends.
void apply_credential(const PeerIdentity& peer, Caller& caller);

// Returns true if `caller` has `capability` outside any user namespace.
bool has_global_capability(const Caller& caller, Capability capability);

// Inside a user namespace, a capability applies only to the files whose IDs the namespace maps.
bool has_capability(const Caller& caller, Capability capability, const Permissions& file);

// Returns true if `caller` may change the mode, the ACLs and the times of `file`.
bool is_owner_or_capable(const Caller& caller, const Permissions& file);

bool is_group_member(const Caller& caller, uint32_t gid);

// Returns true if a change by `caller` may leave the set-group-ID bit on `file`.
bool may_keep_setgid(const Caller& caller, const Permissions& file);

// Returns true if has_access needs the access ACL of `file`.
bool needs_acl(const Caller& caller, const Permissions& file);

// `acl` is the access ACL of `file`. If it is needed but empty, only capabilities grant access.
bool has_access(const Caller& caller, const Permissions& file, uint32_t access_mask,
                const Acl& acl = {});

// Returns true if a server would grant `access_mask`, whatever further groups and capabilities
// `caller` has. Otherwise a client must ask a server. `is_root_allowed` is false if the credential
// does not allow root, or if that is not known yet.
bool is_access_certain(const Caller& caller, const Attributes& file, uint32_t access_mask,
                       bool is_root_allowed = false);

// Only the entries of such a directory may be cached where no permission is checked.
bool is_searchable_by_all(const Permissions& directory);

// Returns the access to `file` that any squashed caller has or can give itself. A client may assert
// any identity, so this is the limit of a credential that does not allow root.
// `confinement` narrows those callers to its range of uids.
uint32_t get_squashed_access(const Permissions& file, const Acl& acl,
                             const std::optional<Confinement>& confinement = {});

}  // namespace quorumfs
