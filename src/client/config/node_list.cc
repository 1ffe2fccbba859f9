#include "client/config/node_list.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/text.h"
#include "protocol/enum_names.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxNodeNameSize = 63;

NodeDescriptor read_node(const ConfigTable& table) {
  table.require_keys({"name", "role", "address"});
  NodeDescriptor node{.address = table.find_address("address").value_or(""),
                      .rack = table.find_string("rack", kMaxNameSize).value_or("")};
  if (const auto name = table.find_string("name")) {
    if (const Status status = check_name(*name); !status) {
      table.add_error("name", status.error().message);
    }
    node.name = *name;
  }
  if (const auto role_name = table.find_string("role")) {
    const Result<NodeRole> role = parse_node_role(*role_name);
    if (!role) table.add_error("role", role.error().message);
    node.role = role.value_or(NodeRole::master);
  }
  return node;
}

template <typename T>
void check_unique(const std::vector<ConfigTable>& tables, const std::vector<NodeDescriptor>& nodes,
                  std::string_view key, T NodeDescriptor::* member) {
  std::set<T> values;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const T& value = nodes[index].*member;
    if (value != T{} && !values.insert(value).second) {
      tables[index].add_error(key, fmt::format("{} is already used by an earlier node", value));
    }
  }
}

}  // namespace

Status check_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (!name.empty() && name.size() <= kMaxNodeNameSize && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    R"(invalid name "{}": expected 1 to {} letters, digits, '-', '_' or '.', )"
                    "starting with a letter or digit",
                    escape_bytes(name), kMaxNodeNameSize);
}

std::vector<NodeDescriptor> read_nodes(const ConfigTable& root, bool includes_removed) {
  const std::vector<ConfigTable> tables = root.find_tables("nodes");
  std::vector<NodeDescriptor> nodes;
  std::ranges::transform(tables, std::back_inserter(nodes), read_node);
  check_unique(tables, nodes, "name", &NodeDescriptor::name);
  if (!includes_removed) check_unique(tables, nodes, "address", &NodeDescriptor::address);
  if (std::ranges::count(nodes, NodeRole::master, &NodeDescriptor::role) == 0) {
    root.add_error("nodes", R"(expected at least one [[nodes]] table with role = "master")");
  }
  return nodes;
}

std::vector<NodeDescriptor> read_nodes_with_ids(const ConfigTable& root, bool includes_removed) {
  const std::vector<ConfigTable> tables = root.find_tables("nodes");
  std::vector<NodeDescriptor> nodes = read_nodes(root, includes_removed);
  for (size_t index = 0; index < nodes.size(); ++index) {
    tables[index].require_keys({"id"});
    nodes[index].id = NodeId(tables[index].find_integer("id", 1, UINT32_MAX).value_or(0));
  }
  check_unique(tables, nodes, "id", &NodeDescriptor::id);
  return nodes;
}

}  // namespace quorumfs::client
