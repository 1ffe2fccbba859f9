#include <sys/prctl.h>
#include <syslog.h>

#include "base/log.h"
#include "base/print.h"
#include "chunk/slice_cache.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/daemon.h"
#include "cli/disk_cache_directory.h"
#include "cli/mount_arguments.h"
#include "io/descriptor_table.h"
#include "mount/kernel/fuse_mount.h"
#include "mount/supervisor/supervisor.h"

namespace quorumfs::cli {
namespace {

void write_to_syslog(LogLevel level, std::string_view message) {
  syslog(level == LogLevel::warning ? LOG_WARNING : LOG_ERR, "%s", std::string(message).c_str());
}

void start_logging(bool logs_to_stderr) {
  if (logs_to_stderr) return start_stderr_logging(LogLevel::info);
  openlog("quorumfs", LOG_PID, LOG_DAEMON);
  set_log_sink(LogLevel::warning, write_to_syslog);
}

// True if the cache is in use, or its disk is full or has failed. ext4 turns read-only on errors.
bool is_cache_unavailable(ErrorCode code) {
  return code == ErrorCode::busy || code == ErrorCode::no_space ||
         code == ErrorCode::quota_exceeded || code == ErrorCode::read_only ||
         code == ErrorCode::io_error;
}

// Returns null if the cache is unavailable, and after any error if the daemon is restarting.
Task<Result<std::unique_ptr<Disk>>> open_cache_disk(EventLoop& loop, std::string directory,
                                                    bool is_restart) {
  if (directory.empty()) co_return std::unique_ptr<Disk>();
  auto disk = co_await open_cache_directory(loop, std::move(directory));
  if (disk) co_return disk;
  if (!is_restart && !is_cache_unavailable(disk.error().code)) {
    co_return make_error(disk.error().code, "cannot use the disk cache: {}", disk.error());
  }
  print_to(stderr, "quorumfs: mounting without the disk cache: {}\n", disk.error());
  co_return std::unique_ptr<Disk>();
}

Task<Status> serve_with_cache(EventLoop& loop, Network& network, client::ClientConfig config,
                              const MountArguments& arguments,
                              absl::AnyInvocable<void(Txid)> on_ready) {
  const auto disk =
      QFS_CO_TRY(co_await open_cache_disk(loop, config.disk_cache_directory, arguments.is_restart));
  std::optional<chunk::SliceCache> cache;
  if (disk) config.options.disk_cache = &cache.emplace(loop, *disk, config.disk_cache_size);
  mount::MountOptions options = arguments.mount;
  if (options.subdirectory.empty()) options.subdirectory = config.confined_path;
  const Status status =
      co_await (arguments.is_restart ? mount::resume_mount(loop, network, config.options, options)
                                     : mount::serve_mount(loop, network, config.options, options,
                                                          std::move(on_ready)));
  if (cache) co_await cache->flush_cache();
  co_return status;
}

Status run_daemon(const MountArguments& arguments, const std::function<void()>& report_ready) {
  reserve_descriptors();
  client::ClientConfig config = QFS_TRY(client::load_client_config(arguments.config_path));
  if (!arguments.node_name.empty()) config.options.preferred_node = arguments.node_name;
  if (arguments.is_writable) config.options.is_writable = true;
  config.options.is_strict = arguments.is_strict || config.options.preferred_node.empty();
  config.options.is_offline = arguments.is_offline;
  config.options.is_fail_stop = arguments.is_fail_stop;
  config.options.tests_locks_locally = arguments.tests_locks_locally;
  QFS_TRY(configure_disk_cache(arguments, config));
  EventLoop loop;
  const auto network = QFS_TRY(create_client_network(loop, config));
  if (arguments.is_restart)
    return loop.run_task(serve_with_cache(loop, *network, config, arguments, {}));
  for (const std::string& path :
       {arguments.config_path, config.credential_directory, config.disk_cache_directory}) {
    QFS_TRY(check_outside_mount(path, arguments.mount.mount_point));
  }
  const auto on_ready = [&](Txid txid) {
    if (arguments.is_offline) {
      print_to(stdout, "Offline read of {} at txid {}\n", config.options.preferred_node, txid);
      std::fflush(stdout);
    }
    report_ready();
  };
  return loop.run_task(serve_with_cache(loop, *network, config, arguments, on_ready));
}

Status restart_daemon(const MountArguments& arguments) {
  prctl(PR_SET_NAME, "quorumfs");  // The kernel has named it after /proc/self/exe.
  start_logging(arguments.mount.logs_to_stderr);
  const Status status = run_daemon(arguments, [] {});
  if (!status && !arguments.mount.logs_to_stderr) QFS_LOG(error, "{}", status.error());
  return status;
}

Status mount_filesystem(const MountArguments& parsed_arguments) {
  const MountArguments arguments = QFS_TRY(resolve_mount_arguments(parsed_arguments));
  const mount::MountOptions& options = arguments.mount;
  if (arguments.is_dry_run) return {};
  if (arguments.is_remount) return mount::remount_filesystem(options.mount_point, options.flags);
  if (arguments.is_restart) return restart_daemon(arguments);
  remove_mount_from_environment(options.mount_point);
  const auto serve = [&](const std::function<void()>& report_ready) {
    start_logging(options.logs_to_stderr);
    return run_daemon(arguments, report_ready);
  };
  return options.logs_to_stderr ? serve([] {}) : run_as_daemon(serve);
}

void add_shared_options(CLI::App& parser, MountArguments& arguments) {
  parser.add_option("MOUNTPOINT", arguments.mount.mount_point, "An existing directory")->required();
  parser.add_option("-o", arguments.option_lists, "Options as in /etc/fstab, such as ro,noexec")
      ->allow_extra_args(false);
}

}  // namespace

void add_mount_command(CLI::App& program) {
  auto [parser, arguments] =
      add_command(program, "mount", "Mount the filesystem", mount_filesystem);
  mount::MountOptions& options = arguments.mount;
  add_config_option(parser, arguments.config_path);
  parser.add_option("--node", arguments.node_name,
                    "The preferred node; a slave or cache gives a lagging, read-only mount");
  parser.add_flag("--strict", arguments.is_strict,
                  "Stay strict and read-write while reading through the slave or cache of --node");
  parser.add_flag("--writable", arguments.is_writable,
                  "Let a lagging mount write, through the masters");
  parser.add_option("--snapshot", options.snapshot_name, "Mount this snapshot");
  parser
      .add_option("--subdirectory", arguments.subdirectory,
                  "Mount this directory of the volume; default: that of a confined credential")
      ->type_name("PATH");
  parser.add_flag("--offline", arguments.is_offline,
                  "Read the last committed state of --node, with no quorum");
  parser.add_flag("--hard", options.is_hard, "Let calls wait for a quorum instead of failing");
  parser.add_flag("--exact-names", options.has_exact_names,
                  "Find only the stored spellings in case-insensitive directories, as Samba needs");
  parser.add_flag("--fail-stop", arguments.is_fail_stop,
                  "Refuse all changes once this host was cut off or paused for 15 s");
  parser.add_flag("--local-lock-tests", arguments.tests_locks_locally,
                  "Let F_GETLK report only the locks of this mount, as Samba needs for speed");
  parser.add_flag("--wait", options.waits_for_cluster,
                  "Retry until the cluster answers, as a mount from /etc/fstab does");
  parser.add_flag("--writeback", options.buffers_writes,
                  "Buffer small writes; they are durable and visible only after fsync or close");
  parser.add_flag("--writeback-metadata", options.stages_changes,
                  "Also create and delete trees without waiting; that is durable and visible only "
                  "after fsync, `sync DIRECTORY` or a rename of the tree");
  parser
      .add_option("--disk-cache", arguments.disk_cache_directory,
                  "Keep file data in this local directory, across mounts and reboots")
      ->type_name("DIRECTORY");
  parser.add_option("--disk-cache-size", arguments.disk_cache_size, "Its limit; default: 20 GiB")
      ->type_name("SIZE");
  parser.add_flag("--weak-coherence", options.allows_weak_coherence,
                  "Allow a strict mount without root, and callers in other PID namespaces; both "
                  "can get old data");
  parser.add_flag("--foreground", options.logs_to_stderr, "Do not detach; log to stderr");
  parser.add_flag("--restart", arguments.is_restart)->group("");  // Hidden.
  add_shared_options(parser, arguments);
}

void configure_mount_helper(CLI::App& program) {
  const auto arguments = std::make_shared<MountArguments>();
  arguments->mount.waits_for_cluster = true;
  set_command_function(program, [arguments] { return mount_filesystem(*arguments); });
  program.add_option("CONFIG", arguments->config_path, "The client configuration")->required();
  add_shared_options(program, *arguments);
  program.add_flag("-f", arguments->is_dry_run, "Check the options without mounting");
  program.add_flag("-s", arguments->ignores_unknown_options, "Ignore unknown options");
  program.add_flag("-n,-v")->description("Ignored");
  program.add_option("-t")->description("Ignored");
}

void configure_mount_supervisor(CLI::App& program) {
  const auto options = std::make_shared<mount::MountOptions>();
  set_command_function(program, [options] {
    prctl(PR_SET_NAME, mount::kSupervisorName);
    start_logging(options->logs_to_stderr);
    return mount::run_supervisor();
  });
  program.add_option("MOUNTPOINT", options->mount_point, "Identifies the mount in ps");
  program.add_flag("--foreground", options->logs_to_stderr, "Log to stderr");
}

}  // namespace quorumfs::cli
