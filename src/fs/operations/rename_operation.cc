// The checks follow the order of Linux, which decides between several applicable errors.
#include <array>

#include "fs/operations/inodes.h"
#include "fs/operations/quotas.h"
#include "fs/operations/version1_leases.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

using operation::RenameMode;

// Returns whether the file at `upper` is the parent of `lower` or one of its ancestors.
Result<bool> is_ancestor(Reader& reader, const ResolvedName& upper, const ResolvedName& lower) {
  if (!upper.child || !upper.child->is_directory() || upper.parent.id == lower.parent.id) {
    return false;
  }
  bool is_found = false;
  QFS_TRY(visit_ancestors(reader, lower.parent.id, [&](const Inode& ancestor) {
    is_found = ancestor.id == upper.child->id;
    return !is_found && ancestor.id != upper.parent.id;
  }));
  return is_found;
}

Status check_names(Reader& reader, const ResolvedName& source, const ResolvedName& destination,
                   RenameMode mode) {
  const bool exchanges = mode == RenameMode::exchange;
  if (source.is_special()) return ErrorCode::busy;
  if (destination.is_special() && mode != RenameMode::no_replace) return ErrorCode::busy;
  if (!source.child || destination.parent.is_orphan()) return ErrorCode::not_found;
  if (mode == RenameMode::no_replace && destination.child) return ErrorCode::already_exists;
  if (exchanges && !destination.child) return ErrorCode::not_found;
  if (QFS_TRY(is_ancestor(reader, source, destination))) return ErrorCode::invalid_argument;
  if (QFS_TRY(is_ancestor(reader, destination, source))) {
    return exchanges ? ErrorCode::invalid_argument : ErrorCode::not_empty;
  }
  return {};
}

bool are_spellings_of_one_entry(const ResolvedName& source, const ResolvedName& destination) {
  return source.parent.id == destination.parent.id && source.parent.is_case_insensitive() &&
         are_other_spellings(source.name, destination.name);
}

// Makes `name` refer to `storage`, which receives the spelling of its entry.
void use_stored_spelling(Reader& reader, ResolvedName& name, std::string& storage) {
  if (!name.parent.is_case_insensitive()) return;
  if (const auto entry = reader.find_entry(name.parent.id, name.parent.make_name_key(name.name))) {
    name.name = storage = entry->name;
  }
}

Status check_permissions(Reader& reader, const Caller& caller, const ResolvedName& source,
                         const ResolvedName& destination, bool exchanges) {
  const Inode& moved = *source.child;
  QFS_TRY(check_may_delete(reader, caller, source.parent, moved, moved.is_directory()));
  if (destination.child) {
    const bool expects_directory = (exchanges ? *destination.child : moved).is_directory();
    QFS_TRY(check_may_delete(reader, caller, destination.parent, *destination.child,
                             expects_directory));
  } else {
    QFS_TRY(check_may_create(reader, caller, destination.parent, destination.name));
  }
  if (source.parent.id == destination.parent.id) return {};

  // A directory that gets another parent has its ".." entry changed.
  if (moved.is_directory()) QFS_TRY(check_access(reader, caller, moved, W_OK));
  if (!exchanges || !destination.child->is_directory()) return {};
  return check_access(reader, caller, *destination.child, W_OK);
}

Status recall_version1_leases(const OperationContext& context, ResolvedName& source,
                              ResolvedName& destination, bool exchanges) {
  Inode no_target;
  return version1::recall_leases(context, {{source.parent, version1::DirectoryChange::entries},
                                           {destination.parent, version1::DirectoryChange::entries},
                                           {*source.child, version1::DirectoryChange::binding},
                                           {destination.child ? *destination.child : no_target,
                                            exchanges ? version1::DirectoryChange::binding
                                                      : version1::DirectoryChange::removal}});
}

Status move_file(Transaction& transaction, const ResolvedName& name, Inode& file,
                 const Link& old_link) {
  if (file.is_directory() && transaction.has_semantics(2)) ++file.move_count;
  return attach_link(transaction, name, file, old_link);
}

Status move_links(Transaction& transaction, ResolvedName& source, ResolvedName& destination,
                  bool exchanges) {
  const Link source_link = QFS_TRY(detach_link(transaction, source));
  if (exchanges) {
    const Link target_link = QFS_TRY(detach_link(transaction, destination));
    QFS_TRY(move_file(transaction, source, *destination.child, target_link));
  } else if (destination.child) {
    QFS_TRY(remove_link(transaction, destination, *destination.child));
  }
  return move_file(transaction, destination, *source.child, source_link);
}

}  // namespace

OperationResult run_operation(const OperationContext& context, const operation::Rename& rename) {
  Transaction& transaction = context.transaction;
  ResolvedName source = QFS_TRY(resolve_name(transaction, context.caller, rename.source));
  ResolvedName destination = QFS_TRY(resolve_name(transaction, context.caller, rename.destination));
  const bool exchanges = rename.mode == RenameMode::exchange;
  std::array<std::string, 2> stored_names;
  if (exchanges) {
    use_stored_spelling(transaction, source, stored_names[0]);
    use_stored_spelling(transaction, destination, stored_names[1]);
  } else if (are_spellings_of_one_entry(source, destination)) {
    destination.child.reset();
  }
  QFS_TRY(check_names(transaction, source, destination, rename.mode));
  Inode& moved = *source.child;
  std::optional<Inode>& target = destination.child;
  const InodeId target_id = target ? target->id : InodeId{};
  if (target_id == moved.id) {
    return MutationResult{.attributes = moved.get_attributes(), .replaced_inode = target_id};
  }

  QFS_TRY(check_permissions(transaction, context.caller, source, destination, exchanges));
  if (!exchanges && target && target->is_directory() && target->directory->entry_count != 0) {
    return ErrorCode::not_empty;
  }
  if (!target && destination.name.size() > source.name.size()) {
    QFS_TRY(transaction.get_volume().check_reserve());
  }
  QFS_TRY(recall_version1_leases(context, source, destination, exchanges));

  QFS_TRY(enforce_quotas(transaction, {source.parent.id, destination.parent.id},
                         [&] { return move_links(transaction, source, destination, exchanges); }));
  return MutationResult{.attributes = moved.get_attributes(), .replaced_inode = target_id};
}

}  // namespace quorumfs::fs
