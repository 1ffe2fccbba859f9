#include "mount/operations/node_aliases.h"

#include "mount/operations/replies.h"
#include "protocol/case_folding.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxVerifiedLinkCount = 8;

// Returns true if all `entries` were hard links to `file` when its attributes were read.
Task<bool> are_hard_links(Request& request, const std::vector<EntryTable::Entry>& entries,
                          const Attributes& file) {
  if (S_ISDIR(file.mode) ||
      entries.size() >= std::min<size_t>(file.link_count, kMaxVerifiedLinkCount)) {
    co_return false;
  }
  for (const auto& [parent, name] : entries) {
    const auto link = co_await request.mount.client.lookup(request.get_caller(), parent, name);
    if (!link || link->inode != file.inode || link->change_time != file.change_time) {
      co_return false;
    }
  }
  co_return true;
}

// Returns true if the kernel may have to move the entry of the directory `node` to `name`.
bool needs_move(Request& request, const Node& node, const char* name, bool is_assigned) {
  if (is_assigned) return !request.mount.assigned_entries.has_parent_alias(node, request.node);
  DirectoryTable& directories = request.mount.cached_directories;
  return node.alias_number != 0 || directories.record_lookup(node.inode, request.node) != nullptr ||
         directories.may_move_entry(node.inode, request.node, name);
}

// A new descriptor of such a node would not be readable either.
bool has_late_copies(MountState& mount, const Node& node) {
  const uint64_t node_id = mount.nodes.acquire_id(node);
  mount.nodes.release_id(node_id, 1);
  return mount.cache.has_late_copies(node_id);
}

// Any two anonymous lookups may belong to one rename. So a kernel inode keeps the name under which
// it was found, and a name that another client has given the file since gets an alias.
Task<Node> assign_node(Request& request, const char* name, const Attributes& file) {
  EntryTable& table = request.mount.assigned_entries;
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
    if (!may_share_node || has_late_copies(request.mount, node) ||
        (S_ISDIR(file.mode) && needs_move(request, node, name, assigned.has_value()))) {
      node.alias_number = request.mount.cached_directories.allocate_alias_number();
    }
    table.assign_node(request.node, entry.name, node);
    co_return node;
  }
}

// A rename can move an entry until it takes its locks. That may use up its one repetition, so it is
// done only if an alias could become the parent of a mount point, and not again after a failure.
bool can_move_in_rename(MountState& mount, pid_t thread_id) {
  return mount.working_directories.has_mount_points() &&
         !mount.cached_directories.has_move(mount.lookups.get_lookups(thread_id).moved_parent) &&
         is_resolving_parent(thread_id);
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

  MoveAttempts& attempts = request.mount.move_attempts;
  const bool is_repeated = attempts.may_be_repeating(thread_id);
  const bool may_be_locked =
      use == PathUse::rename && !can_move_in_rename(request.mount, thread_id);
  // The kernel repeats a call only once, which an alias as the parent may have used up.
  if (may_be_locked || is_repeated || request.node.alias_number != 0) {
    // Replacing the entry of a working directory would make getcwd fail.
    if (use == PathUse::working_directory || use == PathUse::unknown) {
      request.mount.assigned_entries.assign_node(
          request.node, name, {.inode = directory, .alias_number = move->alias_number});
    }
    if (is_repeated) attempts.record_reply(thread_id, directory, /*discards_alias=*/false);
    move->was_alias_last = true;
    co_return move->alias_number;
  }
  if (use == PathUse::rename && !move->was_alias_last) {
    request.mount.lookups.get_lookups(thread_id).moved_parent = directory;
  }
  move->thread_id = thread_id;
  attempts.record_reply(thread_id, directory, std::exchange(move->was_alias_last, false));
  co_return 0;
}

}  // namespace

// If both names of a rename resolve to one kernel inode, the kernel reports success by itself. That
// is wrong if another client renamed the file between the two lookups. So the second name gets
// another kernel inode than the first, and the masters decide.
Task<RenameAnswer> choose_rename_answer(Request& request, std::string_view name,
                                        const Result<Attributes>& file) {
  const pid_t thread_id = request.context.pid;
  LookupHistory& history = request.mount.lookups;
  const InodeId inode = file ? file->inode : InodeId{};
  // For anonymous callers, see assign_node.
  if (thread_id == kAnonymousThreadId || !request.mount.client.is_writable()) {
    co_return RenameAnswer::ordinary;
  }
  const LookupHistory::Lookup& previous = history.record_lookup(
      thread_id, request.node.inode, name, inode,
      file && !S_ISDIR(file->mode) && file->link_count > 1, request.mount.runtime.get_time());
  // A dead daemon may have answered the first lookup. Its name is not kept.
  const bool spans_restart = inode == request.mount.restart_state.record_lookup(
                                          thread_id, request.node.inode, name, inode);
  if (inode == InodeId{} || !request.node.is_live()) {
    co_return RenameAnswer::ordinary;
  }
  // With a granted entry, the first lookup sends no request.
  DirectoryTable& directories = request.mount.cached_directories;
  const bool follows_grant = S_ISDIR(file->mode) && directories.has_had_entry_grant(inode) &&
                             directories.may_move_entry(inode, request.node, name) &&
                             !is_resolving_parent(thread_id);
  if (inode != previous.inode && !spans_restart && !follows_grant) {
    co_return RenameAnswer::ordinary;
  }

  const std::vector<EntryTable::Entry> first_names{previous.entry};
  const bool is_other_spelling =
      previous.entry.parent == request.node.inode && are_other_spellings(previous.entry.name, name);
  const PathUse use = co_await find_path_use(request.mount.runtime, thread_id);
  if (is_other_spelling && use == PathUse::rename &&
      co_await is_renaming_to(request.mount.runtime, thread_id, first_names[0].name,
                              std::string(name))) {
    history.record_lookup(thread_id, request.node.inode, name, {}, /*has_other_names=*/false,
                          request.mount.runtime.get_time());
    co_return RenameAnswer::absent;
  }
  const bool needs_alias =
      (use == PathUse::rename || use == PathUse::unknown) &&
      (spans_restart || is_other_spelling || !co_await are_hard_links(request, first_names, *file));
  LookupHistory::Lookups& lookups = history.get_lookups(thread_id);
  (needs_alias ? lookups.current : lookups.previous).inode = {};
  co_return needs_alias ? RenameAnswer::alias : RenameAnswer::ordinary;
}

Task<Node> choose_node(Request& request, const char* name, const Attributes& file,
                       bool is_second_name) {
  Node node = make_node(request.node, file);
  if (!node.is_live()) co_return node;
  if (is_second_name) {
    node.alias_number = request.mount.cached_directories.allocate_alias_number();
  } else if (request.context.pid == kAnonymousThreadId ||
             request.mount.assigned_entries.find_any_node(file.inode)) {
    node = co_await assign_node(request, name, file);
  } else if (S_ISDIR(file.mode)) {
    node.alias_number = co_await choose_directory_alias(request, name, file.inode);
  }
  co_return node;
}

}  // namespace quorumfs::mount
