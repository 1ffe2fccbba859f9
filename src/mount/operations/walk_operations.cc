#include "mount/operations/walk_operations.h"

#include "mount/operations/grant_operations.h"
#include "mount/operations/replies.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kMaxBarrierWait = 1ms;

}  // namespace

// Each path component sends the same GETATTR as a chdir, so only a known chdir counts.
Task<Status> detect_working_directory(Request& request) {
  WorkingDirectories& directories = request.mount.working_directories;
  const Node& node = request.node;
  const bool may_be_directory =
      node.alias_number != 0 || request.mount.cached_directories.has_directory(node.inode);
  if (!node.is_live() || !may_be_directory || directories.refresh_directory(node.inode))
    co_return {};
  // The grants report each move of its path, and must, since a chdir into it may send no request.
  if (MetadataGrants* grants = request.find_grants(); grants && grants->is_path_held(node.inode))
    co_return {};
  const std::optional<bool> is_chdir =
      co_await is_changing_directory(request.mount.runtime, request.context.pid);
  if (is_chdir.value_or(false)) co_return co_await directories.add_directory(node.inode);
  if (!is_chdir) directories.request_scan();
  co_return {};
}

// The kernel moves an entry only while its old parent is unlocked, and no rename across directories
// runs. So each call that may take one of those locks waits too, unless it may hold one already.
Task<Status> update_parent_entry(Request& request, Attributes directory) {
  MountState& mount = request.mount;
  WorkingDirectories& directories = mount.working_directories;
  if (!request.node.has_own_id() || request.context.pid == kAnonymousThreadId) co_return {};
  const bool has_moved = mount.cached_directories.may_have_old_parent(directory);
  if (!has_moved && !directories.is_moving([](InodeId, InodeId) { return true; })) co_return {};
  const pid_t thread_id = request.context.pid;
  const DirectoryCall call = co_await find_directory_call(mount.runtime, thread_id);
  if (call == DirectoryCall::resolved) co_return {};
  if (has_moved) QFS_CO_TRY(co_await directories.add_directory(directory.inode));
  if (call != DirectoryCall::query) co_return {};
  const bool is_change = co_await is_changing_path(mount.runtime, thread_id);
  const bool is_rename =
      is_change && co_await find_path_use(mount.runtime, thread_id) == PathUse::rename;
  const auto must_wait = [&](InodeId moved_directory, InodeId old_parent) {
    return is_rename || moved_directory == directory.inode ||
           (is_change && old_parent == directory.inode);
  };
  co_await directories.wait_for_moves(must_wait);
  co_return {};
}

Task<> prepare_directory_entry(Request& request, Node directory, std::string_view name) {
  MountState& mount = request.mount;
  if (!directory.has_own_id()) co_return;
  if (!mount.cached_directories.may_move_entry(directory.inode, request.node, name)) {
    co_return mount.moves.record_lookup_reply(request.upcall, directory.inode);
  }
  const MoveBarriers::Parents parents = mount.cached_directories.list_parents(directory.inode);
  const bool had_timeout = prepare_move(mount, directory.inode, parents);
  co_await mount.moves.prepare_move(request.upcall, directory.inode, parents, had_timeout);
}

// EINTR is the error after which every kernel keeps its entry.
Task<Result<std::string>> answer_walk_request(Request& request) {
  WorkingDirectories& directories = request.mount.working_directories;
  const uint32_t opcode = request.get_header().opcode;
  if (opcode == FUSE_LOOKUP) {
    const char* name = request.message.data() + sizeof(fuse_in_header);
    const auto entry = directories.look_up_entry(request.node, name);
    if (!entry) co_return ErrorCode::interrupted;
    co_await prepare_directory_entry(request, entry->node, name);
    co_return std::string(
        get_reply_bytes(make_entry_reply(request, entry->node, entry->attributes, name)));
  }
  // The walk must not use a revoked entry, and the view may be waiting for it.
  if (MetadataGrants* grants = request.find_grants()) {
    request.activity.is_deferred = true;
    if (!co_await grants->get_barriers().wait_for_barrier(request.node.inode, kMaxBarrierWait)) {
      co_return ErrorCode::interrupted;
    }
  }
  if (WindowGrants* grants = request.find_window_grants())
    co_await grants->pass_gate(request.node.inode);
  const std::optional<Attributes> attributes = directories.find_attributes(request.node.inode);
  if (!attributes) co_return ErrorCode::interrupted;
  if (opcode == FUSE_GETATTR) {
    co_return std::string(get_reply_bytes(make_attribute_reply(request, *attributes)));
  }
  // The kernel would cache the absence of an ACL for all callers. After EACCES it caches nothing,
  // and goes on to the daemon's capabilities.
  co_return attributes->has_access_acl ? ErrorCode::access_denied : ErrorCode::no_attribute;
}

}  // namespace quorumfs::mount
