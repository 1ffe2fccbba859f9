#include "mount/entry_timeouts.h"
#include "mount/operations.h"
#include "mount/snapshot_list.h"

namespace quorumfs::mount {
namespace {

bool is_special_file(uint32_t mode) { return !S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode); }

// The kernel opens FIFOs, sockets and devices by itself, and checks their mode only with
// default_permissions. The lookup is the only request that can refuse such an open.
Task<Status> check_special_file_access(Request& request, const Attributes& file) {
  const uint32_t default_mask =
      request.context.uid == file.uid || request.context.uid == 0 ? 0 : R_OK | W_OK;
  const uint32_t access_mask =
      (co_await find_required_access(request.mount.runtime, request.context.pid))
          .value_or(default_mask);
  if (access_mask == 0) co_return {};
  QFS_CO_TRY(co_await request.run_query(query::GetAttributes{{file.inode}, access_mask}));
  co_return {};
}

// If both names of a rename resolve to one kernel inode, the kernel reports success by itself. That
// is wrong if another client renamed the file between the two lookups. So the second name gets
// another kernel inode than the first, and the masters decide.
Task<bool> is_second_rename_name(Request& request, std::string_view name, InodeId inode) {
  const pid_t thread_id = request.context.pid;
  LookupHistory& history = request.mount.lookups;
  auto& [previous, current, attempted_move, may_be_restarted] = history.get_lookups(thread_id);
  const size_t entry_hash = absl::HashOf(request.node.inode, name);
  // The kernel repeats a lookup whose result differs from its cached entry.
  if (current.entry_hash != entry_hash) previous = current;
  current = {entry_hash, inode};
  if (inode == InodeId{} || inode != previous.inode || !request.node.is_live()) co_return false;

  const PathUse use = co_await find_path_use(request.mount.runtime, thread_id);
  const bool is_renaming = use == PathUse::rename || use == PathUse::unknown;
  LookupHistory::Lookups& lookups = history.get_lookups(thread_id);
  (is_renaming ? lookups.current : lookups.previous).inode = {};
  co_return is_renaming;
}

// Returns an alias number if another client moved `directory` and the kernel cannot move its entry,
// which is so in a rename and probably so when it repeats the lookup after ESTALE. Otherwise zero.
Task<uint32_t> choose_directory_alias(Request& request, InodeId directory) {
  DirectoryTable& directories = request.mount.cached_directories;
  if (directories.record_lookup(directory, request.node) == nullptr) co_return 0;
  const pid_t thread_id = request.context.pid;
  const PathUse use = co_await find_path_use(request.mount.runtime, thread_id);
  DirectoryTable::Move* move = directories.record_lookup(directory, request.node);
  if (move == nullptr) co_return 0;

  uint32_t& attempted_move = request.mount.lookups.get_lookups(thread_id).attempted_move;
  const bool is_repeated = std::exchange(attempted_move, 0) == move->alias_number;
  if (use == PathUse::rename || (use != PathUse::other && is_repeated)) {
    move->was_alias_last = true;
    co_return move->alias_number;
  }
  move->thread_id = thread_id;
  // The first reply after an alias only makes the kernel discard the alias.
  if (!std::exchange(move->was_alias_last, false)) attempted_move = move->alias_number;
  co_return 0;
}

// Most lookups under a lease do not depend on the caller's groups, which cost a read of /proc.
Task<Result<Attributes>> resolve_name(Request& request, const char* name) {
  client::Client& client = request.mount.client;
  const Node& parent = request.node;
  if (parent.is_live()) {
    auto answer =
        client.find_leased_entry({request.context.uid, request.context.gid}, parent.inode, name);
    if (answer) co_return std::move(*answer);
  }
  co_return co_await client.lookup(request.get_caller(), parent.inode, name, parent.view_txid);
}

EntryTask look_up_file(Request& request, const char* name) {
  auto result = convert_stale_directory(co_await resolve_name(request, name));
  if (result.has_error(ErrorCode::timeout) &&
      co_await is_changing_path(request.mount.runtime, request.context.pid)) {
    co_return make_error(ErrorCode::no_quorum, "the change was not sent: {}", result.error());
  }
  const bool is_second_name =
      co_await is_second_rename_name(request, name, result ? result->inode : InodeId{});
  if (result.has_error(ErrorCode::not_found) && request.node.has_cacheable_entries) {
    co_return fuse_entry_out{.nodeid = 0, .entry_valid = kSnapshotCacheSeconds};
  }
  const Attributes attributes = QFS_CO_TRY(std::move(result));
  if (is_special_file(attributes.mode) && !request.mount.kernel_checks_permissions) {
    QFS_CO_TRY(co_await check_special_file_access(request, attributes));
  }
  Node node = make_node(request.node, attributes);
  if (node.is_live() && S_ISDIR(attributes.mode)) {
    node.alias_number = co_await choose_directory_alias(request, node.inode);
  }
  if (is_second_name) node.alias_number = request.mount.cached_directories.allocate_alias_number();
  const Duration timeout =
      node.is_live() && S_ISDIR(attributes.mode) ? choose_entry_timeout(request, name, node) : 0ms;
  fuse_entry_out reply = make_entry_reply(request, node, attributes);
  reply.entry_valid_nsec = timeout.count();
  co_return reply;
}

}  // namespace

EntryTask look_up_name(Request& request, const char* name) {
  if (request.node.is_snapshot_list()) return look_up_snapshot(request, name);
  if (request.node.is_live() && name == kSnapshotDirectoryName) {
    return look_up_snapshot_list(request);
  }
  return look_up_file(request, name);
}

}  // namespace quorumfs::mount
