// Strict reading of TOML files, shared by the client, node and cluster configurations.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/file_types.h"

namespace quorumfs::client {

class ConfigFile;

// One table of a ConfigFile. A find function returns nullopt for a missing key. No function fails:
// each records its error in the file, for ConfigFile::check_complete.
class ConfigTable {
 public:
  ConfigTable(ConfigFile& file, const toml::table& table) : file_(file), table_(table) {}

  void require_keys(std::initializer_list<std::string_view> keys) const;

  std::optional<std::string> find_string(std::string_view key,
                                         size_t max_size = kMaxPathSize) const;
  std::optional<std::vector<std::string>> find_strings(std::string_view key) const;
  std::optional<bool> find_boolean(std::string_view key) const;
  std::optional<int64_t> find_integer(std::string_view key, int64_t minimum, int64_t maximum) const;
  std::optional<uint64_t> find_size(std::string_view key, uint64_t minimum) const;
  std::optional<Duration> find_duration(std::string_view key, Duration minimum) const;
  std::optional<std::string> find_address(std::string_view key) const;

  // Returns the tables written as [[key]].
  std::vector<ConfigTable> find_tables(std::string_view key) const;

  // Records an error at the line of `key`, or of the table if it has no such key.
  void add_error(std::string_view key, std::string_view message) const;

 private:
  const toml::node* find_node(std::string_view key) const;

  template <typename T>
  std::optional<T> find_value(std::string_view key, std::string_view expected_type) const;

  ConfigFile& file_;
  const toml::table& table_;
};

class ConfigFile {
 public:
  static constexpr uint64_t kMaxSize = kMiB;

  static Result<ConfigFile> parse_file(const std::filesystem::path& path);

  ConfigTable get_root() { return {*this, root_}; }

  // Makes `path` absolute. A relative path starts at the file's directory.
  std::filesystem::path resolve_path(const std::filesystem::path& path) const;

  // Fails with a line "FILE:LINE: KEY: CAUSE" for each error and each key that was never read.
  Status check_complete();

 private:
  friend class ConfigTable;

  ConfigFile(std::filesystem::path path, toml::table root)
      : path_(std::move(path)), root_(std::move(root)) {}

  std::filesystem::path path_;
  toml::table root_;
  std::vector<const toml::table*> opened_tables_;
  std::set<const toml::node*> visited_values_;
  std::set<std::pair<uint32_t, std::string>> errors_;  // Line number and message.
};

}  // namespace quorumfs::client
