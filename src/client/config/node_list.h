// The [[nodes]] tables of a configuration file.
#pragma once

#include "client/config/config_file.h"
#include "protocol/topology.h"

namespace quorumfs::client {

// Accepts 1 to 63 letters, digits, '-', '_' and '.', starting with a letter or digit. Such a name
// is valid as a directory name and in a certificate.
Status check_name(std::string_view name);

// Reads the name, role, address and rack of each table, and checks that there is a master and that
// the names and addresses are unique. Leaves the IDs zero. A list that `includes_removed` nodes may
// repeat an address.
std::vector<NodeDescriptor> read_nodes(const ConfigTable& root, bool includes_removed = false);

// Like read_nodes, for the files that `init` writes, in which each node also has a unique `id`.
std::vector<NodeDescriptor> read_nodes_with_ids(const ConfigTable& root,
                                                bool includes_removed = false);

}  // namespace quorumfs::client
