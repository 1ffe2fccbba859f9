#include "mount/mount.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <filesystem>

#include "io/termination_signal.h"
#include "mount/fuse/fuse_session.h"
#include "mount/operations/snapshot_list.h"

namespace quorumfs::mount {
namespace {

Result<std::string> resolve_mount_point(const std::string& mount_point) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(mount_point, error);
  if (!error && std::filesystem::is_directory(path, error)) return path.native();
  return make_system_error(error ? error.value() : ENOTDIR, "cannot mount on " + mount_point);
}

std::string format_fuse_options(const MountOptions& options, bool is_writable) {
  std::vector<std::string> list = options.fuse_options;
  list.emplace_back("subtype=quorumfs");
  list.push_back("fsname=" +
                 absl::StrReplaceAll(options.source_name, {{"\\", "\\\\"}, {",", "\\,"}}));
  if (geteuid() == 0) list.emplace_back("allow_other");
  if (!is_writable) list.emplace_back("ro");
  return absl::StrJoin(list, ",");
}

Task<Result<Node>> find_root(client::Client& client, const std::string& snapshot_name) {
  Node root{kRootInode};
  if (snapshot_name.empty()) co_return root;
  root.view_txid = QFS_CO_TRY(co_await find_snapshot(client, snapshot_name));
  const Attributes attributes =
      QFS_CO_TRY(co_await client.query({}, query::GetAttributes{}, root.view_txid));
  co_return make_node(root, attributes);
}

Task<> finish_on_signal(TerminationSignal& signal, Future<Status> outcome) {
  co_await signal.wait();
  outcome.set_value({});
}

Task<Status> connect_and_serve(EventLoop& loop, client::Client& client, const MountOptions& options,
                               EventLoop::Callback on_ready) {
  const std::string mount_point = QFS_CO_TRY(resolve_mount_point(options.mount_point));
  QFS_CO_TRY(co_await client.connect());
  const Node root = QFS_CO_TRY(co_await find_root(client, options.snapshot_name));
  MountState state{loop,
                   client,
                   NodeTable(root),
                   InodeRefresher(loop, mount_point),
                   absl::c_linear_search(options.fuse_options, "default_permissions") ||
                       !can_identify_all_callers(),
                   (options.caches_directories || client.is_lagging()) && has_own_proc_filesystem(),
                   options.buffers_writes};

  TerminationSignal signal(loop);
  FuseSession session(loop, state, std::move(on_ready));
  QFS_CO_TRY(session.mount_filesystem(
      mount_point, format_fuse_options(options, client.is_writable() && root.is_live())));
  TaskScope scope;
  scope.spawn(finish_on_signal(signal, session.get_outcome()));
  co_return co_await session.get_outcome();
}

}  // namespace

Task<Status> serve_mount(EventLoop& loop, client::Client& client, MountOptions options,
                         absl::AnyInvocable<void()> on_ready) {
  const Status status = co_await connect_and_serve(loop, client, options, std::move(on_ready));
  co_await client.close_session();
  co_return status;
}

}  // namespace quorumfs::mount
