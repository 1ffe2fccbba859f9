// POSIX access control lists, as acl(5) describes them. Requests carry them as extended attributes
// in the format of Linux.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorumfs {

constexpr std::string_view kAccessAclName = "system.posix_acl_access";
constexpr std::string_view kDefaultAclName = "system.posix_acl_default";
constexpr size_t kMaxAclEntryCount = 511;  // FUSE transfers an ACL in one page of 4 KiB.

constexpr bool is_acl_name(std::string_view xattr_name) {
  return xattr_name == kAccessAclName || xattr_name == kDefaultAclName;
}

// The entries of a valid ACL are in this order.
enum class AclTag : uint16_t {
  owner = 0x01,
  named_user = 0x02,
  owning_group = 0x04,
  named_group = 0x08,
  mask = 0x10,
  other = 0x20,
};

struct AclEntry {
  static constexpr uint32_t kNoId = UINT32_MAX;

  AclTag tag = AclTag::other;
  uint16_t access_mask = 0;  // R_OK, W_OK and X_OK.
  uint32_t id = kNoId;       // Of a named user or group.
};

// Empty for a file without an ACL.
using Acl = absl::InlinedVector<AclEntry, 8>;

// Checks only the syntax of `xattr_value`. Fails with the errors of setxattr(2).
Result<Acl> decode_acl(std::string_view xattr_value);
std::string encode_acl(const Acl& acl);

// Returns true if `acl` has each required entry once, and all entries in order.
bool is_valid_acl(const Acl& acl);

// The rest take a valid ACL. The permission bits of a mode stand for three of its entries: the
// owner, the mask or else the owning group, and the others.
uint32_t get_acl_mode(const Acl& acl);
void set_acl_mode(Acl& acl, uint32_t mode);

// Returns false if permission bits alone can express `acl`.
inline bool is_extended_acl(const Acl& acl) { return acl.size() > 3; }

}  // namespace quorumfs
