// InstallFile only combines other operations, so it has their checks. See journal/sync.md.
#include "fs/operations/operations.h"
#include "protocol/acl.h"

namespace quorumfs::fs {
namespace {

Status clone_whole_file(const OperationContext& context, const operation::InstallFile& install,
                        const Location& file) {
  const operation::CloneRange clone{.source = {install.clone_source},
                                    .source_snapshot = install.clone_snapshot,
                                    .destination = file,
                                    .size = install.clone_size};
  const uint64_t cloned_size = QFS_TRY(run_operation(context, clone)).size;
  return cloned_size == install.clone_size ? Status() : ErrorCode::file_too_large;
}

// Returns false if the caller may not assign the owner.
Result<bool> assign_owner(const OperationContext& context, const operation::InstallFile& install,
                          const Attributes& file) {
  if (install.uid.value_or(file.uid) == file.uid && install.gid.value_or(file.gid) == file.gid) {
    return true;
  }
  const OperationResult result = run_operation(
      context,
      operation::SetAttributes{.location = {file.inode}, .uid = install.uid, .gid = install.gid});
  if (!result && !result.has_error(ErrorCode::not_permitted)) return result.error();
  return result.has_value();
}

}  // namespace

OperationResult run_operation(const OperationContext& context,
                              const operation::InstallFile& install) {
  if (!context.transaction.has_semantics(2)) return ErrorCode::not_supported;
  if (install.replaces) {
    const OperationResult removal = run_operation(context, operation::Unlink{install.location});
    if (!removal && !removal.has_error(ErrorCode::not_found)) return removal;
  }
  const operation::Create create{.location = install.location,
                                 .mode = (install.mode & S_IFMT) | S_IRUSR | S_IWUSR,
                                 .symlink_target = install.symlink_target,
                                 .device = install.device};
  const Attributes file = *QFS_TRY(run_operation(context, create)).attributes;
  const Location location{file.inode};
  if (file.has_access_acl) {
    QFS_TRY(run_operation(context, operation::RemoveXattr{location, std::string(kAccessAclName)}));
  }
  if (install.clone_size > 0) {
    if ((file.mode & S_IWUSR) == 0) {  // A default ACL has limited the mode.
      QFS_TRY(run_operation(context, operation::SetAttributes{location, S_IRUSR | S_IWUSR}));
    }
    QFS_TRY(clone_whole_file(context, install, location));
  }

  operation::SetAttributes update{
      .location = location, .access_time = install.access_time, .modify_time = install.modify_time};
  const bool has_owner = QFS_TRY(assign_owner(context, install, file));
  if (!S_ISLNK(file.mode)) update.mode = install.mode & (has_owner ? ALLPERMS : ACCESSPERMS);
  return run_operation(context, update);
}

}  // namespace quorumfs::fs
