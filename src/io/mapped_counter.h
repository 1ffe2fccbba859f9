#pragma once

#include <filesystem>

#include "io/disk.h"

namespace quorumfs {

// Maps the counter file at `path`, creating it and its parent directories if they are missing. The
// file records the kernel's boot ID, so a value from before a reboot reads as absent. Keep it on
// tmpfs, where a store cannot wait for a disk. This call blocks.
Result<std::unique_ptr<RuntimeCounter>> open_mapped_counter(const std::filesystem::path& path);

// Maps the counter of the node `name` in `directory`. Releases up to 0.2.0 kept one for each text
// of ca.pem: the one that was used last is taken over, and the others are removed.
Result<std::unique_ptr<RuntimeCounter>> open_node_counter(const std::filesystem::path& directory,
                                                          const std::string& name);

}  // namespace quorumfs
