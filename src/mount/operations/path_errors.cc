#include "mount/operations/path_errors.h"

#include "base/log.h"
#include "mount/kernel/kernel_version.h"
#include "mount/operations/grant_operations.h"

namespace quorumfs::mount {
namespace {

// Returns true if `name` is a directory that the kernel holds. The parent's owner can look it up.
Task<bool> is_cached_directory(const Request& request, std::string_view name) {
  client::Client& client = request.mount.client;
  const auto parent = co_await client.get_attributes({}, request.node.inode);
  if (!parent) co_return false;
  const auto file =
      co_await client.lookup({parent->uid, parent->gid}, parent->inode, std::string(name));
  co_return file&& request.mount.cached_directories.has_directory(file->inode);
}

// Returns true if `name` is in the path of any mount point, in whichever directory.
Task<bool> may_lead_to_mount(const Request& request, std::string_view name) {
  const std::vector<PathWalker::Path> paths = co_await request.mount.walker.start_mount_scan();
  co_return std::ranges::any_of(
      paths, [&](const PathWalker::Path& path) { return std::ranges::count(path, name) > 0; });
}

Task<Error> convert_path_timeout(const Request& request, Error error) {
  if (error.code != ErrorCode::timeout ||
      !co_await is_changing_path(request.mount.runtime, request.context.pid)) {
    co_return error;
  }
  co_return make_error(ErrorCode::no_quorum, "the change was not sent: {}", error);
}

}  // namespace

// The GETATTR of a file can also follow its creation.
Task<Error> convert_attribute_error(const Request& request, Error error) {
  const InodeId inode = request.node.inode;
  if (inode != request.mount.nodes.get_root().inode &&
      !request.mount.cached_directories.has_directory(inode))
    co_return error;
  co_return co_await convert_path_timeout(request, std::move(error));
}

// A kernel that drops entries checks search permission itself, with a GETATTR before the lookup. So
// the lookup fails only if the cluster is lost between the two, or for a squashed root. A repeated
// call must send that GETATTR, or it would never get the real error.
Task<Error> convert_lookup_error(const Request& request, std::string_view name, Error error) {
  if (keeps_entry_after_error()) co_return co_await convert_path_timeout(request, std::move(error));
  const bool is_transient = to_errno(error.code) == EIO;
  const bool is_denied = error.code == ErrorCode::access_denied;
  // For a snapshot's name the GETATTR may succeed or be left out, so EINTR could repeat for ever.
  const bool is_live = request.node.is_live() && name != kSnapshotDirectoryName;
  const bool can_repeat = is_transient && is_live;
  if (!is_transient && !is_denied) co_return error;
  if (!can_repeat && !(is_live && co_await is_cached_directory(request, name)) &&
      !co_await may_lead_to_mount(request, name)) {
    co_return error;
  }
  QFS_LOG(warning, "lookup failed: inode={} pid={}: {}", request.node.inode, request.context.pid,
          error);
  if (can_repeat) end_attribute_grant(request);
  co_return Error{can_repeat ? ErrorCode::interrupted : ErrorCode::no_memory};
}

}  // namespace quorumfs::mount
