#include "mount/mount.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>

#include <filesystem>

#include "base/huge_page_pool.h"
#include "base/print.h"
#include "base/text.h"
#include "client/path_resolver.h"
#include "client/session/directory_watcher.h"
#include "client/staging/staging_client.h"
#include "io/termination_signal.h"
#include "mount/fuse/fuse_session.h"
#include "mount/kernel/fuse_kernel.h"
#include "mount/kernel/fuse_metadata_kernel.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/operations/grant_operations.h"
#include "mount/operations/snapshot_list.h"
#include "mount/supervisor/aio_grant_timer.h"
#include "mount/supervisor/client_handover.h"
#include "mount/supervisor/descriptor_events.h"
#include "mount/supervisor/supervisor_link.h"

namespace quorumfs::mount {
namespace {

Result<std::string> resolve_mount_point(const std::string& mount_point) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(mount_point, error);
  if (!error && std::filesystem::is_directory(path, error)) return path.native();
  return make_system_error(error ? error.value() : ENOTDIR, "cannot mount on " + mount_point);
}

Task<Result<Node>> find_subdirectory(client::Client& client, const std::string& path,
                                     Txid view_txid) {
  const auto resolved = co_await client::resolve_existing_path(
      client::make_path_context(client, {}, view_txid), path + "/", client::FinalLink::follow);
  if (!resolved) {
    co_return make_error(resolved.error().code, "cannot mount {}: {}", escape_bytes(path),
                         resolved.error());
  }
  const Node root{resolved->attributes->inode, resolved->view_txid};
  co_return root.is_live() ? root : make_node(root, *resolved->attributes);
}

Task<Result<Node>> find_root(client::Client& client, const MountOptions& options) {
  QFS_CO_TRY(co_await client.connect());
  Node root{kRootInode};
  if (!options.snapshot_name.empty()) {
    root.view_txid = QFS_CO_TRY(co_await find_snapshot(client, options.snapshot_name));
  }
  if (!options.subdirectory.empty()) {
    co_return co_await find_subdirectory(client, options.subdirectory, root.view_txid);
  }
  const Attributes attributes =
      QFS_CO_TRY(co_await client.query({}, query::GetAttributes{}, root.view_txid));
  co_return root.is_live() ? root : make_node(root, attributes);
}

Task<Result<Node>> wait_for_root(client::Client& client, const MountOptions& options) {
  while (true) {
    Result<Node> root = co_await find_root(client, options);
    const bool is_down = root.has_error(ErrorCode::timeout) || root.has_error(ErrorCode::no_quorum);
    if (!is_down || !options.waits_for_cluster) co_return root;
    // The log of a background mount is syslog, where the waiting user would not look.
    print_to(stderr, "quorumfs: waiting for the cluster: {}\n", root.error());
  }
}

// Only a lack of CAP_SYS_ADMIN lets a mount do without the fence.
Result<FenceGroups> create_fence_groups() {
  if (!can_create_detached_mount()) return FenceGroups();
  Result<FenceGroups> groups = FenceGroups::create();
  if (groups.has_error(ErrorCode::not_permitted)) return FenceGroups();
  return groups;
}

// The kernel's cache of a lagging mount stays valid until the daemon itself advances the view.
Status check_coherence(const client::Client& client, const FenceGroups& fence) {
  if (!client.is_lagging() && !fence.is_open()) {
    return make_error(ErrorCode::not_permitted,
                      "a strict mount without CAP_SYS_ADMIN can return old data while its daemon "
                      "is paused: mount as the host's root, mount a slave or cache with --node, or "
                      "accept that with --weak-coherence");
  }
  if (has_own_proc_filesystem()) return {};
  return make_error(ErrorCode::not_permitted,
                    "/proc is not that of the daemon's PID namespace, so the mount could return "
                    "old data: mount the matching /proc, or accept that with --weak-coherence");
}

Task<> forward_signal(TerminationSignal& signal, int stop_event) {
  co_await signal.wait();
  eventfd_write(stop_event, 1);
}

Task<> finish_on_stop(EventLoop& loop, int stop_event, Future<Status> outcome) {
  co_await wait_for_input(loop, {stop_event});
  outcome.set_value({});
}

// `attach` runs on another thread while requests are answered, and `on_ready` after it.
Task<Status> run_daemon(EventLoop& loop, client::Client& client, const MountOptions& options,
                        uint64_t memory_limit, MountResources& resources,
                        absl::AnyInvocable<Status()> attach, absl::AnyInvocable<void()> on_ready) {
  enable_huge_page_buffers();
  if (const Node& root = resources.state->root; root.is_in_snapshot())
    client.cache_snapshot(root.view_txid);
  const InodeId root_inode =
      resources.state->root.is_live() ? resources.state->root.inode : kRootInode;
  client.get_directory_watcher().set_root(root_inode);
  TerminationSignal signal(loop);
  SupervisorLink supervisor(loop, resources, options.logs_to_stderr);
  std::optional<RequestRejecter> rejecter;  // Outlives every thread that uses the mount.
  WorkerPool attach_thread("attach", 1);
  FanotifyFence fence(loop, resources);
  SharedRestartState restart_state(*resources.state);
  const bool has_old_readers = !restart_state.list_grants().empty();
  FuseKernel kernel(loop, resources.device.get(), resources.state->device_number,
                    options.mount_point, root_inode);
  CacheOwner cache(client, kernel, fence, restart_state);
  FuseMetadataKernel metadata_kernel(loop, resources.device.get(),
                                     resources.state->init_request.bytes, root_inode);
  std::optional<MetadataGrants> grants;
  // A change would use a cached name without a request, and so act on the view's file.
  if (client::InodeHolder::is_supported(client) && !client.is_writable() &&
      resources.state->root.is_live()) {
    grants.emplace(client, metadata_kernel, resources.state->metadata_grants,
                   MetadataGrants::get_max_count(memory_limit));
  }
  PermissionTable permissions(client, kernel, cache, resources.state->permissions,
                              restart_state.get_generation() > 0);
  MoveBarriers moves(loop, metadata_kernel);
  PathWalker walker(loop, resources.device.get(), resources.state->device_number,
                    options.mount_point, root_inode);
  AioGrantTimer grant_timer(resources.grant_timer.get());
  MountState state{loop,
                   client,
                   cache,
                   grants ? &*grants : nullptr,
                   permissions,
                   moves,
                   walker,
                   restart_state,
                   NodeTable(resources.state->root, &resources.state->node_slots),
                   DirectoryTable(resources.state->metadata_grants.directories),
                   LinkRemovals(loop, kernel),
                   options.buffers_writes};
  state.is_hard = options.is_hard;
  state.has_exact_names = options.has_exact_names;
  state.staging = dynamic_cast<client::StagingClient*>(&client);
  state.saved_listings = &resources.state->listings;
  // Its proofs need the state and the stack of each caller, and a claim before each change.
  if (!grants && !options.stages_changes && client.get_view().get_stable_view() != nullptr &&
      fence.is_available() && resources.state->refuses_anonymous_callers) {
    state.window_grants.emplace(client, metadata_kernel, grant_timer,
                                resources.state->metadata_grants, state.cached_directories,
                                state.working_directories, root_inode);
  }
  // Their kernel inodes get the inflated size, which no reply with a timeout may replace.
  for (const RestartState::Grant& grant : restart_state.list_grants()) {
    const InodeId inode{grant.node_id};
    record_sent_attributes(state, {inode}, {.inode = inode});
  }
  FuseSession session(loop, state, resources, fence);
  const absl::Cleanup reject_requests = [&] { rejecter.emplace(resources.get_device()); };

  // In this order, because programs can use a mount made by fusermount3 as soon as it answers.
  QFS_CO_TRY(co_await supervisor.start_supervision());
  resources.state->is_restarting = false;
  QFS_CO_TRY(session.start_serving());
  QFS_CO_TRY(co_await loop.offload_to(attach_thread, std::move(attach)));
  if (!fence.is_available() && restart_state.get_generation() == 0)
    co_await kernel.cache_node_directory();
  fence.start_lowering(options.mount_point, resources.state->device_number, has_old_readers);
  on_ready();
  if (restart_state.get_generation() > 0) state.working_directories.request_scan();

  TaskScope scope;
  scope.spawn(close_dead_sessions(client, *resources.state));
  scope.spawn(forward_signal(signal, resources.stop_event.get()));
  scope.spawn(finish_on_stop(loop, resources.stop_event.get(), session.get_outcome()));
  const Status status = co_await session.get_outcome();
  co_await cache.finish_writes(resources.get_device().is_connected());
  fence.raise_fence();  // Files may stay open, and their leases are about to end.
  co_return status;
}

// After a failure of a supervised daemon, the supervisor starts another daemon instead.
void unmount_if_ended(const MountResources& resources) {
  const bool has_ended = !resources.state->is_supervised || has_input(resources.stop_event.get());
  if (has_ended && resources.get_device().is_connected()) {
    detach_mount(resources.state->mount_id, resources.state->device_number);
  }
}

Task<Status> mount_and_serve(EventLoop& loop, client::Client& client, MountOptions options,
                             uint64_t memory_limit, MountResources& resources,
                             absl::AnyInvocable<void(Txid)> on_ready) {
  options.mount_point = QFS_CO_TRY(resolve_mount_point(options.mount_point));
  const Node root = QFS_CO_TRY(co_await wait_for_root(client, options));
  const Txid root_txid = client.get_observed_txid();
  if (geteuid() == 0) options.flags.apply_option("allow_other");
  if (!client.is_writable() || !root.is_live()) options.flags.apply_option("ro");

  resources.fence = QFS_CO_TRY(create_fence_groups());
  if (root.is_live() && !options.allows_weak_coherence) {
    QFS_CO_TRY(check_coherence(client, resources.fence));
  }

  FuseMount mount =
      QFS_CO_TRY(create_mount(options.source_name, options.mount_point, options.flags));
  resources.device = std::move(mount.device);
  SharedState& shared = *resources.state;
  shared.has_fence = resources.fence.is_open();
  shared.refuses_anonymous_callers = root.is_live() && !options.allows_weak_coherence;
  shared.device_number = mount.device_number;
  shared.mount_id = mount.mount_id;
  shared.root = root;
  shared.volume_id = client.get_volume_id();
  std::ranges::copy(options.mount_point, shared.mount_point.begin());

  // No file can be opened before the fence's mark exists.
  const auto attach = [&]() -> Status {
    const FileDescriptor root_directory = std::move(mount.detached_root);
    if (!root_directory.is_open()) return {};
    QFS_TRY(resources.fence.mark_filesystem(root_directory));
    resources.fence.lower_fence(FenceGroups::Scope::mount, root_directory, ".",
                                [] { return true; });
    return attach_mount(root_directory, options.mount_point);
  };
  const auto finish_start = [&] {
    if (options.is_hard) client.disable_timeout();
    on_ready(root_txid);
  };
  const Status status =
      co_await run_daemon(loop, client, options, memory_limit, resources, attach, finish_start);
  unmount_if_ended(resources);
  co_return status;
}

}  // namespace

Task<Status> serve_mount(EventLoop& loop, Network& network, client::ClientOptions client_options,
                         MountOptions options, absl::AnyInvocable<void(Txid)> on_ready) {
  MountResources resources = QFS_CO_TRY(MountResources::create(options.restart_command));
  const uint64_t memory_limit = client_options.memory_limit;
  const auto client = QFS_CO_TRY(create_client(loop, network, std::move(client_options),
                                               options.stages_changes, *resources.state));
  const Status status = co_await mount_and_serve(loop, *client, std::move(options), memory_limit,
                                                 resources, std::move(on_ready));
  co_await client->close_session();
  co_return status;
}

Task<Status> resume_mount(EventLoop& loop, Network& network, client::ClientOptions client_options,
                          MountOptions options) {
  MountResources resources = QFS_CO_TRY(MountResources::inherit());
  options.mount_point = resources.state->mount_point.data();
  const uint64_t memory_limit = client_options.memory_limit;
  const auto client = QFS_CO_TRY(create_client(loop, network, std::move(client_options),
                                               options.stages_changes, *resources.state));
  ++resources.state->generation;
  if (options.is_hard) client->disable_timeout();
  const Status status = co_await run_daemon(
      loop, *client, options, memory_limit, resources, [] { return Status(); }, [] {});
  unmount_if_ended(resources);
  co_await client->close_session();
  co_return status;
}

}  // namespace quorumfs::mount
