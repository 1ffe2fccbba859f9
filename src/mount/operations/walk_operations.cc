#include "mount/operations/walk_operations.h"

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

Task<> prepare_directory_entry(Request& request, Node directory, std::string_view name) {
  MountState& mount = request.mount;
  if (!directory.has_own_id()) co_return;
  if (!mount.cached_directories.may_move_entry(directory.inode, request.node, name)) {
    co_return mount.moves.record_lookup_reply(request.upcall, directory.inode);
  }
  const MoveBarriers::Parents parents = mount.cached_directories.list_parents(directory.inode);
  const bool had_timeout =
      mount.grants != nullptr && mount.grants->prepare_move(directory.inode, parents);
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
