#include "protocol/permissions.h"

#include <absl/algorithm/container.h>
#include <sys/stat.h>

#include <algorithm>
#include <span>

namespace quorumfs {
namespace {

constexpr uint32_t kAllAccess = R_OK | W_OK | X_OK;
constexpr uint32_t kExecuteBits = S_IXUSR | S_IXGRP | S_IXOTH;

uint32_t get_owner_bits(const Permissions& file) { return file.mode >> 6 & kAllAccess; }
uint32_t get_group_bits(const Permissions& file) { return file.mode >> 3 & kAllAccess; }
uint32_t get_other_bits(const Permissions& file) { return file.mode & kAllAccess; }

bool includes_access(uint32_t granted_mask, uint32_t access_mask) {
  return (access_mask & ~granted_mask) == 0;
}

bool has_in_namespace(const Caller& caller, Capability capability) {
  if (caller.is_squashed) return false;
  // The host does not clear set-ID bits, so its check cannot stand in for that capability.
  if (caller.is_checked_by_host) return capability != Capability::fsetid || caller.uid == 0;
  if (!caller.capabilities) return caller.uid == 0;
  return (caller.capabilities->mask & to_capability_bit(capability)) != 0;
}

bool is_mapped(const Caller& caller, std::vector<IdRange> Capabilities::* map, uint32_t id) {
  if (!caller.capabilities || !caller.capabilities->is_in_user_namespace()) return true;
  return absl::c_any_of(*caller.capabilities.*map,
                        [&](const IdRange& range) { return id - range.first_id < range.count; });
}

bool has_listed_group(const Caller& caller, uint32_t gid) {
  return caller.gid == gid || absl::c_linear_search(caller.groups, gid);
}

bool overrides_permissions(const Caller& caller, const Permissions& file, uint32_t access_mask) {
  const bool is_directory = S_ISDIR(file.mode);
  if (includes_access(is_directory ? R_OK | X_OK : R_OK, access_mask) &&
      has_capability(caller, Capability::dac_read_search, file)) {
    return true;
  }
  const bool is_executable = is_directory || (file.mode & kExecuteBits) != 0;
  return (is_executable || (access_mask & X_OK) == 0) &&
         has_capability(caller, Capability::dac_override, file);
}

// Linux ignores an ACL whose mask is empty.
bool has_effective_acl(const Permissions& file) {
  return file.has_acl && get_group_bits(file) != 0;
}

// The access check algorithm of acl(5), for a caller other than the owner. The mode supplies the
// mask and the entry of the others.
bool has_entry_for_access(const Caller& caller, const Permissions& file, uint32_t access_mask,
                          std::span<const AclEntry> entries) {
  bool has_matching_group = false;
  for (const AclEntry& entry : entries) {
    const bool is_granted = includes_access(entry.access_mask & get_group_bits(file), access_mask);
    if (entry.tag == AclTag::named_user && entry.id == caller.uid) return is_granted;
    if (entry.tag != AclTag::owning_group && entry.tag != AclTag::named_group) continue;
    const uint32_t gid = entry.tag == AclTag::owning_group ? file.gid : entry.id;
    if (is_granted && is_group_member(caller, gid)) return true;
    has_matching_group |= has_listed_group(caller, gid);
  }
  return !has_matching_group && includes_access(get_other_bits(file), access_mask);
}

// Unlike has_access, it holds whatever further groups `caller` has.
bool has_access_with_any_groups(const Caller& caller, const Permissions& file,
                                uint32_t access_mask) {
  if (!has_access(caller, file, access_mask)) return false;
  return caller.uid == file.uid || includes_access(get_group_bits(file), access_mask) ||
         overrides_permissions(caller, file, access_mask);
}

}  // namespace

void squash_root(Caller& caller) {
  if (caller.uid == 0) {
    caller.uid = kNobodyId;
    caller.is_checked_by_host = false;  // The host has checked it as root.
  }
  if (caller.gid == 0) caller.gid = kNobodyId;
  std::ranges::replace(caller.groups, 0U, kNobodyId);
  caller.is_squashed = true;
  caller.capabilities.reset();
}

void apply_credential(const PeerIdentity& peer, Caller& caller) {
  caller.confinement = peer.confinement;
  const bool has_uid_range = peer.confinement && peer.confinement->has_uid_range();
  if (has_uid_range && !peer.confinement->contains_uid(caller.uid)) caller.uid = 0;
  if (has_uid_range || !peer.allows_root) squash_root(caller);
}

bool has_global_capability(const Caller& caller, Capability capability) {
  return has_in_namespace(caller, capability) &&
         !(caller.capabilities && caller.capabilities->is_in_user_namespace());
}

bool has_capability(const Caller& caller, Capability capability, const Permissions& file) {
  return has_in_namespace(caller, capability) &&
         is_mapped(caller, &Capabilities::mapped_uids, file.uid) &&
         is_mapped(caller, &Capabilities::mapped_gids, file.gid);
}

bool is_owner_or_capable(const Caller& caller, const Permissions& file) {
  return caller.uid == file.uid || (has_in_namespace(caller, Capability::fowner) &&
                                    is_mapped(caller, &Capabilities::mapped_uids, file.uid));
}

bool is_group_member(const Caller& caller, uint32_t gid) {
  return has_listed_group(caller, gid) || (caller.is_checked_by_host && gid != 0);
}

bool may_keep_setgid(const Caller& caller, const Permissions& file) {
  return is_group_member(caller, file.gid) || has_capability(caller, Capability::fsetid, file);
}

bool needs_acl(const Caller& caller, const Permissions& file) {
  return has_effective_acl(file) && caller.uid != file.uid &&
         !has_capability(caller, Capability::dac_override, file);
}

bool has_access(const Caller& caller, const Permissions& file, uint32_t access_mask,
                const Acl& acl) {
  if (access_mask == F_OK || overrides_permissions(caller, file, access_mask)) return true;
  if (caller.uid == file.uid) return includes_access(get_owner_bits(file), access_mask);
  if (has_effective_acl(file)) {
    return !acl.empty() && has_entry_for_access(caller, file, access_mask, acl);
  }
  constexpr AclEntry kGroupEntry[] = {{AclTag::owning_group, kAllAccess}};
  return has_entry_for_access(caller, file, access_mask, kGroupEntry);
}

bool is_access_certain(const Caller& caller, const Attributes& file, uint32_t access_mask,
                       bool is_root_allowed) {
  if (!has_access_with_any_groups(caller, file.get_permissions(), access_mask)) return false;
  if (is_root_allowed) return true;
  Caller squashed = caller;
  squash_root(squashed);
  return has_access_with_any_groups(squashed, file.get_permissions(), access_mask);
}

bool is_searchable_by_all(const Permissions& directory) {
  return (directory.mode & kExecuteBits) == kExecuteBits && !directory.has_acl;
}

uint32_t get_squashed_access(const Permissions& file, const Acl& acl,
                             const std::optional<Confinement>& confinement) {
  const auto may_assert_uid = [&](uint32_t uid) {
    return uid != 0 && (!confinement || confinement->contains_uid(uid) || uid == kNobodyId);
  };
  if (may_assert_uid(file.uid)) return kAllAccess;  // Its owner can change the mode.
  uint32_t group_access = file.gid != 0 && !file.has_acl ? kAllAccess : 0;
  for (const AclEntry& entry : acl) {
    if ((entry.tag == AclTag::named_user && may_assert_uid(entry.id)) ||
        (entry.tag == AclTag::named_group && entry.id != 0) ||
        (entry.tag == AclTag::owning_group && file.gid != 0)) {
      group_access |= entry.access_mask;
    }
  }
  return (group_access & get_group_bits(file)) | get_other_bits(file);
}

}  // namespace quorumfs
