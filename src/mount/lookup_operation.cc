#include "mount/entry_timeouts.h"
#include "mount/operations.h"
#include "mount/snapshot_list.h"

namespace quorumfs::mount {
namespace {

// The kernel reports this for every caller outside the daemon's PID namespace.
constexpr pid_t kAnonymousThreadId = 0;
constexpr size_t kMaxVerifiedLinkCount = 8;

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
  if (thread_id == kAnonymousThreadId) co_return false;  // See assign_node.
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

// Returns true if all `entries` were hard links to `file` when its attributes were read.
Task<bool> are_hard_links(Request& request, const std::vector<EntryTable::Entry>& entries,
                          const Attributes& file) {
  if (S_ISDIR(file.mode) ||
      entries.size() >= std::min<size_t>(file.link_count, kMaxVerifiedLinkCount)) {
    co_return false;
  }
  for (const auto& [parent, name] : entries) {
    const auto link = co_await request.mount.client.lookup(request.get_caller(), parent, name);
    if (!link || link->inode != file.inode || link->change_time != file.change_time)
      co_return false;
  }
  co_return true;
}

// Returns true if the kernel may have to move the directory `node` from another parent.
bool needs_move(Request& request, const Node& node, bool is_assigned) {
  if (is_assigned) return !request.mount.entries.has_parent_alias(node, request.node);
  return node.alias_number != 0 ||
         request.mount.cached_directories.record_lookup(node.inode, request.node) != nullptr;
}

// Any two anonymous lookups may belong to one rename. So a kernel inode keeps the name under which
// it was found, and a name that another client has given the file since gets an alias.
Task<Node> assign_node(Request& request, const char* name, const Attributes& file) {
  EntryTable& table = request.mount.entries;
  const EntryTable::Entry entry{request.node.inode, name};
  std::vector<EntryTable::Entry> checked_entries;
  bool may_share_node = true;
  while (true) {
    const std::optional<Node> assigned = table.find_node(entry, file.inode);
    Node node = assigned.value_or(table.find_any_node(file.inode).value_or(Node{file.inode}));
    auto other_entries = table.list_other_entries(node, entry);
    if (other_entries != checked_entries) {
      checked_entries = std::move(other_entries);
      may_share_node =
          checked_entries.empty() || co_await are_hard_links(request, checked_entries, file);
      continue;  // The table may have changed meanwhile.
    }
    if (!may_share_node ||
        (S_ISDIR(file.mode) && needs_move(request, node, assigned.has_value()))) {
      node.alias_number = request.mount.cached_directories.allocate_alias_number();
    }
    table.assign_node(request.node, entry.name, node);
    co_return node;
  }
}

// Returns an alias number if another client moved `directory` and the kernel cannot move its entry,
// which is so in a rename and probably so when it repeats the lookup after ESTALE. Otherwise zero.
Task<uint32_t> choose_directory_alias(Request& request, const char* name, InodeId directory) {
  DirectoryTable& directories = request.mount.cached_directories;
  if (directories.record_lookup(directory, request.node) == nullptr) co_return 0;
  const pid_t thread_id = request.context.pid;
  const PathUse use = co_await find_path_use(request.mount.runtime, thread_id);
  DirectoryTable::Move* move = directories.record_lookup(directory, request.node);
  if (move == nullptr) co_return 0;

  uint32_t& attempted_move = request.mount.lookups.get_lookups(thread_id).attempted_move;
  const bool is_repeated = std::exchange(attempted_move, 0) == move->alias_number;
  // The kernel repeats a call only once, which an alias as the parent may have used up.
  if (use == PathUse::rename || is_repeated || request.node.alias_number != 0) {
    // Replacing the entry of a working directory would make getcwd fail.
    if (use == PathUse::other || use == PathUse::unknown) {
      request.mount.entries.assign_node(request.node, name,
                                        {.inode = directory, .alias_number = move->alias_number});
    }
    move->was_alias_last = true;
    co_return move->alias_number;
  }
  move->thread_id = thread_id;
  // The first reply after an alias only makes the kernel discard the alias.
  if (!std::exchange(move->was_alias_last, false)) attempted_move = move->alias_number;
  co_return 0;
}

Task<Node> choose_node(Request& request, const char* name, const Attributes& file,
                       bool is_second_name) {
  Node node = make_node(request.node, file);
  if (!node.is_live()) co_return node;
  if (is_second_name) {
    node.alias_number = request.mount.cached_directories.allocate_alias_number();
  } else if (request.context.pid == kAnonymousThreadId ||
             request.mount.entries.find_any_node(file.inode)) {
    node = co_await assign_node(request, name, file);
  } else if (S_ISDIR(file.mode)) {
    node.alias_number = co_await choose_directory_alias(request, name, file.inode);
  }
  co_return node;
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
  const Node node = co_await choose_node(request, name, attributes, is_second_name);
  const Duration timeout =
      node.is_live() && S_ISDIR(attributes.mode) ? choose_entry_timeout(request, name, node) : 0ms;
  fuse_entry_out reply = make_entry_reply(request, node, attributes);
  reply.entry_valid_nsec = timeout.count();
  co_return reply;
}

// Answers the probes of the InodeRefresher. Their directory is an alias of the root. The kernel
// caches it, so that a probe does not need the root's lock.
EntryTask look_up_private_name(Request& request, const char* name) {
  MountState& mount = request.mount;
  const std::optional<Node> file = mount.refresher.start_lookup(name, request.context.pid);
  Node node = file.value_or(request.node);
  if (!file) node.alias_number = mount.cached_directories.allocate_alias_number();
  co_await mount.write_buffers.flush_buffer(node.inode);
  const Attributes attributes = QFS_CO_TRY(co_await mount.client.get_attributes({}, node.inode));
  mount.refresher.finish_lookup(name, attributes.size);
  fuse_entry_out reply = make_entry_reply(request, node, attributes);
  if (!file) reply.entry_valid = UINT32_MAX;
  co_return reply;
}

}  // namespace

EntryTask look_up_name(Request& request, const char* name) {
  if (request.mount.refresher.is_private_name(name)) return look_up_private_name(request, name);
  if (request.node.is_snapshot_list()) return look_up_snapshot(request, name);
  if (request.node.is_live() && name == kSnapshotDirectoryName) {
    return look_up_snapshot_list(request);
  }
  return look_up_file(request, name);
}

}  // namespace quorumfs::mount
