#include <syslog.h>

#include <algorithm>

#include "base/log.h"
#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/daemon.h"
#include "mount/mount.h"

namespace quorumfs::cli {
namespace {

constexpr std::string_view kFuseOptions[] = {
    "ro",   "dev",    "nodev",   "exec",        "noexec",
    "suid", "nosuid", "noatime", "allow_other", "default_permissions"};

// These address mount(8) or systemd, as do all that start with "x-", or change nothing here.
constexpr std::string_view kIgnoredOptions[] = {
    "_netdev",    "async",  "atime",  "auto",  "comment",  "defaults", "dirsync", "group", "noauto",
    "nodiratime", "nofail", "nouser", "owner", "relatime", "rw",       "sync",    "user",  "users"};

struct MountCommandOptions {
  std::string config_path;
  std::string node_name;
  bool is_writable = false;
  bool stays_in_foreground = false;
  bool is_dry_run = false;
  bool ignores_unknown_options = false;
  std::vector<std::string> option_list;
  mount::MountOptions mount;
};

// Returns `options` with the entries of its option_list applied.
Result<MountCommandOptions> apply_option_list(MountCommandOptions options) {
  for (const std::string& option : options.option_list) {
    const std::string key = option.substr(0, option.find('='));
    if (option.starts_with("node=")) {
      options.node_name = option.substr(key.size() + 1);
    } else if (option.starts_with("snapshot=")) {
      options.mount.snapshot_name = option.substr(key.size() + 1);
    } else if (option == "writable") {
      options.is_writable = true;
    } else if (option == "cache-directories") {
      options.mount.caches_directories = true;
    } else if (option == "writeback") {
      options.mount.buffers_writes = true;
    } else if (std::ranges::count(kFuseOptions, option) > 0) {
      options.mount.fuse_options.push_back(option);
    } else if (std::ranges::count(kIgnoredOptions, key) == 0 && !key.starts_with("x-") &&
               !options.ignores_unknown_options) {
      return make_error(ErrorCode::invalid_argument, R"(unknown mount option "{}")",
                        escape_bytes(option));
    }
  }
  return options;
}

Status serve_until_unmounted(const MountCommandOptions& options,
                             const std::function<void()>& on_ready) {
  client::ClientConfig config = QFS_TRY(client::load_client_config(options.config_path));
  if (!options.node_name.empty()) config.options.preferred_node = options.node_name;
  if (options.is_writable) config.options.is_writable = true;
  EventLoop loop;
  const auto network = QFS_TRY(create_client_network(loop, config));
  const auto client = QFS_TRY(client::Client::create(loop, *network, config.options));
  return loop.run_task(mount::serve_mount(loop, *client, options.mount, on_ready));
}

void write_to_syslog(LogLevel level, std::string_view message) {
  syslog(level == LogLevel::warning ? LOG_WARNING : LOG_ERR, "%s", std::string(message).c_str());
}

Status mount_filesystem(const MountCommandOptions& parsed_options) {
  MountCommandOptions options = QFS_TRY(apply_option_list(parsed_options));
  if (options.is_dry_run) return {};
  std::error_code ignored_error;  // It leaves an empty path, which the mount reports.
  options.mount.mount_point = std::filesystem::absolute(options.mount.mount_point, ignored_error);
  // `mount -a` compares the source with the first field in /etc/fstab to skip what is mounted.
  options.mount.source_name = std::filesystem::absolute(options.config_path, ignored_error);
  if (options.stays_in_foreground) {
    start_stderr_logging(LogLevel::info);
    return serve_until_unmounted(options, [] {});
  }
  return run_as_daemon([&](const std::function<void()>& report_ready) {
    set_log_sink(LogLevel::warning, write_to_syslog);
    return serve_until_unmounted(options, report_ready);
  });
}

void add_shared_options(CLI::App& parser, MountCommandOptions& options) {
  parser.add_option("MOUNTPOINT", options.mount.mount_point, "An existing directory")->required();
  parser.add_option("-o", options.option_list, "Options as in /etc/fstab, such as ro,noexec")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace

void add_mount_command(CLI::App& program) {
  auto [parser, options] = add_command(program, "mount", "Mount the filesystem", mount_filesystem);
  add_config_option(parser, options.config_path);
  parser.add_option("--node", options.node_name,
                    "The preferred node; a slave or cache gives a lagging, read-only mount");
  parser.add_flag("--writable", options.is_writable,
                  "Let a lagging mount write, through the masters");
  parser.add_option("--snapshot", options.mount.snapshot_name, "Mount this snapshot");
  parser.add_flag("--cache-directories", options.mount.caches_directories,
                  "Resolve paths faster on a strict mount; a pause can make them stale for 90 ms");
  parser.add_flag("--writeback", options.mount.buffers_writes,
                  "Buffer small writes; they are durable and visible only after fsync or close");
  parser.add_flag("--foreground", options.stays_in_foreground, "Do not detach; log to stderr");
  add_shared_options(parser, options);
}

void configure_mount_helper(CLI::App& program) {
  const auto options = std::make_shared<MountCommandOptions>();
  set_command_function(program, [options] { return mount_filesystem(*options); });
  program.add_option("CONFIG", options->config_path, "The client configuration")->required();
  add_shared_options(program, *options);
  program.add_flag("-f", options->is_dry_run, "Check the options without mounting");
  program.add_flag("-s", options->ignores_unknown_options, "Ignore unknown options");
  program.add_flag("-n,-v")->description("Ignored");
}

}  // namespace quorumfs::cli
