#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "client/client_config.h"
#include "mount/mount.h"

namespace quorumfs::cli {

// The command line of `quorumfs mount` or of the helper of mount(8).
struct MountArguments {
  std::string config_path;
  std::string node_name;
  std::optional<std::string> subdirectory;
  std::string disk_cache_directory;  // These two override the configuration, unless they are empty.
  std::string disk_cache_size;
  bool is_writable = false;
  bool is_strict = false;
  bool is_offline = false;
  bool is_fail_stop = false;
  bool tests_locks_locally = false;
  bool is_remount = false;
  bool is_restart = false;  // Given by the supervisor.
  bool is_dry_run = false;
  bool ignores_unknown_options = false;
  std::vector<std::string> option_lists;  // Each is the value of one -o.
  mount::MountOptions mount;
};

// Applies `option_lists` to the other fields, and makes the paths absolute.
Result<MountArguments> resolve_mount_arguments(MountArguments arguments);

// Applies the options of the disk cache to `config`.
Status configure_disk_cache(const MountArguments& arguments, client::ClientConfig& config);

// A mount's processes must not use its own files, for which they would wait when they start or end.
// Call these before mounting, and the second before any thread starts.
Status check_outside_mount(const std::string& path, const std::string& mount_point);
void remove_mount_from_environment(const std::string& mount_point);

}  // namespace quorumfs::cli
