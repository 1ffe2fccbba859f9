#include "mount/coherence/run_until.h"
#include "mount/operations/grant_operations.h"
#include "mount/operations/node_aliases.h"
#include "mount/operations/operations.h"
#include "mount/operations/path_errors.h"
#include "mount/operations/shared_directories.h"
#include "mount/operations/snapshot_list.h"
#include "mount/operations/walk_operations.h"

namespace quorumfs::mount {
namespace {

using OpenWalk = LookupHistory::OpenWalk;

enum class LookupSource : uint8_t {
  view,
  masters,
  available_masters,  // The view during an outage.
};

bool is_writable_and_lagging(const Request& request) {
  const client::Client& client = request.mount.client;
  return request.node.is_live() && client.is_lagging() && client.is_writable();
}

OpenWalk& get_open_walk(const Request& request) {
  return request.mount.lookups.get_lookups(request.context.pid).open_walk;
}

// The kernel names the file of a change by the inode that it has looked up. So the view of a
// writable mount may resolve only the paths through which nothing will be changed. See
// journal/bugs/stale-directory-path.md.
Task<LookupSource> choose_lookup_source(const Request& request) {
  if (!is_writable_and_lagging(request) || request.upcall.barrier.is_passed)
    co_return LookupSource::view;
  const PathEffect effect = co_await find_path_effect(request.mount.runtime, request.context.pid);
  if (effect == PathEffect::change) co_return LookupSource::masters;
  if (effect == PathEffect::query) co_return LookupSource::view;
  if (effect == PathEffect::open && get_open_walk(request) != OpenWalk::repeated) {
    get_open_walk(request) = OpenWalk::in_view;
    co_return LookupSource::view;
  }
  co_return request.mount.quorum.has_outage() ? LookupSource::view
                                              : LookupSource::available_masters;
}

Task<Result<Attributes>> look_up_strictly(Request& request, Caller caller, Location location) {
  return request.mount.client.look_up_current_name(std::move(caller), std::move(location),
                                                   &request.upcall.barrier);
}

Task<Result<Attributes>> look_up_strictly_if_available(Request& request, Caller caller,
                                                       Location location) {
  MountState& mount = request.mount;
  auto file = co_await run_until(look_up_strictly(request, caller, location),
                                 mount.quorum.wait_for_outage());
  if (file) co_return std::move(*file);
  co_return co_await mount.client.lookup(std::move(caller), location.base, location.path);
}

Task<Result<Attributes>> look_up_in_source(Request& request, LookupSource source, Caller caller,
                                           const char* name) {
  const Node& parent = request.node;
  if (source == LookupSource::view) {
    return request.mount.client.lookup(std::move(caller), parent.inode, name, parent.view_txid,
                                       &request.upcall.barrier);
  }
  return source == LookupSource::masters
             ? look_up_strictly(request, std::move(caller), {parent.inode, name})
             : look_up_strictly_if_available(request, std::move(caller), {parent.inode, name});
}

// Most lookups under a lease do not depend on the caller's groups, which cost a read of /proc.
Task<Result<Attributes>> resolve_name(Request& request, const char* name) {
  client::Client& client = request.mount.client;
  const Node& parent = request.node;
  // A current answer suits every call, which saves the read of /proc.
  if (WindowGrants* grants = request.find_window_grants();
      grants && client.is_lagging() && grants->is_name_current(parent.inode, name)) {
    auto answer = client.find_cached_entry(request.get_minimal_caller(), parent.inode, name);
    if (answer) co_return std::move(*answer);
  }
  const LookupSource source = co_await choose_lookup_source(request);
  if (parent.is_live() && source == LookupSource::view) {
    const Caller caller = request.get_minimal_caller();
    MetadataGrants* grants = request.mount.grants;
    auto answer = grants != nullptr ? grants->find_cached_entry(caller, parent.inode, name)
                                    : client.find_cached_entry(caller, parent.inode, name);
    if (answer) co_return std::move(*answer);
    if (co_await precedes_exclusive_create(request)) co_return ErrorCode::not_found;
  }
  // An answer from before an own rename would look like a move back to the old parent.
  DirectoryTable& directories = request.mount.cached_directories;
  bool needs_groups = !request.is_access_certain(X_OK);
  while (true) {
    const uint64_t rename_count = directories.get_rename_count();
    const Caller caller = needs_groups ? request.get_caller() : request.get_minimal_caller();
    auto file = co_await look_up_in_source(request, source, caller, name);
    // The mode may have changed since.
    if (file.has_error(ErrorCode::access_denied) && !std::exchange(needs_groups, true)) continue;
    if (!file || !parent.is_live() || directories.get_rename_count() == rename_count ||
        !directories.has_other_parent(file->inode, parent)) {
      co_return file;
    }
  }
}

// See MountOptions::has_exact_names.
Task<Status> check_spelling(Request& request, const char* name) {
  MountState& mount = request.mount;
  const Node& parent = request.node;
  if (!parent.is_live() || !mount.cached_directories.is_case_insensitive(parent.inode)) {
    co_return {};
  }
  const std::string stored_name =
      QFS_CO_TRY(co_await request.run_query(query::FindRealName{parent.get_location(), name}));
  co_return stored_name == name ? Status() : ErrorCode::not_found;
}

// The kernel checks chmod, unlink and others by the permissions that it has after the lookup.
Task<Result<Attributes>> resolve_and_update_permissions(Request& request, const char* name) {
  PermissionTable& permissions = request.mount.permissions;
  for (InodeId updated_inode{};;) {
    Result<Attributes> file = co_await resolve_name(request, name);
    if (file && request.mount.has_exact_names) QFS_CO_TRY(co_await check_spelling(request, name));
    if (file)
      co_await request.mount.link_removals.wait_for_removals(to_underlying(file->inode), *file);
    if (!file || !request.node.is_live() || file->inode == updated_inode ||
        !permissions.needs_update(to_underlying(file->inode), *file)) {
      co_return file;
    }
    QFS_CO_TRY(co_await permissions.update_kernel(*file));
    updated_inode = file->inode;
  }
}

EntryTask look_up_file(Request& request, const char* name) {
  WorkingDirectories& directories = request.mount.working_directories;
  const pid_t thread_id = request.context.pid;
  // The view of a read-only lagging mount shows a move only after the walk.
  const bool may_overlap_walk = request.mount.grants == nullptr && request.node.has_own_id() &&
                                thread_id != kAnonymousThreadId;
  const InodeId followed_directory =
      may_overlap_walk ? directories.start_lookup(thread_id, {request.node.inode, name})
                       : InodeId{};
  // A GETATTR of the directory precedes each LOOKUP, in the same system call.
  request.upcall.barrier.is_passed = request.previous_link.has_value();
  auto result = convert_stale_directory(co_await resolve_and_update_permissions(request, name));
  if (result) co_await request.mount.barrier_chains.renew_after_lookup(request.upcall, *result);
  if (!result && !result.has_error(ErrorCode::not_found)) {
    co_return co_await convert_lookup_error(request, name, result.error());
  }
  if (followed_directory != InodeId{} && (!result || result->inode != followed_directory)) {
    directories.record_invalidation(thread_id, {request.node.inode, name}, followed_directory);
  }
  const RenameAnswer rename_answer = co_await choose_rename_answer(request, name, result);
  if (rename_answer == RenameAnswer::absent) co_return ErrorCode::not_found;
  const bool is_second_name = rename_answer == RenameAnswer::alias;
  if (request.find_grants() != nullptr)
    request.mount.listings.record_lookup(request.context.pid, request.node.inode);
  if (const auto reply = result ? std::nullopt : grant_absence(request, name)) co_return *reply;
  const Attributes attributes = QFS_CO_TRY(std::move(result));
  // No OPENDIR follows.
  if (S_ISREG(attributes.mode) && is_writable_and_lagging(request)) {
    get_open_walk(request) = OpenWalk::none;
  }
  const Node node = co_await choose_node(request, name, attributes, is_second_name);
  if (S_ISDIR(attributes.mode)) co_await prepare_directory_entry(request, node, name);
  fuse_entry_out reply = make_entry_reply(request, node, attributes, name);
  if (node.has_own_id()) grant_entry(request, name, attributes, reply);
  co_return reply;
}

EntryTask look_up_snapshot_name(Request& request, const char* name) {
  auto lookup = request.node.is_snapshot_list() ? look_up_snapshot(request, name)
                                                : look_up_snapshot_list(request);
  auto result = co_await lookup;
  if (result) co_return result;
  co_return co_await convert_lookup_error(request, name, result.error());
}

}  // namespace

Task<Status> check_directory_walk(const Request& request) {
  if (!is_writable_and_lagging(request) ||
      std::exchange(get_open_walk(request), OpenWalk::none) != OpenWalk::in_view ||
      co_await find_path_effect(request.mount.runtime, request.context.pid) != PathEffect::open) {
    co_return {};
  }
  get_open_walk(request) = OpenWalk::repeated;
  co_return ErrorCode::stale_inode;
}

EntryTask look_up_name(Request& request, const char* name) {
  request.mount.working_directories.record_lookup();
  if (request.node.is_snapshot_list() ||
      (request.node.is_live() && name == kSnapshotDirectoryName)) {
    return look_up_snapshot_name(request, name);
  }
  return look_up_file(request, name);
}

void forget_node(MountState& mount, uint64_t node_id, uint64_t reference_count) {
  const Node node = mount.nodes.get_node(node_id);
  mount.assigned_entries.remove_references(node, reference_count);
  record_forget(mount, node, reference_count);
  mount.cache.check_old_node(node_id);
  if (node.is_live()) {
    mount.permissions.remove_references(node_id, node.inode, reference_count);
    mount.special_files.remove_references(node.inode, reference_count);
  }
  mount.nodes.release_id(node_id, reference_count);
  mount.cached_directories.remove_references(InodeId{node_id}, reference_count);
}

}  // namespace quorumfs::mount
