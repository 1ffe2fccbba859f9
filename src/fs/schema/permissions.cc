#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

// Returns a txid that no open of `file` by `session` precedes.
std::optional<Txid> find_earliest_open(Reader& reader, SessionId session, const Inode& file) {
  if (session == SessionId{}) return std::nullopt;
  const std::optional<Session> state = reader.find_session(session);
  if (!state) return std::nullopt;
  if (file.is_directory()) return state->start_txid;  // Sessions do not report open directories.
  const auto opener = reader.get_source().find_record(Key(KeySpace::opener, file.id, session));
  if (!opener) return state->open_watermark;
  return opener->value.empty() ? state->start_txid : reader.decode_value<Txid>(opener->value);
}

Status check_case_folding(const Caller& caller, const Permissions& file) {
  if (!caller.is_old_release || !file.is_case_insensitive) return {};
  return make_error(ErrorCode::access_denied,
                    "a case-insensitive directory needs a client of release 0.4.0 or later");
}

}  // namespace

Acl read_acl(Reader& reader, InodeId inode, std::string_view name) {
  const std::optional<std::string> value =
      reader.find_blob(make_key(inode, InodePart::xattr, name));
  Result<Acl> acl = decode_acl(value.value_or(""));
  if (acl && is_valid_acl(*acl)) return std::move(*acl);
  reader.report_error(
      make_error(ErrorCode::corruption, "missing or malformed ACL: inode={} name={}", inode, name));
  return {};
}

Status check_access(Reader& reader, const Caller& caller, const Binding& file,
                    uint32_t access_mask) {
  if (access_mask != F_OK) QFS_TRY(check_case_folding(caller, file.permissions));
  const bool reads_acl = access_mask != F_OK && needs_acl(caller, file.permissions);
  const Acl acl = reads_acl ? read_acl(reader, file.inode, kAccessAclName) : Acl();
  if (!has_access(caller, file.permissions, access_mask, acl)) return ErrorCode::access_denied;
  return {};
}

uint32_t read_squashed_access(Reader& reader, const Inode& file,
                              const std::optional<Confinement>& confinement) {
  const bool reads_acl = file.has_access_acl &&
                         (file.uid == 0 || (confinement && !confinement->contains_uid(file.uid)));
  return get_squashed_access(file.get_permissions(),
                             reads_acl ? read_acl(reader, file.id, kAccessAclName) : Acl(),
                             confinement);
}

Status check_open_access(Reader& reader, const Caller& caller, SessionId session, const Inode& file,
                         uint32_t access_mask) {
  QFS_TRY(check_case_folding(caller, file.get_permissions()));
  if (!caller.is_squashed ||
      (read_squashed_access(reader, file, caller.confinement) & access_mask) != 0) {
    return {};
  }
  // A revocation does not show that a uid in the range had access before it.
  if (caller.confinement && caller.confinement->has_uid_range()) return ErrorCode::access_denied;
  const Txid revocation_txid = file.get_revocation_txid(access_mask);
  if (revocation_txid == 0) return ErrorCode::access_denied;
  const std::optional<Txid> open_txid = find_earliest_open(reader, session, file);
  // An open may precede the revocation within one transaction.
  if (!open_txid || *open_txid > revocation_txid) return ErrorCode::access_denied;
  return {};
}

Status check_data_access(Reader& reader, const Caller& caller, const Inode& file,
                         uint32_t access_mask, std::optional<SessionId> open_session) {
  if (file.is_directory()) return ErrorCode::is_directory;
  if (!file.is_regular()) return ErrorCode::invalid_argument;
  if (!open_session) return check_access(reader, caller, file, access_mask);
  // The kernel reads a program through a descriptor that it opened for execution.
  return check_open_access(reader, caller, *open_session, file,
                           access_mask == R_OK ? R_OK | X_OK : access_mask);
}

Status check_may_create(Reader& reader, const Caller& caller, const Inode& directory,
                        std::string_view name) {
  if (directory.is_orphan()) return ErrorCode::not_found;
  if (directory.make_name_key(name).matches(kSnapshotDirectoryName))
    return ErrorCode::already_exists;
  return check_access(reader, caller, directory, W_OK | X_OK);
}

Status check_may_delete(Reader& reader, const Caller& caller, const Inode& directory,
                        const Inode& child, bool expects_directory) {
  QFS_TRY(check_access(reader, caller, directory, W_OK | X_OK));
  const bool is_sticky = (directory.mode & S_ISVTX) != 0;
  if (is_sticky && caller.uid != directory.uid && caller.uid != child.uid &&
      !has_capability(caller, Capability::fowner, child.get_permissions())) {
    return ErrorCode::not_permitted;
  }
  if (child.is_directory() == expects_directory) return {};
  return expects_directory ? ErrorCode::not_directory : ErrorCode::is_directory;
}

void clear_setid_bits(const Caller& caller, Inode& file) {
  if (file.is_directory()) return;
  file.mode &= ~S_ISUID;
  if ((file.mode & S_IXGRP) != 0 || !may_keep_setgid(caller, file.get_permissions())) {
    file.mode &= ~S_ISGID;
  }
}

}  // namespace quorumfs::fs
