// Estimates the load of each user or directory from samples of the nodes' requests.
#pragma once

#include "cli/admin/admin_client.h"

namespace quorumfs::cli {

enum class LoadGrouping : uint8_t { user, directory };

// Rates per second, over all nodes.
struct LoadGroup {
  std::string name;  // A uid, or the path of a directory without its subdirectories.
  double query_rate = 0;
  double mutation_rate = 0;
  double written_byte_rate = 0;
};

// Samples for `duration`, and returns the groups with the most requests first. Warns on stderr of
// each node that is left out, and fails if that is all of them.
Task<Result<std::vector<LoadGroup>>> measure_load(AdminClient& admin, LoadGrouping grouping,
                                                  Duration duration);

}  // namespace quorumfs::cli
