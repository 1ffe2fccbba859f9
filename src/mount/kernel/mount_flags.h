#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorumfs::mount {

// The options of a mount that the kernel interprets.
struct MountFlags {
  // The default is nosuid and nodev, as for every FUSE filesystem.
  MountFlags();

  // Returns false if `option` is not one of them. A later option overrides an earlier one.
  bool apply_option(std::string_view option);

  bool has_parameter(std::string_view name) const;

  unsigned long bits = 0;               // The MS_ constants of mount(2).
  std::vector<std::string> parameters;  // Each is NAME or NAME=VALUE.
};

}  // namespace quorumfs::mount
