#include "client/config/config_file.h"

#include <fmt/ostream.h>

#include "base/text.h"
#include "io/blocking_io.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxReportedErrorCount = 10;
constexpr size_t kMaxAddressSize = 261;  // A DNS name and a port.
constexpr size_t kMaxDotCount = 16384;

// toml++ recurses over the components of dotted keys, with no limit of its own.
Status check_key_depth(const std::filesystem::path& path, std::string_view text) {
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') ++line_number;
    if (character != '.' || ++dot_count <= kMaxDotCount) continue;
    return make_error(ErrorCode::invalid_argument,
                      "{}:{}: too many dots or key components: a file may have {}",
                      escape_bytes(path.native()), line_number, kMaxDotCount);
  }
  return {};
}

}  // namespace

const toml::node* ConfigTable::find_node(std::string_view key) const {
  const toml::node* node = table_.get(key);
  file_.visited_values_.insert(node);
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

std::optional<std::string> ConfigTable::find_string(std::string_view key, size_t max_size) const {
  std::optional<std::string> text = find_value<std::string>(key, "a quoted string");
  if (text && text->size() > max_size) {
    add_error(key, fmt::format("{} bytes exceed the limit of {}", text->size(), max_size));
  } else if (text && text->find('\0') != std::string::npos) {
    add_error(key, "the string contains a zero byte");
  }
  return text;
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
  std::optional<std::string> address = find_string(key, kMaxAddressSize);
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
  const std::string text = QFS_TRY(read_small_file(path, kMaxSize));
  QFS_TRY(check_key_depth(path, text));
  try {
    return ConfigFile(std::filesystem::absolute(path, error), toml::parse(text));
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
      if (!visited_values_.contains(&node)) {
        ConfigTable(*this, *table).add_error(key, "unknown key");
      }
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

}  // namespace quorumfs::client
