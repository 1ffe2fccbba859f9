#include "fs/schema/permissions.h"

#include <absl/algorithm/container.h>

namespace quorumfs::fs {
namespace {

uint32_t get_granted_mask(const Caller& caller, const Permissions& permissions) {
  const auto [mode, uid, gid] = permissions;
  if (is_superuser(caller)) {
    const bool is_executable = (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    return R_OK | W_OK | (is_executable || S_ISDIR(mode) ? X_OK : 0);
  }
  if (caller.uid == uid) return (mode & S_IRWXU) >> 6;
  if (is_member_or_superuser(caller, gid)) return (mode & S_IRWXG) >> 3;
  return mode & S_IRWXO;
}

}  // namespace

bool is_member_or_superuser(const Caller& caller, uint32_t gid) {
  return caller.gid == gid || is_superuser(caller) || absl::c_linear_search(caller.groups, gid);
}

bool has_access(const Caller& caller, const Permissions& permissions, uint32_t access_mask) {
  return (access_mask & ~get_granted_mask(caller, permissions)) == 0;
}

Status check_access(const Caller& caller, const Inode& inode, uint32_t access_mask) {
  if (!has_access(caller, inode.get_permissions(), access_mask)) return ErrorCode::access_denied;
  return {};
}

Status check_data_access(const Caller& caller, const Inode& file, uint32_t access_mask,
                         bool is_open) {
  if (file.is_directory()) return ErrorCode::is_directory;
  if (!file.is_regular()) return ErrorCode::invalid_argument;
  return is_open ? Status() : check_access(caller, file, access_mask);
}

Status check_may_create(const Caller& caller, const Inode& directory, std::string_view name) {
  if (directory.is_orphan()) return ErrorCode::not_found;
  if (name == kSnapshotDirectoryName) return ErrorCode::already_exists;
  return check_access(caller, directory, W_OK);
}

Status check_may_delete(const Caller& caller, const Inode& directory, const Inode& child,
                        bool expects_directory) {
  QFS_TRY(check_access(caller, directory, W_OK));
  const bool is_sticky = (directory.mode & S_ISVTX) != 0;
  if (is_sticky && caller.uid != directory.uid && !is_owner_or_superuser(caller, child)) {
    return ErrorCode::not_permitted;
  }
  if (child.is_directory() == expects_directory) return {};
  return expects_directory ? ErrorCode::not_directory : ErrorCode::is_directory;
}

void clear_setid_bits(const Caller& caller, Inode& file) {
  if (file.is_directory()) return;
  file.mode &= ~S_ISUID;
  if ((file.mode & S_IXGRP) != 0 || !is_member_or_superuser(caller, file.gid)) {
    file.mode &= ~S_ISGID;
  }
}

}  // namespace quorumfs::fs
