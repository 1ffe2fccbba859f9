#include "mount/operations/entry_timeouts.h"
#include "mount/operations/node_aliases.h"
#include "mount/operations/operations.h"
#include "mount/operations/path_errors.h"
#include "mount/operations/snapshot_list.h"

namespace quorumfs::mount {
namespace {

bool is_special_file(uint32_t mode) { return !S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode); }

// The kernel opens FIFOs, sockets and devices by itself, and checks their mode only with
// default_permissions. The lookup is the only request that can refuse such an open.
Task<Status> check_special_file_access(Request& request, const Attributes& file) {
  const uint32_t default_mask =
      is_owner_or_capable(request.get_caller(), file.get_permissions()) ? 0 : R_OK | W_OK;
  const uint32_t access_mask =
      (co_await find_required_access(request.mount.runtime, request.context.pid))
          .value_or(default_mask);
  if (access_mask == 0) co_return {};
  QFS_CO_TRY(co_await request.run_query(query::GetAttributes{{file.inode}, access_mask}));
  co_return {};
}

// Most lookups under a lease do not depend on the caller's groups, which cost a read of /proc.
Task<Result<Attributes>> resolve_name(Request& request, const char* name) {
  client::Client& client = request.mount.client;
  const Node& parent = request.node;
  if (parent.is_live()) {
    auto answer = client.find_cached_entry(request.get_minimal_caller(), parent.inode, name);
    if (answer) co_return std::move(*answer);
  }
  // An answer from before an own rename would look like a move back to the old parent.
  DirectoryTable& directories = request.mount.cached_directories;
  while (true) {
    const uint64_t rename_count = directories.get_rename_count();
    auto file = co_await client.lookup(request.get_caller(), parent.inode, name, parent.view_txid);
    if (!file || !parent.is_live() || directories.get_rename_count() == rename_count ||
        !directories.has_other_parent(file->inode, parent)) {
      co_return file;
    }
  }
}

EntryTask look_up_file(Request& request, const char* name) {
  auto result = convert_stale_directory(co_await resolve_name(request, name));
  if (!result && !result.has_error(ErrorCode::not_found)) {
    co_return co_await convert_lookup_error(request, name, result.error());
  }
  const bool is_second_name = co_await is_second_rename_name(request, name, result);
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
  OpenInodeTable& inodes = request.mount.open_inodes;
  if (const auto inode = inodes.find_inode(node);
      inode && inode->exceeds_size_limit(attributes.size)) {
    inodes.discard_replies(*inode);  // The KernelCacheUpdater sets the size after a drop.
  }
  fuse_entry_out reply = make_entry_reply(request, node, attributes);
  reply.entry_valid_nsec = timeout.count();
  co_return reply;
}

Task<Result<Attributes>> query_probed_file(MountState& mount, Node file) {
  const auto inode = mount.open_inodes.find_inode(file);
  std::optional<SizeLimit::Query> size_query;
  if (inode) size_query.emplace(inode->size_limit);
  co_await mount.write_buffers.flush_buffer(file.inode);
  const auto probed = mount.updater.find_probe_answer(file);
  Attributes attributes =
      probed ? *probed : QFS_CO_TRY(co_await mount.client.get_attributes({}, file.inode));
  if (size_query) {
    const uint64_t allowed_size = size_query->clamp_size(attributes.size);
    if (inode->has_size_limit()) attributes.size = allowed_size;
  }
  co_return attributes;
}

// Answers the probes of the InodeRefresher. Their directory is an alias of the root. The kernel
// caches it, so that a probe does not need the root's lock.
EntryTask look_up_private_name(Request& request, const char* name) {
  MountState& mount = request.mount;
  const std::optional<Node> file = mount.refresher.start_lookup(name, request.context.pid);
  if (!file) {
    Node directory = request.node;
    directory.alias_number = mount.cached_directories.allocate_alias_number();
    fuse_entry_out reply = make_entry_reply(
        request, directory, {.inode = directory.inode, .mode = S_IFDIR | 0111, .link_count = 1});
    reply.entry_valid = UINT32_MAX;
    co_return reply;
  }
  std::optional<Attributes> attributes = mount.refresher.find_attributes(name);
  if (!attributes) attributes = QFS_CO_TRY(co_await query_probed_file(mount, *file));
  mount.refresher.finish_lookup(name, attributes->size);
  co_return make_entry_reply(request, *file, *attributes);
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
