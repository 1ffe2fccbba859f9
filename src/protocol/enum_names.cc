#include "protocol/enum_names.h"

#include <algorithm>
#include <span>

#include "base/text.h"

namespace quorumfs {
namespace {

constexpr std::string_view kRoleNames[] = {"master", "slave", "cache"};
constexpr std::string_view kStateNames[] = {"serving", "catching_up", "no_quorum", "unreachable"};

std::string_view get_name(std::span<const std::string_view> names, size_t index) {
  return index < names.size() ? names[index] : "unknown";
}

}  // namespace

std::string_view to_string(NodeRole role) { return get_name(kRoleNames, to_underlying(role)); }

std::string_view to_string(NodeState state) { return get_name(kStateNames, to_underlying(state)); }

Result<NodeRole> parse_node_role(std::string_view name) {
  const auto* match = std::ranges::find(kRoleNames, name);
  if (match != std::end(kRoleNames)) return NodeRole(match - kRoleNames);
  return make_error(ErrorCode::invalid_argument, R"(invalid role "{}": expected one of {})",
                    escape_bytes(name), fmt::join(kRoleNames, ", "));
}

}  // namespace quorumfs
