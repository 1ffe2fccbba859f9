// The names of roles and states in configuration files and command output.
#pragma once

#include <string_view>

#include "base/result.h"
#include "protocol/admin_messages.h"

namespace quorumfs {

// Both return "unknown" for a value from a newer peer.
std::string_view to_string(NodeRole role);
std::string_view to_string(NodeState state);

Result<NodeRole> parse_node_role(std::string_view name);

}  // namespace quorumfs
