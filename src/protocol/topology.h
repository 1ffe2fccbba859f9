#pragma once

#include <string>

#include "base/ids.h"

namespace quorumfs {

enum class NodeRole : uint8_t { master, slave, cache };

struct NodeDescriptor {
  NodeId id{};
  std::string name;  // Equals the name in the node's certificate.
  NodeRole role = NodeRole::master;
  std::string address;
  std::string rack;

  bool operator==(const NodeDescriptor&) const = default;
};

}  // namespace quorumfs
