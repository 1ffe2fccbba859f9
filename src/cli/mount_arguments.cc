#include "cli/mount_arguments.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "cli/cluster_path.h"

namespace quorumfs::cli {
namespace {

// These address mount(8) or systemd, as do all that start with "x-" or "X-", or they have no effect
// on FUSE. mount(8) copies the last three from the mount table when it remounts.
constexpr std::string_view kIgnoredOptions[] = {
    "_netdev", "auto",    "comment",    "defaults", "group",    "iversion", "loud",    "noauto",
    "nofail",  "nogroup", "noiversion", "nomand",   "noowner",  "nouser",   "nousers", "owner",
    "silent",  "user",    "users",      "group_id", "seclabel", "user_id"};

// A comma between double quotes, as in an SELinux context, separates nothing.
std::vector<std::string> split_options(std::string_view list) {
  std::vector<std::string> options(1);
  bool is_quoted = false;
  for (const char character : list) {
    is_quoted ^= character == '"';
    if (character == ',' && !is_quoted) {
      options.emplace_back();
    } else {
      options.back() += character;
    }
  }
  std::erase(options, "");
  return options;
}

// Returns false if `option` is unknown.
bool apply_option(MountArguments& arguments, const std::string& option) {
  const std::pair<std::string_view, bool&> switches[] = {
      {"exact_names", arguments.mount.has_exact_names},
      {"fail_stop", arguments.is_fail_stop},
      {"hard", arguments.mount.is_hard},
      {"local_lock_tests", arguments.tests_locks_locally},
      {"offline", arguments.is_offline},
      {"remount", arguments.is_remount},
      {"strict", arguments.is_strict},
      {"wait", arguments.mount.waits_for_cluster},
      {"writable", arguments.is_writable},
      {"writeback", arguments.mount.buffers_writes},
      {"writeback_metadata", arguments.mount.stages_changes},
      {"weak_coherence", arguments.mount.allows_weak_coherence}};
  for (const auto& [name, value] : switches) {
    if (option == name) return value = true;
  }
  const std::string key = option.substr(0, option.find('='));
  if (option.starts_with("node=")) {
    arguments.node_name = option.substr(key.size() + 1);
  } else if (option.starts_with("snapshot=")) {
    arguments.mount.snapshot_name = option.substr(key.size() + 1);
  } else if (option.starts_with("subdirectory=")) {
    std::string_view path = std::string_view(option).substr(key.size() + 1);
    const bool is_quoted = path.size() >= 2 && path.starts_with('"') && path.ends_with('"');
    arguments.subdirectory = is_quoted ? path.substr(1, path.size() - 2) : path;
  } else if (option.starts_with("disk_cache=")) {
    arguments.disk_cache_directory = option.substr(key.size() + 1);
  } else if (option.starts_with("disk_cache_size=")) {
    arguments.disk_cache_size = option.substr(key.size() + 1);
  } else if (option == "soft") {
    arguments.mount.is_hard = false;
  } else if (option == "allow_suid" || option == "allow_dev") {
    // mount(8) does not pass on `suid` and `dev`, which are its own defaults.
    arguments.mount.flags.apply_option(option.substr(option.find('_') + 1));
  } else if (option == "nowait") {
    arguments.mount.waits_for_cluster = false;
  } else if (!arguments.mount.flags.apply_option(option)) {
    return std::ranges::count(kIgnoredOptions, key) > 0 || key.starts_with("x-") ||
           key.starts_with("X-");
  }
  return true;
}

// The snapshot and the subdirectory are left out, because a restarted daemon inherits its root.
std::vector<std::string> make_restart_command(const MountArguments& arguments) {
  const mount::MountOptions& options = arguments.mount;
  std::vector<std::string> command = {"quorumfs", "mount", "--restart", "--config",
                                      arguments.config_path};
  const std::pair<const char*, const std::string&> values[] = {
      {"--node=", arguments.node_name},
      {"--disk-cache=", arguments.disk_cache_directory},
      {"--disk-cache-size=", arguments.disk_cache_size}};
  for (const auto& [prefix, value] : values) {
    if (!value.empty()) command.push_back(prefix + value);
  }
  const std::pair<const char*, bool> switches[] = {
      {"--exact-names", options.has_exact_names},
      {"--fail-stop", arguments.is_fail_stop},
      {"--foreground", options.logs_to_stderr},
      {"--hard", options.is_hard},
      {"--local-lock-tests", arguments.tests_locks_locally},
      {"--offline", arguments.is_offline},
      {"--strict", arguments.is_strict},
      {"--writable", arguments.is_writable},
      {"--writeback", options.buffers_writes},
      {"--writeback-metadata", options.stages_changes},
      {"-odefault_permissions", options.flags.has_parameter("default_permissions")}};
  for (const auto& [name, is_set] : switches) {
    if (is_set) command.emplace_back(name);
  }
  command.push_back(options.mount_point);
  return command;
}

// The mount's processes resolve a relative path in the root directory.
bool is_in_directory(const std::string& path, const std::string& directory) {
  std::error_code error;
  const std::filesystem::path resolved_directory = std::filesystem::canonical(directory, error);
  std::filesystem::path prefix = "/";
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    if (!error) prefix = std::filesystem::weakly_canonical(prefix / name, error);
    if (!error && (prefix / "").native().starts_with((resolved_directory / "").native()))
      return true;
  }
  return false;
}

}  // namespace

Result<MountArguments> resolve_mount_arguments(MountArguments arguments) {
  for (const std::string& list : arguments.option_lists) {
    for (const std::string& option : split_options(list)) {
      if (!apply_option(arguments, option) && !arguments.ignores_unknown_options) {
        return make_error(ErrorCode::invalid_argument, R"(unknown mount option "{}")",
                          escape_bytes(option));
      }
    }
  }
  arguments.mount.buffers_writes |= arguments.mount.stages_changes;
  if (arguments.is_offline && arguments.is_strict) {
    return make_error(ErrorCode::invalid_argument,
                      "--offline reads without a quorum, so it excludes --strict");
  }
  if (arguments.is_offline && (arguments.is_writable || arguments.mount.buffers_writes)) {
    return make_error(ErrorCode::invalid_argument,
                      "--offline is read-only, so it excludes --writable and --writeback");
  }
  if (arguments.subdirectory) {
    arguments.mount.subdirectory = QFS_TRY(parse_cluster_operand(*arguments.subdirectory));
  }
  std::error_code ignored_error;  // It leaves an empty path, whose use is then reported.
  arguments.config_path = std::filesystem::absolute(arguments.config_path, ignored_error);
  arguments.disk_cache_directory =
      std::filesystem::absolute(arguments.disk_cache_directory, ignored_error);
  mount::MountOptions& options = arguments.mount;
  options.mount_point = std::filesystem::absolute(options.mount_point, ignored_error);
  // `mount -a` compares the source with the first field in /etc/fstab to skip what is mounted.
  options.source_name = arguments.config_path;
  options.restart_command = make_restart_command(arguments);
  return arguments;
}

Status configure_disk_cache(const MountArguments& arguments, client::ClientConfig& config) {
  if (!arguments.disk_cache_directory.empty())
    config.disk_cache_directory = arguments.disk_cache_directory;
  if (arguments.disk_cache_size.empty()) return {};
  if (config.disk_cache_directory.empty()) {
    return make_error(ErrorCode::invalid_argument, "--disk-cache-size needs --disk-cache");
  }
  config.disk_cache_size = parse_size(arguments.disk_cache_size).value_or(0);
  if (config.disk_cache_size >= client::kMinDiskCacheSize) return {};
  return make_error(ErrorCode::invalid_argument,
                    R"(--disk-cache-size must be a size of at least {}, such as 20GiB, not "{}")",
                    format_size(client::kMinDiskCacheSize),
                    escape_bytes(arguments.disk_cache_size));
}

Status check_outside_mount(const std::string& path, const std::string& mount_point) {
  if (!is_in_directory(path, mount_point)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the mount on {} would cover {}, which a restarted daemon needs: move it",
                    mount_point, path);
}

void remove_mount_from_environment(const std::string& mount_point) {
  for (const char* name :
       {"PATH", "LD_AUDIT", "LD_LIBRARY_PATH", "LD_PRELOAD", "OPENSSL_CONF", "OPENSSL_MODULES"}) {
    const char* value = std::getenv(name);
    if (value == nullptr) continue;
    std::vector<std::string> paths = absl::StrSplit(value, ':');
    std::erase_if(paths,
                  [&](const std::string& path) { return is_in_directory(path, mount_point); });
    paths.empty() ? unsetenv(name) : setenv(name, absl::StrJoin(paths, ":").c_str(), 1);
  }
}

}  // namespace quorumfs::cli
