// See journal/recursive-delete.md.
#include <dirent.h>

#include "fs/operations/directory_entries.h"
#include "fs/operations/inodes.h"
#include "fs/operations/operations.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

struct RemovalPlan {
  std::vector<std::pair<std::string, InodeId>> files;
  uint64_t resume_offset = 0;  // Zero if the plan reaches the end of the directory.
};

Status check_within_root(Reader& reader, const Caller& caller, const operation::RemoveTree& removal,
                         const Inode& parent, const Inode& target) {
  const Result<Inode> root = resolve_location(reader, caller, removal.root);
  if (!root && !root.has_error(ErrorCode::not_found)) return root.error();
  if (!root || root->id != removal.root_inode) return ErrorCode::stale_inode;
  bool is_within_root = target.id == root->id;
  if (is_within_root) return {};
  QFS_TRY(visit_ancestors(reader, parent.id, [&](const Inode& ancestor) {
    is_within_root = ancestor.id == root->id;
    return !is_within_root;
  }));
  return is_within_root ? Status() : ErrorCode::stale_inode;
}

// Selects the next files of `directory` that `caller` may delete.
RemovalPlan plan_removal(Reader& reader, const Caller& caller, const Inode& directory,
                         uint64_t after_offset) {
  RemovalPlan plan;
  size_t visited_count = 0;
  scan_entries(reader, directory.id, after_offset, [&](uint64_t offset, const StoredEntry& entry) {
    if (entry.file_type != DT_DIR) plan.files.emplace_back(entry.name, entry.inode);
    if (++visited_count == kMaxRemovalStepSize) plan.resume_offset = offset;
    return plan.resume_offset == 0;
  });
  // It continues after a miss, so that the misses of all files load together.
  std::erase_if(plan.files, [&](const auto& entry) {
    const Result<Inode> file = reader.get_inode(entry.second);
    return !file ||
           !check_may_delete(reader, caller, directory, *file, /*expects_directory=*/false);
  });
  return plan;
}

}  // namespace

OperationResult run_operation(const OperationContext& context,
                              const operation::RemoveTree& removal) {
  Transaction& transaction = context.transaction;
  const Caller& caller = context.caller;
  if (!transaction.has_semantics(2)) return ErrorCode::not_supported;
  ResolvedName name = QFS_TRY(resolve_name(transaction, caller, removal.location));
  if (name.is_special()) return ErrorCode::invalid_argument;
  if (!name.child) return ErrorCode::not_found;
  Inode& target = *name.child;
  QFS_TRY(check_within_root(transaction, caller, removal, name.parent, target));

  RemovalPlan plan;
  const uint64_t entry_count = target.is_directory() ? target.directory->entry_count : 0;
  if (entry_count > 0) {
    QFS_TRY(check_access(transaction, caller, target, R_OK | X_OK));
    plan = plan_removal(transaction, caller, target, removal.after_offset);
  }
  const Status permission =
      check_may_delete(transaction, caller, name.parent, target, target.is_directory());
  if (entry_count == 0) QFS_TRY(permission);
  const bool removes_target = permission && plan.files.size() == entry_count;

  ResolvedName entry{.parent = target};
  for (const auto& [file_name, inode] : plan.files) {
    Inode file = QFS_TRY(transaction.get_inode(inode));  // Two names may be links to one file.
    entry.name = file_name;
    QFS_TRY(remove_link(transaction, entry, file));
  }
  target = QFS_TRY(transaction.get_inode(target.id));
  if (removes_target) QFS_TRY(remove_link(transaction, name, target));
  return MutationResult{.attributes = target.get_attributes(),
                        .offset = plan.resume_offset,
                        .size = plan.files.size()};
}

}  // namespace quorumfs::fs
