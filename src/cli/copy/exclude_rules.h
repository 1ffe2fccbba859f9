#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorumfs::cli {

// The patterns of --exclude, which docs/copying.md specifies.
class ExcludeRules {
 public:
  ExcludeRules() = default;
  explicit ExcludeRules(const std::vector<std::string>& patterns);

  bool is_empty() const { return rules_.empty(); }

  // `directory_path` is relative to the root of the copy, and empty for the root itself. A deletion
  // in a case-insensitive directory `ignores_case`, since the source decides the spellings there.
  bool excludes_entry(std::string_view directory_path, std::string_view name, bool is_directory,
                      bool ignores_case = false) const;

 private:
  struct Rule {
    std::vector<std::string> components;  // Matches the whole relative path.
    bool needs_directory = false;
  };

  std::vector<Rule> rules_;
};

}  // namespace quorumfs::cli
