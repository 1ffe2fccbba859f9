#include <cstdio>

#include "mount/operations/grant_operations.h"
#include "mount/operations/mapped_stores.h"
#include "mount/operations/operations.h"
#include "mount/operations/staging_operations.h"

namespace quorumfs::mount {
namespace {

EntryTask add_entry(Request& request, std::string_view name, Operation change) {
  const Attributes attributes = QFS_CO_TRY(client::get_result_attributes(
      convert_stale_directory(co_await request.run_mutation(std::move(change)))));
  co_return make_entry_reply(request, {attributes.inode}, attributes, name);
}

// The kernel holds the lock of the file that it has under `name`. The view may be waiting for that
// proof, which /proc gives for all callers whose entries are not assigned.
void record_locked_entry(Request& request, const Node& parent, std::string_view name) {
  MountState& mount = request.mount;
  const std::optional<Node> node =
      mount.assigned_entries.find_node({parent.inode, std::string(name)});
  if (!node) return;
  const uint64_t node_id = mount.nodes.acquire_id(*node);
  mount.cache.record_lock_holder(node_id);
  mount.nodes.release_id(node_id, 1);
}

// Precedes the removal of `location`. Returns the inode that the caller has just looked up there,
// or zero if it is no directory.
InodeId prepare_removal(Request& request, const Location& location) {
  MountState& mount = request.mount;
  const EntryTable::Entry entry{location.base, location.path};
  const LookupHistory::Lookups& lookups = mount.lookups.get_lookups(request.context.pid);
  const InodeId directory = find_unreported_directory(request, lookups, location);
  if (directory != InodeId{}) return directory;
  const LookupHistory::Lookup& lookup = lookups.current;
  const std::optional<Node> node =
      lookup.entry == entry
          ? mount.assigned_entries.find_node(entry, lookup.inode).value_or(Node{lookup.inode})
          : mount.assigned_entries.find_node(entry);
  if (!node) return {};
  if (node->alias_number != 0 || mount.cached_directories.has_directory(node->inode)) {
    return node->inode;
  }
  if (node->has_own_id() && (lookup.entry != entry || lookup.has_other_names)) {
    mount.link_removals.add_removal(request.upcall, to_underlying(node->inode));
  }
  return {};
}

// Runs a `change` that removes or replaces `location`. After its success the kernel treats the
// directory `target` as deleted for good, so it must not succeed if that has only been moved.
// stale_inode makes the kernel repeat the call with a new lookup.
Task<Result<MutationResult>> run_removal(Request& request, Operation change, Location location,
                                         InodeId target) {
  client::Client& client = request.mount.client;
  if (target != InodeId{}) {
    const Preconditions preconditions{precondition::NameMapsTo{location, target}};
    auto result = co_await request.run_mutation(change, preconditions);
    if (!result.has_error(ErrorCode::stale_inode)) co_return result;
    const auto file = convert_stale_directory(co_await client.get_attributes({}, target));
    if (!file && !file.has_error(ErrorCode::not_found)) co_return file.error();
    if (file && S_ISDIR(file->mode) && file->link_count > 0) co_return result;
  }
  auto result = co_await request.run_mutation(std::move(change));
  if (!result) request.mount.link_removals.cancel_removal(request.upcall);
  co_return convert_stale_directory(std::move(result));
}

Task<Status> remove_entry(Request& request, std::string_view name, Operation change) {
  if (name == kSnapshotDirectoryName) co_return ErrorCode::read_only;
  record_locked_entry(request, request.node, name);
  const Location location{request.node.inode, std::string(name)};
  QFS_CO_TRY(co_await run_removal(request, std::move(change), location,
                                  prepare_removal(request, location)));
  request.mount.assigned_entries.record_removal(request.node, name);
  co_return {};
}

Result<operation::RenameMode> to_rename_mode(unsigned flags) {
  switch (flags) {
    case 0:
      return operation::RenameMode::replace;
    case RENAME_NOREPLACE:
      return operation::RenameMode::no_replace;
    case RENAME_EXCHANGE:
      return operation::RenameMode::exchange;
    default:
      return ErrorCode::invalid_argument;
  }
}

// Returns the inode that the kernel has found at `location` for a rename, or zero.
InodeId find_renamed_inode(const Request& request, const LookupHistory::Lookups& lookups,
                           const Location& location) {
  const InodeId directory = find_unreported_directory(request, lookups, location);
  if (directory != InodeId{}) return directory;
  if (request.context.pid == kAnonymousThreadId) {
    const auto node = request.mount.assigned_entries.find_node({location.base, location.path});
    return node && node->has_own_id() ? node->inode : InodeId{};
  }
  InodeId inode{};
  for (const LookupHistory::Lookup* lookup : {&lookups.previous, &lookups.current}) {
    if (lookup->entry.parent == location.base && lookup->entry.name == location.path) {
      inode = lookup->inode;
    }
  }
  return inode;
}

}  // namespace

EntryTask create_special_file(Request& request, const char* name, mode_t mode, dev_t device) {
  return add_entry(request, name,
                   operation::Create{.location = {request.node.inode, name},
                                     .mode = mode,
                                     .device = device,
                                     .umask = request.context.umask});
}

EntryTask create_directory(Request& request, const char* name, mode_t mode) {
  return add_entry(request, name,
                   operation::Create{.location = {request.node.inode, name},
                                     .mode = S_IFDIR | mode,
                                     .umask = request.context.umask});
}

EntryTask create_symlink(Request& request, const char* name, const char* target) {
  return add_entry(request, name,
                   operation::Create{.location = {request.node.inode, name},
                                     .mode = S_IFLNK | ACCESSPERMS,
                                     .symlink_target = target});
}

EntryTask create_link(Request& request, const char* name, fuse_ino_t source_id) {
  const Node source = request.mount.nodes.get_node(source_id);
  if (!source.is_live()) co_return ErrorCode::cross_device;
  const operation::Link link{.source = source.get_location(),
                             .destination = {request.node.inode, name},
                             .is_protected = request.mount.protected_hardlinks.read_value() != 0};
  request.upcall.node_id = source_id;
  request.mount.cache.record_lock_holder(source_id);
  QFS_CO_TRY(co_await commit_linked_stores(request.mount, source.inode));
  const Attributes attributes =
      QFS_CO_TRY(convert_stale_directory(co_await request.mount.cache.change_attributes(
          request.upcall, source.inode, /*truncates=*/false, request.run_mutation(link))));
  co_return make_entry_reply(request, source, attributes);
}

Task<Status> remove_file(Request& request, const char* name) {
  return remove_entry(request, name, operation::Unlink{{request.node.inode, name}});
}

Task<Status> remove_directory(Request& request, const char* name) {
  return remove_entry(request, name, operation::RemoveDirectory{{request.node.inode, name}});
}

Task<Status> rename_file(Request& request, const char* name, fuse_ino_t new_parent_id,
                         const char* new_name, unsigned flags) {
  const operation::RenameMode mode = QFS_CO_TRY(to_rename_mode(flags));
  const Node new_parent = request.mount.nodes.get_node(new_parent_id);
  if (!new_parent.is_live() || name == kSnapshotDirectoryName) co_return ErrorCode::read_only;
  record_locked_entry(request, request.node, name);
  record_locked_entry(request, new_parent, new_name);
  const operation::Rename rename{{request.node.inode, name}, {new_parent.inode, new_name}, mode};
  const bool exchanges = mode == operation::RenameMode::exchange;
  QFS_CO_TRY(co_await flush_before_rename(request.mount, request.node.inode, new_parent.inode));
  QFS_CO_TRY(co_await commit_renamed_stores(request, rename.source));
  if (exchanges) QFS_CO_TRY(co_await commit_renamed_stores(request, rename.destination));
  const InodeId target = mode == operation::RenameMode::replace
                             ? prepare_removal(request, rename.destination)
                             : InodeId{};
  // Clearing the history avoids needless aliases.
  const auto lookups = std::exchange(request.mount.lookups.get_lookups(request.context.pid), {});
  request.mount.lookups.record_rename(request.node.inode);
  request.mount.lookups.record_rename(new_parent.inode);
  const std::array moved_inodes{
      find_renamed_inode(request, lookups, rename.source),
      exchanges ? find_renamed_inode(request, lookups, rename.destination) : InodeId{}};
  const MonotonicTime start_time = request.mount.runtime.get_time();
  QFS_CO_TRY(co_await request.mount.working_directories.run_rename(
      run_removal(request, rename, rename.destination, target)));
  QFS_CO_TRY(co_await request.mount.cache.wait_for_view(request.upcall));
  const std::array parents{request.node.inode, exchanges ? new_parent.inode : InodeId{}};
  if (auto& grants = request.mount.window_grants) co_await grants->prepare_rename(rename);
  co_await request.mount.moves.prepare_rename(request.upcall, parents, start_time);
  // The kernel moves the entries that it looked up, even if the names have changed since.
  request.mount.assigned_entries.record_rename(request.node, name, new_parent, new_name, exchanges);
  DirectoryTable& directories = request.mount.cached_directories;
  directories.record_rename(moved_inodes[0], new_parent, new_name);
  directories.record_rename(moved_inodes[1], request.node, name);
  request.mount.cache.record_directory(moved_inodes[0], new_parent.inode);
  request.mount.cache.record_directory(moved_inodes[1], request.node.inode);
  WorkingDirectories& followed = request.mount.working_directories;
  followed.record_rename(moved_inodes[0], parents[0], {new_parent.inode, new_name});
  followed.record_rename(moved_inodes[1], parents[1], {request.node.inode, name});
  co_return {};
}

}  // namespace quorumfs::mount
