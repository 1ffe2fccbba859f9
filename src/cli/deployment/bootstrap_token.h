#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"
#include "protocol/topology.h"

namespace quorumfs::cli {

// A file beside a master's node.toml that lets its first start create a new filesystem. That start
// deletes it, so a master whose data directory is wiped later catches up from the others instead.
class BootstrapToken {
 public:
  explicit BootstrapToken(const std::filesystem::path& config_path)
      : path_(config_path.parent_path() / "bootstrap-token") {}

  // The token lists the masters among `nodes`, because all of them must start with the same set.
  Status create_file(std::span<const NodeDescriptor> nodes) const;

  // Returns whether the token exists. Fails if it lists other masters or cannot be deleted.
  Result<bool> check_file(std::span<const NodeDescriptor> nodes) const;

  Status remove_file() const;

 private:
  std::filesystem::path path_;
};

}  // namespace quorumfs::cli
