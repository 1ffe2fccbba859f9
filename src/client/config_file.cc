#include "client/config_file.h"

#include <absl/strings/ascii.h>
#include <fmt/ostream.h>

#include <algorithm>

#include "base/text.h"
#include "protocol/enum_names.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxReportedErrorCount = 10;
constexpr size_t kMaxNodeNameSize = 63;

NodeDescriptor read_node(const ConfigTable& table) {
  table.require_keys({"name", "role", "address"});
  NodeDescriptor node{.address = table.find_address("address").value_or(""),
                      .rack = table.find_string("rack").value_or("")};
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

const toml::node* ConfigTable::find_node(std::string_view key) const {
  const toml::node* node = table_.get(key);
  file_.read_nodes_.insert(node);
  return node;
}

template <typename T>
std::optional<T> ConfigTable::find_value(std::string_view key,
                                         std::string_view expected_type) const {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  std::optional<T> value = node->value_exact<T>();
  if (!value) {
    add_error(key, fmt::format("expected {}, found a value of type {}", expected_type,
                               fmt::streamed(node->type())));
  }
  return value;
}

void ConfigTable::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!table_.contains(key)) add_error(key, "required key is missing");
  }
}

std::optional<std::string> ConfigTable::find_string(std::string_view key) const {
  return find_value<std::string>(key, "a quoted string");
}

std::optional<std::vector<std::string>> ConfigTable::find_strings(std::string_view key) const {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const toml::array* array = node->as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
    add_error(key, R"(expected an array of strings, such as ["a", "b"])");
    return std::nullopt;
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
  return values;
}

std::optional<bool> ConfigTable::find_boolean(std::string_view key) const {
  return find_value<bool>(key, "true or false");
}

std::optional<int64_t> ConfigTable::find_integer(std::string_view key, int64_t minimum,
                                                 int64_t maximum) const {
  const auto value = find_value<int64_t>(key, "an integer");
  if (!value || (minimum <= *value && *value <= maximum)) return value;
  add_error(key, fmt::format("{} is outside the range {} to {}", *value, minimum, maximum));
  return std::nullopt;
}

std::optional<uint64_t> ConfigTable::find_size(std::string_view key, uint64_t minimum) const {
  const toml::node* node = find_node(key);
  const auto text = node != nullptr && node->is_integer()
                        ? std::to_string(node->as_integer()->get())
                        : find_value<std::string>(key, R"(a quoted size such as "10 GiB")");
  if (!text) return std::nullopt;
  const Result<uint64_t> size = parse_size(*text);
  if (size && *size >= minimum) return *size;
  add_error(key, size ? fmt::format("{} is below the minimum of {}", format_size(*size),
                                    format_size(minimum))
                      : size.error().message);
  return std::nullopt;
}

std::optional<Duration> ConfigTable::find_duration(std::string_view key, Duration minimum) const {
  const auto text = find_value<std::string>(key, R"(a quoted duration such as "15 s")");
  if (!text) return std::nullopt;
  const Result<Duration> duration = parse_duration(*text);
  if (duration && *duration >= minimum) return *duration;
  add_error(key, duration ? fmt::format("{} is below the minimum of {}", format_duration(*duration),
                                        format_duration(minimum))
                          : duration.error().message);
  return std::nullopt;
}

std::optional<std::string> ConfigTable::find_address(std::string_view key) const {
  std::optional<std::string> address = find_string(key);
  if (!address) return std::nullopt;
  if (const auto parsed = parse_address(*address); !parsed) add_error(key, parsed.error().message);
  return address;
}

std::vector<ConfigTable> ConfigTable::find_tables(std::string_view key) const {
  const toml::node* node = find_node(key);
  if (node == nullptr) return {};
  if (!node->is_array_of_tables()) {
    add_error(key, fmt::format("expected tables that each start with [[{}]]", key));
    return {};
  }
  std::vector<ConfigTable> tables;
  for (const toml::node& element : *node->as_array()) {
    file_.opened_tables_.push_back(element.as_table());
    tables.emplace_back(file_, *element.as_table());
  }
  return tables;
}

void ConfigTable::add_error(std::string_view key, std::string_view message) const {
  const toml::node* node = table_.get(key);
  file_.errors_.emplace((node != nullptr ? node : &table_)->source().begin.line,
                        fmt::format("{}: {}", escape_bytes(key), message));
}

Result<ConfigFile> ConfigFile::parse_file(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return make_system_error(error.value(), escape_bytes(path.native()));
  if (size > kMaxSize) {
    return make_error(ErrorCode::invalid_argument, "{}: size {} exceeds the limit of {}",
                      escape_bytes(path.native()), format_size(size), format_size(kMaxSize));
  }
  try {
    return ConfigFile(std::filesystem::absolute(path, error), toml::parse_file(path.native()));
  } catch (const toml::parse_error& parse_error) {
    return make_error(ErrorCode::invalid_argument, "{}:{}: {}", escape_bytes(path.native()),
                      parse_error.source().begin.line, parse_error.description());
  }
}

std::filesystem::path ConfigFile::resolve_path(const std::filesystem::path& path) const {
  return path_.parent_path() / path;
}

Status ConfigFile::check_complete() {
  opened_tables_.push_back(&root_);
  for (const toml::table* table : opened_tables_) {
    for (const auto& [key, node] : *table) {
      if (!read_nodes_.contains(&node)) ConfigTable(*this, *table).add_error(key, "unknown key");
    }
  }
  if (errors_.empty()) return {};
  std::vector<std::string> lines;
  for (const auto& [line_number, message] : errors_) {
    if (lines.size() == kMaxReportedErrorCount) break;
    lines.push_back(fmt::format("{}:{}: {}", escape_bytes(path_.native()), line_number, message));
  }
  return make_error(ErrorCode::invalid_argument, "{}", fmt::join(lines, "\n"));
}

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

std::vector<NodeDescriptor> read_nodes(const ConfigTable& root) {
  const std::vector<ConfigTable> tables = root.find_tables("nodes");
  std::vector<NodeDescriptor> nodes;
  std::ranges::transform(tables, std::back_inserter(nodes), read_node);
  check_unique(tables, nodes, "name", &NodeDescriptor::name);
  check_unique(tables, nodes, "address", &NodeDescriptor::address);
  if (std::ranges::count(nodes, NodeRole::master, &NodeDescriptor::role) == 0) {
    root.add_error("nodes", R"(expected at least one [[nodes]] table with role = "master")");
  }
  return nodes;
}

std::vector<NodeDescriptor> read_nodes_with_ids(const ConfigTable& root) {
  const std::vector<ConfigTable> tables = root.find_tables("nodes");
  std::vector<NodeDescriptor> nodes = read_nodes(root);
  for (size_t index = 0; index < nodes.size(); ++index) {
    tables[index].require_keys({"id"});
    nodes[index].id = NodeId(tables[index].find_integer("id", 1, UINT32_MAX).value_or(0));
  }
  check_unique(tables, nodes, "id", &NodeDescriptor::id);
  return nodes;
}

}  // namespace quorumfs::client
